// Package ovs runs a switch's agent on an Open vSwitch bridge, through the bridge's local OpenFlow
// socket. No controller gets a connection to the bridge.
//
// It reports the bridge's ports, by the names of their interfaces, and every flow, whoever installed
// it. A flow is reported when the bridge's flow monitor shows it, never because it was asked for.
// Each decision is installed as one bundle.
package ovs

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/bridge"
	"github.com/cairn-sdn/cairn/agent/internal/logging"
	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/agent/internal/wire"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
)

const (
	// DefaultKeepAlive is the time between keep-alives unless another is set.
	DefaultKeepAlive = agent.DefaultKeepAlive

	redial = 50 * time.Millisecond
)

// Config is what Run needs.
type Config struct {
	// Agent's Driver and Installer are set by Run.
	Agent agent.Config
	// Socket is the path of the bridge's management socket, BRIDGE.mgmt. The control socket of ovs-vswitchd is looked for beside it.
	Socket string
	// Database is the path of the OVSDB socket. The default is db.sock beside Socket.
	Database string
	// ReportOnly installs no rule. The only flow written is the one that traps link frames, and any rules
	// and fence that an earlier agent left are removed.
	ReportOnly bool
	// State is the path of the file that the agent leaves for its next run. The default is cairn-agent.state beside Socket.
	State string
	// Filter matters only on a waypoint.
	Filter Filter
	// BFD is the time between the BFD packets on each link, 0 for DefaultBFD, or NoBFD.
	BFD time.Duration
	// Log may be nil.
	Log *slog.Logger
}

// Run speaks for a bridge until ctx ends, and leaves its flows in place. It waits for a bridge that
// is not there yet, and for one that restarts. It gives ErrUnfit for a bridge that it cannot use. If
// the bridge turns unfit later, its links are reported down until that is put right.
func Run(ctx context.Context, c Config) error {
	if !c.ReportOnly {
		state := cmp.Or(c.State, filepath.Join(filepath.Dir(c.Socket), "cairn-agent.state"))
		return bridge.Run(ctx, bridge.Config{Agent: c.Agent, Switch: c.Switch(), State: state, BFD: c.BFD, Log: c.Log})
	}
	if err := cmp.Or(c.Filter.check(), wire.CheckBFD(cmp.Or(c.BFD, DefaultBFD))); err != nil {
		return err
	}
	d, log := &driver{installs: !c.ReportOnly}, cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	c.Agent.Driver, c.Agent.Installer = d, renewing{d}
	c.Database = cmp.Or(c.Database, filepath.Join(filepath.Dir(c.Socket), "db.sock"))
	d.database = ovsdb.Database(c.Database)
	if c.ReportOnly {
		c.Agent.Installer = nil
	}
	c.Agent.Observer = logging.Observer(log, c.Agent.Observer)
	a, err := agent.New(c.Agent)
	if err != nil {
		return err
	}
	// An agent that started before it knew the bridge would report every link down.
	s, err := d.await(ctx, &c, log, func(err error) bool { return errors.Is(err, ErrUnfit) })
	if s == nil {
		return err
	}
	d.adopt(s, a)

	// The connection outlives the agent, whose last act is to send frames.
	linked, unlink := context.WithCancel(context.WithoutCancel(ctx))
	unlinked := make(chan struct{})
	go func() {
		defer close(unlinked)
		for {
			err := s.serve(linked, d, &c)
			if ctx.Err() != nil {
				return
			}
			log.Warn("lost the bridge", "error", err)
			if s.darken(); !errors.Is(err, ErrUnfit) {
				s.withdrawGates()
			}
			if s, _ = d.await(ctx, &c, log, func(error) bool { return false }); s == nil {
				return
			}
			d.adopt(s, a)
		}
	}()
	err = a.Run(ctx)
	unlink()
	<-unlinked
	return err
}

// await connects to the bridge. It returns no session if ctx ends first, or with an error that is fatal.
func (d *driver) await(ctx context.Context, c *Config, log *slog.Logger, fatal func(error) bool) (*session, error) {
	var said string
	isolated := false
	for {
		var s *session
		found, err := d.checkSettings(ctx, c)
		if err == nil {
			s, err = connect(ctx, c, found.userspace, log)
		} else if found.inBand && !c.ReportOnly && !isolated {
			failure := d.isolate(ctx, c, found, log)
			err, isolated = errors.Join(err, failure), failure == nil
		}
		if err == nil {
			if s.reviewIngress(found.ingress); d.installs && d.current.Load() == nil {
				s.recall(found)
			}
			if err = s.rejoin(ctx, c, found); err != nil {
				s.close()
			}
		}
		pause, level := redial, slog.LevelWarn
		switch {
		case err == nil:
			log.Info("connected to the bridge", "socket", c.Socket)
			return s, nil
		case fatal(err):
			return nil, err
		case errors.Is(err, ErrUnfit):
			pause, level = recheck, slog.LevelError
		}
		if err.Error() != said && ctx.Err() == nil {
			said = err.Error()
			log.Log(ctx, level, "waiting for the bridge", "error", err)
		}
		if !elapsed.Pause(ctx, pause) {
			return nil, nil
		}
	}
}
