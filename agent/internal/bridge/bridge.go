// Package bridge runs a switch's agent on an Open vSwitch bridge of Cairn's own, which forwards by package pipeline.
//
//	agent ──decisions──▶ book ──▶ program ──▶ reconciler ──▶ bridge
//	  │  ──gates, frames──▶ ports ───▲               │
//	  ◀──entries, conditions── report ◀── cache ◀────┘
//
// The agent's calls only change the book and the ports, and wake one worker. That compiles what has changed, writes the difference,
// and reports it once the datapath's cache has followed. Package layout keeps the bridges and ports in the database.
// The operator's bridge and the filters' are reported too. The first gets only holds, and a filter gets only [pipeline.FilterFlows] and [pipeline.Needs.Flows].
//
// All but a session outlives a restart of Open vSwitch. The decided table, the tickets and the links' neighbours are in a file, and
// the links' tokens in the bridge's flows, so a restart of the agent loses no packet. Neither outlasts the machine's boot.
package bridge

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/logging"
	"github.com/cairn-sdn/cairn/agent/internal/move"
	"github.com/cairn-sdn/cairn/agent/internal/wire"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// redial is the time between attempts to reach a daemon.
const redial = 50 * time.Millisecond

// Config is what Run needs.
type Config struct {
	// Agent's Driver and Installer are set by Run.
	Agent  agent.Config
	Switch layout.Switch
	// ReportOnly takes no rules and opens no gate. Unless ports are adopted, it leaves Cairn's bridges alone too.
	ReportOnly bool
	// Appliance has the ports that must have been adopted for one.
	Appliance move.Appliance
	// State is the path of the file that the agent leaves for its next run. It is never synced, and is best kept in memory, as under /run.
	State string
	// BFD is the time between the BFD packets on each link, 0 for wire.DefaultBFD, or wire.NoBFD.
	BFD time.Duration
	// Metrics, unless nil, is where the counters of Cairn's bridge are served.
	Metrics net.Listener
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
	ProbeArrived(leg segment.Leg, content []byte)
	SetStall(time.Duration)
	Run(context.Context) error
}

// driver is the agent's Driver and Installer. Each of its parts has a lock of its own.
type driver struct {
	*book
	*ports
	probes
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
	agent.Echoer
	agent.Prober
} = driver{}

// Run speaks for a switch until ctx ends, and leaves its flows in place. It makes Cairn's bridges, and waits for an Open vSwitch
// that is not there yet, or that restarts. It gives ErrUnfit for one that it cannot use.
func Run(ctx context.Context, c Config) error {
	if err := c.complete(); err != nil {
		return err
	}
	var own bool
	var refusal error
	var serial uint64
	inspecting, inspected := context.WithCancel(ctx)
	defer inspected()
	c.persist(inspecting, "the switch", func(ctx context.Context) (err error) {
		if serial, err = c.Switch.StateSerial(ctx); err != nil {
			return err
		}
		if own, err = c.inspect(ctx); err == nil || isUnfit(err) {
			refusal = err
			inspected()
		}
		return err
	})
	if refusal != nil || ctx.Err() != nil {
		return refusal
	}
	if own {
		w, a, err := assemble(c, serial)
		if err != nil {
			return err
		}
		if c.Metrics != nil {
			defer w.serveMetrics(ctx)()
		}
		return w.serve(ctx, a)
	}
	if c.Metrics != nil {
		c.Log.Warn("no metrics are served, since Cairn's bridge has no port")
		_ = c.Metrics.Close() // So a scrape fails at once.
	}
	o := newObserver(c)
	a, err := c.newAgent(o, nil)
	if err != nil {
		return err
	}
	return o.serve(ctx, a)
}

func isUnfit(err error) bool { return errors.Is(err, ErrUnfit) }

// complete fills in the defaults, and checks the rest.
func (c *Config) complete() error {
	c.BFD, c.Log = cmp.Or(c.BFD, wire.DefaultBFD), cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	_, err := c.newAgent(driver{}, driver{})
	if c.ReportOnly { // It may need no file.
		return cmp.Or(wire.CheckBFD(c.BFD), err)
	}
	return cmp.Or(wire.CheckBFD(c.BFD), err, makeStateFolder(c.State))
}

