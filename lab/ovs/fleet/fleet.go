// Package fleet gives each switch of a testbed an agent, which runs in this process.
package fleet

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// Options describes a fleet.
type Options struct {
	testbed.Options
	// BFD and ReportOnly go to every agent.
	BFD        time.Duration
	ReportOnly bool
	// NoFilter leaves PassAll out.
	NoFilter bool
}

// PassAll is the filter that every waypoint starts with, unless Options.NoFilter is set.
const PassAll = "priority=0,actions=in_port"

// Fleet is a running network. One goroutine at a time may change it.
type Fleet struct {
	*testbed.Testbed
	// ReportOnly is for the agents that are started from now on.
	ReportOnly bool

	bfd      time.Duration
	noFilter bool
	agents   map[string]func() error
}

// New builds a fleet, and returns once every link is certified as usable.
func New(ctx context.Context, o Options) (*Fleet, error) {
	bed, err := testbed.New(ctx, o.Options)
	if err != nil {
		return nil, err
	}
	f := &Fleet{bed, o.ReportOnly, o.BFD, o.NoFilter, map[string]func() error{}}
	for sw := range f.Bridges {
		err = cmp.Or(err, f.StartAgent(sw))
	}
	if err == nil {
		err = f.AwaitLinks(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// StartAgent starts a switch's agent again after StopAgent.
func (f *Fleet) StartAgent(sw string) error {
	file, err := f.OpenLog("agent-" + sw)
	if err != nil {
		return err
	}
	c := ovs.Config{
		Agent: f.AgentConfig(sw), Socket: f.Bridges[sw].Socket(), ReportOnly: f.ReportOnly, BFD: f.bfd,
		Log: slog.New(slog.NewTextHandler(file, &slog.HandlerOptions{Level: slog.LevelDebug})),
	}
	f.agents[sw] = testbed.Background(func(ctx context.Context) error { return ovs.Run(ctx, c) })
	return nil
}

// StopAgent stops a switch's agent, as an interrupt would.
func (f *Fleet) StopAgent(sw string) error { return f.agents[sw]() }

// Close stops and removes everything but the logs.
func (f *Fleet) Close() (err error) {
	for _, stop := range f.agents {
		err = errors.Join(err, stop())
	}
	return errors.Join(err, f.Testbed.Close())
}
