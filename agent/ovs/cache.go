package ovs

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// A bridge forwards by a cache of its flows. After a change it rewrites the entries' actions in place, and the userspace
// datapath of some releases can miss an entry that lies inside a wider one, for as long as that has traffic.
// So there each change is followed by a sweep, which empties the cache.
const (
	// sweepGap is the least time between sweeps.
	sweepGap = 100 * time.Millisecond
	// sweepAgain is the time from the last change's sweep to one more. The bridge may have been about to rewrite an entry
	// for the change before, and then rewrites the one that has taken its place.
	sweepAgain = time.Second
)

// missesEntries reports whether a release of Open vSwitch has that defect. One that cannot be read is taken to.
func missesEntries(release string) bool {
	var major, minor, patch uint
	_, err := fmt.Sscanf(release, "%d.%d.%d", &major, &minor, &patch)
	const development = 90 // 3.1.90 is any state of the source between 3.1 and 3.2.
	fixedIn, affected := map[uint]uint{0: 5, 1: 3}[minor]
	return err != nil || major == 3 && affected && (patch < fixedIn || patch >= development)
}

// sweep empties the userspace datapath's cache. A purge credits the entries' packets to the flows, but passes over an entry that
// another thread is looking at. The deletion misses none, but until the next purge the daemon's records keep it from caching them again.
func (d daemon) sweep(ctx context.Context) error {
	purge := command{"revalidator/purge"}
	return d.run(ctx, purge, command{"dpctl/del-flows", userspaceDatapath}, purge)
}

// cache is what a session knows of the need to sweep.
type cache struct {
	// daemon is empty if the cache needs no sweeps.
	daemon daemon
	// carried says that a rule or a part of the fence has changed since the last sweep. The session's lock guards it.
	carried bool
	// stale asks for a sweep at once, and aged, which is for the operator's flows, within sweepAgain.
	stale, aged chan struct{}
	// took is the last sweep's time.
	took atomic.Int64
}

// checkCache finds out whether a userspace bridge needs sweeps, and gives ErrUnfit if it would carry services without them.
func (s *session) checkCache(ctx context.Context, c *Config) error {
	release, err := s.control.Software()
	if err != nil || !missesEntries(release) {
		return err
	}
	if s.cache.daemon = c.daemon(); c.ReportOnly {
		return nil
	}
	return s.unfit(ctx, c, s.cache.daemon.sweep(ctx),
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
	if _, protected := s.rules[protection{Port: n}.flow().Key()]; protected && time.Duration(s.cache.took.Load()) < missedBFD*s.bfd {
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
				again, changed = time.After(sweepAgain), false
			}
		case <-s.cache.aged:
			changed = installs
			if again == nil && changed {
				again = time.After(sweepAgain)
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
			again = time.After(sweepAgain)
		}
		began := time.Now()
		switch err := s.cache.daemon.sweep(ctx); {
		case err == nil || ctx.Err() != nil:
			s.cache.took.Store(int64(time.Since(began)))
		case installs:
			return fmt.Errorf("emptying the bridge's cache: %w", err)
		default:
			s.log.Error("the bridge's cache may go on using rules that were removed; run 'ovs-appctl revalidator/purge'", "error", err)
		}
		if !elapsed.Pause(ctx, sweepGap) {
			return nil
		}
	}
}