func (c *Config) newAgent(d agent.Driver, i agent.Installer) (*agent.Agent, error) {
	config := c.Agent
	if config.Driver, config.Installer, config.Observer = d, i, logging.Observer(c.Log, config.Observer); c.ReportOnly {
		config.Installer = nil
	}
	return agent.New(config)
}

// assemble needs a complete Config, and the serial of the state that the database has.
func assemble(c Config, serial uint64) (*worker, *agent.Agent, error) {
	file, kept, err := openState(c.State, serial, c.Log)
	if err != nil {
		return nil, nil, err
	}
	due, r := make(chan struct{}, 1), newReport()
	faults := r
	if c.ReportOnly {
		kept.Update, faults = newUpdate(), nil
	}
	d := driver{newBook(kept, due), newPorts(c.BFD, due, faults), newProbes(), r, newOperator(foreign.IngressFilter, foreign.WaypointFilter)}
	d.restored, d.kept = c.ReportOnly, kept.Neighbours // So no gate of an earlier run stays open.
	a, err := c.newAgent(d, d)
	if err != nil {
		file.close()
		return nil, nil, err
	}
	return newWorker(c, d, file, kept.Tickets, due), a, nil
}

func (w *worker) serve(ctx context.Context, a sink) error {
	defer w.file.close()
	mend := func(ctx context.Context) (*layout.Layout, error) {
		found, err := w.Switch.Mend(ctx, w.ports.wantedBFD())
		wake.Signal(w.shieldDue)
		if zones := w.zones.Load(); err == nil && zones != nil && *zones != found.Zones {
			err = w.Switch.KeepZones(ctx, *zones)
		}
		return found, err
	}
	return w.attend(ctx, a, duties{ports: w.ports, operator: w.operator, report: w.report, survey: mend, session: w.runSession, known: w.report.known})
}

// duties is what a driver does beside its agent.
type duties struct {
	ports    *ports
	operator *operator
	// report is nil on the operator's bridge.
	report *report
	// survey is called whenever the database changes, or the links' need of BFD does. It may give a layout with an error.
	survey func(context.Context) (*layout.Layout, error)
	// session serves the bridge that has the links, and opens known once its ports and entries are.
	session func(context.Context) error
	known   latch
}

// attend runs the agent, once the bridge is known. If it started sooner, it would report all gone.
func (c *Config) attend(ctx context.Context, a sink, d duties) error {
	// The bridge is served for longer than the agent runs, whose last act is to send frames.
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	surveyed := newLatch()
	tasks.Go(func() {
		c.persist(serving, "the database", func(ctx context.Context) error { return c.followLayout(ctx, d, surveyed) })
	})
	if !surveyed.await(ctx) {
		return nil
	}
	tasks.Go(func() { d.operator.run(serving, c) })
	tasks.Go(func() { c.persist(serving, "the bridge", d.session) })
	if !d.known.await(ctx) || !d.operator.tried.await(ctx) {
		return nil
	}
	d.operator.tell(a)
	if d.ports.tell(a); d.report != nil {
		d.report.tell(a)
	}
	defer context.AfterFunc(ctx, d.ports.rest)()
	return a.Run(ctx)
}

// persist calls a function again whenever it returns, until ctx ends.
func (c *Config) persist(ctx context.Context, what string, run func(context.Context) error) {
	complaints, refusals := rate.Sometimes{Interval: 10 * time.Second}, rate.Sometimes{Interval: 10 * time.Second}
	for {
		pause := redial
		switch err := run(ctx); {
		case ctx.Err() != nil:
		case isUnfit(err):
			pause = recheck
			refusals.Do(func() { c.Log.Error("waiting for "+what, "error", err) })
		default:
			complaints.Do(func() { c.Log.Warn("waiting for "+what, "error", err) })
		}
		if !elapsed.Pause(ctx, pause) {
			return
		}
	}
}

// followLayout returns when the database goes. While that is away the last layout holds.
func (c *Config) followLayout(ctx context.Context, d duties, surveyed latch) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.Switch.Watch(ctx, func() { wake.Signal(d.ports.databaseDue) }) })
	group.Go(func() error {
		for {
			select {
			case <-ctx.Done():
				return nil
			case <-d.ports.databaseDue:
			}
			found, err := d.survey(ctx)
			if found != nil {
				d.ports.setLayout(found)
				d.operator.setLayout(found)
				surveyed.open()
			}
			if err != nil {
				return err
			}
		}
	})
	return group.Wait()
}
