package bridge

import (
	"cmp"
	"context"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/vswitchd"
	"github.com/cairn-sdn/cairn/agent/internal/wire"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// observer is the driver of an agent that only reports, on a switch with no adopted port. It takes each port of the operator's
// bridge for a link whose gate never opens, and writes one flow there.
type observer struct {
	Config
	*ports
	operator *operator
	// known opens once the ports are. trapDue says that another program has changed the trap.
	known   latch
	trapDue chan struct{}
}

func newObserver(c Config) *observer {
	o := &observer{Config: c, ports: newPorts(wire.NoBFD, make(chan struct{}, 1), nil), operator: newOperator(), known: newLatch(), trapDue: make(chan struct{}, 1)}
	trapKey := wire.Trap.Key()
	o.operator.changed = func(c openflow.Change) {
		if c.Priority == wire.Trap.Priority && c.Key() == trapKey && (c.Remove || !c.Equal(wire.Trap)) {
			wake.Signal(o.trapDue)
		}
	}
	return o
}

// Flows implements agent.Driver.
func (o *observer) Flows() iter.Seq[*pb.Flow] { return o.operator.flows() }

func (o *observer) serve(ctx context.Context, a sink) error {
	return o.attend(ctx, a, duties{ports: o.ports, operator: o.operator, survey: o.survey, session: o.runSession, known: o.known})
}

func (o *observer) survey(ctx context.Context) (*layout.Layout, error) {
	found, err := o.Switch.Observe(ctx)
	if err != nil {
		return nil, err
	}
	found.Ports = map[string]layout.Port{}
	for n, name := range found.OperatorsPorts {
		if !n.Reserved() && evidence.CheckPort(name) == nil {
			found.Ports[name] = layout.Port{Use: layout.Use{Role: layout.Link}, Number: n}
		}
	}
	return found, nil
}

// runSession carries frames until ctx or the connection ends, or the bridge turns unfit. Until the next, the links are dark.
func (o *observer) runSession(ctx context.Context) error {
	defer o.lose()
	if err := checkFailMode(ctx, o.Switch); err != nil {
		return err
	}
	conn, err := o.Switch.Daemon.Connect(ctx, o.Switch.Operator, func(e openflow.Event) { o.saw(e) }, func(c *openflow.Conn) error { return c.Watch(pipeline.Listener) })
	if err != nil {
		return err
	}
	defer conn.Close()
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return o.carry(running, conn) })
	group.Go(func() error { return o.keepTrap(running, conn) })
	return cmp.Or(group.Wait(), o.sendLast(conn))
}

func (o *observer) keepTrap(ctx context.Context, conn *openflow.Conn) error {
	ticks := time.NewTicker(recheck)
	defer ticks.Stop()
	for due := true; ; {
		if due {
			err := conn.Apply([]openflow.Change{{Flow: wire.Trap}})
			if due = err != nil; due {
				o.Log.Error("the bridge refuses the flow that traps link frames, so its links stay down", "error", err)
			}
			o.known.open()
		}
		select {
		case <-ctx.Done():
			return nil
		case <-o.trapDue:
			due = true
		case <-ticks.C:
			o.laid(nil, vswitchd.Stall(o.operator.count(), 0))
			if err := checkFailMode(ctx, o.Switch); isUnfit(err) { // A database that is away changes nothing on the bridge.
				return err
			}
		}
	}
}
