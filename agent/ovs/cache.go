package ovs

import (
	"context"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/agent/internal/vswitchd"
	"github.com/cairn-sdn/cairn/agent/internal/wire"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

func (c *Config) daemon() vswitchd.Daemon { return vswitchd.Daemon(filepath.Dir(c.Socket)) }

// cache is what a session knows of the need to sweep.
type cache struct {
	// daemon is empty if the cache needs no sweeps.
	daemon vswitchd.Daemon
	// carried says that a rule or a part of the fence has changed since the last sweep. The session's lock guards it.
	carried bool
	// stale asks for a sweep at once, and aged, which is for the operator's flows, within vswitchd.SweepAgain.
	stale, aged chan struct{}
	// took is the last sweep's time.
	took atomic.Int64
}

// checkCache finds out whether a userspace bridge needs sweeps, and gives ErrUnfit if it would carry services without them.
func (s *session) checkCache(ctx context.Context, c *Config) error {
	release, err := s.control.Software()
	if err != nil || !vswitchd.MissesEntries(release) {
		return err
	}
	if s.cache.daemon = c.daemon(); c.ReportOnly {
		return nil
	}
	return s.unfit(ctx, c, s.cache.daemon.Sweep(ctx),
		"the userspace datapath of Open vSwitch "+release+" can go on using a replaced rule, even round a firewall, and its cache cannot be emptied")
}

// noteForCache asks for a sweep. It comes before the session's own record of the change.
func (s *session) noteForCache(key string, f openflow.Flow) {
	if !isReserved(f) {
		wake.Signal(s.cache.aged)
		return
	}
	_, fences := s.fences[key]
	_, rules := s.rules[key]
	s.cache.carried = s.cache.carried || fences || rules
	wake.Signal(s.cache.stale)
}

// hastenFailover asks for a sweep, which holds packets up where the bridge's own pass over its cache would lose them. One that
// outlasted BFD's patience would cause the next failover.
func (s *session) hastenFailover(n openflow.PortNumber) {
	if _, protected := s.rules[protection{Port: n}.flow().Key()]; protected && time.Duration(s.cache.took.Load()) < wire.MissedBFD*s.bfd {
		wake.Signal(s.cache.stale)
	}
}

// sweepCache sweeps whenever that is asked for, until ctx ends. If the agent installs, it returns as soon as a sweep fails.
func (s *session) sweepCache(ctx context.Context, installs bool) error {
	var again <-chan time.Time
	// changed says that the operator's flows have changed since the last timed sweep, which one more must then follow.
	changed := false
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-again:
			if again = nil; changed {
				again, changed = time.After(vswitchd.SweepAgain), false
			}
		case <-s.cache.aged:
			changed = installs
			if again == nil && changed {
				again = time.After(vswitchd.SweepAgain)
			}
			continue
		case <-s.cache.stale:
			s.mu.Lock()
			due := installs || s.cache.carried
			s.cache.carried = false
			s.mu.Unlock()
			if !due {
				continue
			}
			again = time.After(vswitchd.SweepAgain)
		}
		began := time.Now()
		switch err := s.cache.daemon.Sweep(ctx); {
		case err == nil || ctx.Err() != nil:
			s.cache.took.Store(int64(time.Since(began)))
		case installs:
			return fmt.Errorf("emptying the bridge's cache: %w", err)
		default:
			s.log.Error("the bridge's cache may go on using rules that were removed; run 'ovs-appctl revalidator/purge'", "error", err)
		}
		if !elapsed.Pause(ctx, vswitchd.SweepGap) {
			return nil
		}
	}
}
