// Package bridge runs a switch's agent on an Open vSwitch bridge of Cairn's own, which forwards by package pipeline.
//
//	agent ──decisions──▶ book ──▶ program ──▶ reconciler ──▶ bridge
//	  │  ──gates, frames──▶ ports ───▲               │
//	  ◀──entries, conditions── report ◀── cache ◀────┘
//
// The agent's calls only change the book and the ports, and wake one worker. That compiles what has changed, writes the difference,
// and reports it once the datapath's cache has followed. Package layout keeps the bridges and ports in the database.
// The flows of the operator's bridge are reported too, and never written.
//
// All but a session outlives a restart of Open vSwitch. The decided table and the tickets are in a file, and the links' tokens
// in the bridge's flows, so a restart of the agent loses no packet. Neither outlasts the machine's boot.
package bridge

import (
	"cmp"
	"context"
	"iter"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/logging"
	"github.com/cairn-sdn/cairn/agent/internal/wire"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// redial is the time between attempts to reach a daemon.
const redial = 50 * time.Millisecond

// Config is what Run needs.
type Config struct {
	// Agent's Driver and Installer are set by Run.
	Agent  agent.Config
	Switch layout.Switch
	// State is the path of the file that the agent leaves for its next run. It is never synced, and is best kept in memory, as under /run.
	State string
	// BFD is the time between the BFD packets on each link, 0 for wire.DefaultBFD, or wire.NoBFD.
	BFD time.Duration
	// Log may be nil.
	Log *slog.Logger
}

// sink is the part of an agent that hears of the bridge.
type sink interface {
	SetPort(agent.Port, agent.Tag) error
	SetFlow(*pb.Flow, agent.Tag) error
	DeleteFlow(*pb.Flow, agent.Tag) error
	Reconcile(agent.Tag)
	Deliver(port string, frame []byte)
	Echoed(port string)
	Resting(port string)
	SetStall(time.Duration)
	Run(context.Context) error
}

// driver is the agent's Driver and Installer. Each of its parts has a lock of its own.
type driver struct {
	*book
	*ports
	report   *report
	operator *operator
}

// Flows implements agent.Driver.
func (d driver) Flows() iter.Seq[*pb.Flow] {
	return func(yield func(*pb.Flow) bool) {
		for _, flows := range []iter.Seq[*pb.Flow]{d.report.flows(), d.operator.flows()} {
			for f := range flows {
				if !yield(f) {
					return
				}
			}
		}
	}
}

// latch says that something has happened once.
type latch struct {
	opened chan struct{}
	open   func()
}

func newLatch() latch {
	opened := make(chan struct{})
	return latch{opened, sync.OnceFunc(func() { close(opened) })}
}

// await reports whether it opens before ctx ends.
func (l latch) await(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-l.opened:
		return true
	}
}

var _ interface {
	agent.Driver
	agent.SegmentRouter
	agent.Rememberer
} = driver{}

// Run speaks for a switch until ctx ends, and leaves its flows in place. It makes Cairn's bridges, and waits for an Open vSwitch
// that is not there yet, or that restarts.
func Run(ctx context.Context, c Config) error {
	w, a, err := assemble(c)
	if err != nil {
		return err
	}
	return w.serve(ctx, a)
}

func assemble(c Config) (*worker, *agent.Agent, error) {
	c.BFD, c.Log = cmp.Or(c.BFD, wire.DefaultBFD), cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	if err := wire.CheckBFD(c.BFD); err != nil {
		return nil, nil, err
	}
	file, kept, err := openState(c.State, c.Log)
	if err != nil {
		return nil, nil, err
	}
	due := make(chan struct{}, 1)
	d := driver{newBook(kept, due), newPorts(c.BFD, due), newReport(), newOperator()}
	c.Agent.Driver, c.Agent.Installer, c.Agent.Observer = d, d, logging.Observer(c.Log, c.Agent.Observer)
	a, err := agent.New(c.Agent)
	if err != nil {
		file.close()
		return nil, nil, err
	}
	return newWorker(c, d, file, kept.Tickets, due), a, nil
}

// serve runs the agent, once the bridge's ports and entries are known. If it started sooner, it would report them all gone.
func (w *worker) serve(ctx context.Context, a sink) error {
	defer w.file.close()
	// The bridge is served for longer than the agent runs, whose last act is to send frames.
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	surveyed := newLatch()
	tasks.Go(func() {
		w.persist(serving, "the database", func(ctx context.Context) error { return w.keepLayout(ctx, surveyed) })
	})
	if !surveyed.await(ctx) {
		return nil
	}
	tasks.Go(func() {
		w.persist(serving, "the operator's bridge", func(ctx context.Context) error { return w.operator.watch(ctx, w.Switch.Daemon) })
	})
	tasks.Go(func() { w.persist(serving, "the bridge", w.runSession) })
	if !w.report.known.await(ctx) || !w.operator.tried.await(ctx) {
		return nil
	}
	w.operator.tell(a)
	w.ports.tell(a)
	w.report.tell(a)
	defer context.AfterFunc(ctx, w.ports.rest)()
	return a.Run(ctx)
}

// persist calls a function again whenever it fails, until ctx ends.
func (w *worker) persist(ctx context.Context, what string, run func(context.Context) error) {
	complaints := rate.Sometimes{Interval: 10 * time.Second}
	for {
		if err := run(ctx); ctx.Err() == nil {
			complaints.Do(func() { w.Log.Warn("waiting for "+what, "error", err) })
		}
		if !elapsed.Pause(ctx, redial) {
			return
		}
	}
}

// keepLayout mends the database whenever it changes, or the links' need of BFD does. While it is away the last layout holds.
func (w *worker) keepLayout(ctx context.Context, surveyed latch) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return w.Switch.Watch(ctx, func() { wake.Signal(w.ports.databaseDue) }) })
	group.Go(func() error {
		for {
			select {
			case <-ctx.Done():
				return nil
			case <-w.ports.databaseDue:
			}
			found, err := w.Switch.Mend(ctx, w.ports.wantedBFD())
			if found != nil {
				w.ports.setLayout(found)
				w.operator.setLayout(found)
				surveyed.open()
			}
			if err != nil {
				return err
			}
		}
	})
	return group.Wait()
}
