// Package node is a controller for drills: the real one, on the lab's network, with a liar round it
// that is honest until its parent process says otherwise. Package wire defines what the two say.
package node

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"

	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/controller/gateway"
	"github.com/cairn-sdn/cairn/internal/query/api"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/drill/fragile"
	"github.com/cairn-sdn/cairn/lab/drill/node/wire"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/liar"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// Options says how to run a node.
type Options struct {
	// Config is the path of the controller's configuration.
	Config     string
	RoundTrips wan.RoundTrips
	// Fragile lets the node obey an order to crash, which makes each write to its disk dearer.
	Fragile bool
	// Orders are in force from the start.
	Orders []wire.Order
	// Wrap, unless nil, goes round the honest replica, inside the liar.
	Wrap func(replica.Machine, ident.Member) replica.Machine
	// Record, unless nil, gets the reports that the liar signs with a stolen key.
	Record *history.Writer
	// Adapt, unless nil, has the last word on the controller's parts.
	Adapt func(*controller.Parts)
	// In brings orders, and ends the node when it ends. Out takes events, and Log the log.
	In       io.Reader
	Out, Log io.Writer
}

// Flags binds --config, --rtt, --fragile and --order.
func (o *Options) Flags(flags *pflag.FlagSet) {
	flags.StringVar(&o.Config, "config", config.ControllerFile, "the controller's configuration `FILE`")
	flags.Var(&o.RoundTrips, "rtt", "the round trips dc1-dc2, dc1-dc3 and dc2-dc3")
	flags.BoolVar(&o.Fragile, "fragile", false, "be ready to lose what is not synced")
	flags.Func("order", "an order, as a `LINE` of JSON, that is in force from the start", func(line string) error {
		order, err := parseOrder([]byte(line))
		o.Orders = append(o.Orders, order)
		return err
	})
}

func parseOrder(line []byte) (order wire.Order, err error) {
	if err := json.Unmarshal(line, &order); err != nil {
		return order, fmt.Errorf("%.80q is not an order: %w", line, err)
	}
	return order, nil
}

type node struct {
	roster atomic.Pointer[cert.Roster]
	host   *wan.Host
	disk   fragile.Disk
	// started is closed once liar and steal are set.
	started chan struct{}
	liar    *liar.Liar
	report  *reporter
	steal   func(name string) (*liar.Loot, error)
}

var errDismissed = errors.New("standard input has closed")

// Run runs a controller until ctx or o.In ends. A process that runs only this should also run
// memory.Tune, as the real server does.
func Run(ctx context.Context, o Options) error {
	conf, err := config.LoadController(o.Config)
	if err != nil {
		return err
	}
	self, err := controller.Identify(conf)
	if err != nil {
		return err
	}
	n := &node{started: make(chan struct{})}
	n.roster.Store(conf.Lineage.Roster())
	sites := wan.Map{RoundTrips: o.RoundTrips, SiteOf: wan.RosterSites(n.roster.Load)}
	n.host = sites.Host(self.PeerAddress, cmp.Or(conf.Listen.Peer, self.PeerAddress))
	n.report = newReporter(o.Out, &n.roster)
	defer n.report.close()

	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	parts := controller.Standard()
	newReplica, started := parts.Machine, sync.OnceFunc(func() { close(n.started) }) // A recovery from the desk starts a second run.
	if parts.Network = n.host; o.Fragile {
		parts.Disk = &n.disk
	}
	go func() { stop(n.follow(ctx, o.In)) }()
	parts.API = func(c api.Config) http.Handler { return n.liar.API(c) }
	parts.Gateway = func(c gateway.Config) controller.Gateway {
		return liar.NewGateway(c, func() *liar.Liar { return n.liar })
	}
	parts.Machine = func(now time.Time, c replica.Config, state durable.State) replica.Machine {
		clock := new(liar.Clock)
		c.Wall = clock.Wall
		honest := newReplica(now, c, state)
		if o.Wrap != nil {
			honest = o.Wrap(honest, c.Signer.ID)
		}
		n.liar = liar.New(honest, liar.Config{Signer: c.Signer, Seed: rand.Uint64(), Clock: clock}, state.Head.View)
		enrolled := state.Head.View.Plan()
		n.steal = func(name string) (*liar.Loot, error) { return o.steal(enrolled, name) }
		for _, order := range o.Orders {
			if err := n.obey(order); err != nil {
				stop(err)
			}
		}
		started()
		return n.report.watch(n.liar)
	}
	if o.Adapt != nil {
		o.Adapt(&parts)
	}
	if err := controller.Run(ctx, conf, parts, slog.New(slog.NewTextHandler(o.Log, nil)).With("controller", conf.Name)); err != nil {
		return err
	}
	if cause := context.Cause(ctx); !errors.Is(cause, errDismissed) && !errors.Is(cause, ctx.Err()) {
		return cause
	}
	return nil
}

func (n *node) follow(ctx context.Context, in io.Reader) error {
	lines := bufio.NewScanner(in)
	for lines.Scan() {
		order, err := parseOrder(lines.Bytes())
		switch {
		case err != nil:
		case order.Action == wire.Crash:
			err = errors.Join(n.host.Vanish(), n.disk.Crash())
		default:
			if err = n.awaitStart(ctx); err == nil {
				err = n.obey(order)
			}
		}
		if err != nil {
			return err
		}
		n.report.obeyed(order)
	}
	return cmp.Or(n.awaitStart(ctx), lines.Err(), errDismissed)
}

func (n *node) awaitStart(ctx context.Context) error {
	select {
	case <-n.started:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (n *node) obey(order wire.Order) error {
	var members []ident.Member
	var addresses []string
	for _, name := range order.Group {
		// One that has been evicted, or has yet to join, is nobody's peer.
		if m := n.roster.Load().Named(name); m != nil {
			members, addresses = append(members, m.ID), append(addresses, m.PeerAddress)
		}
	}
	switch order.Action {
	case wire.Lie:
		lie, err := workload.ParseLie(order.Arg)
		if err != nil {
			return err
		}
		if lie.Stolen != "" {
			loot, err := n.steal(lie.Stolen)
			if err != nil {
				return err
			}
			n.liar.SetLoot(loot)
		}
		n.liar.SetFellows(members)
		n.liar.Lie(lie)
	case wire.Surrender:
		n.liar.SetLoot(nil)
	case wire.Fellows:
		n.liar.SetFellows(members)
	case wire.Honest:
		n.liar.Honest()
	case wire.Isolate:
		n.host.Isolate(addresses)
	case wire.Heal:
		n.host.Heal()
	default:
		return fmt.Errorf("%.80q is not an action", order.Action)
	}
	return nil
}
