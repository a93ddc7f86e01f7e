package dispatch_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"net/netip"
	"strings"
	"sync"
	"testing"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/controller/gateway"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/rig"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var prefix = netip.MustParsePrefix("10.1.0.0/16")

// network is the rig's switches, which share a lock.
type network struct {
	*rig.Rig
	t       *testing.T
	mu      sync.Mutex
	devices map[string]*device
}

type device struct {
	*network
	id    ident.Switch
	ports []agent.Port
	far   map[string]trace.End
	flows map[string]*pb.Flow
	agent *agent.Agent
	stop  func() error
}

func (d *device) Ports() []agent.Port { return d.ports }

func (d *device) Flows() iter.Seq[*pb.Flow] {
	d.mu.Lock()
	defer d.mu.Unlock()
	return maps.Values(maps.Clone(d.flows))
}

func (d *device) Send(port string, frame []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if far := d.devices[d.far[port].Switch].agent; far != nil {
		far.Deliver(d.far[port].Port, frame)
	}
}

func (d *device) Install(set, remove []*pb.Flow) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range remove {
		delete(d.flows, string(fact.AppendFlowKey(nil, 0, f)))
		d.must(d.agent.DeleteFlow(f, 0))
	}
	for _, f := range set {
		d.flows[string(fact.AppendFlowKey(nil, 0, f))] = f
		d.must(d.agent.SetFlow(f, 0))
	}
}

func (n *network) must(err error) {
	if err != nil {
		n.t.Error(err)
	}
}

// restart starts a new agent, on a switch that has kept its flows or lost them.
func (d *device) restart(installer agent.Installer, wipe bool) {
	if d.stop != nil {
		d.must(d.stop())
	}
	a, err := agent.New(agent.Config{Key: d.Switches[d.id], Trust: d.Lineage(), Driver: d, Installer: installer, KeepAlive: agent.LightOnly})
	d.must(err)
	d.mu.Lock()
	if d.agent = a; wipe {
		clear(d.flows)
	}
	d.mu.Unlock()
	d.stop = d.Go(a.Run)
}

// way says what becomes of a packet of the service.
func (n *network) way() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	s := trace.NewSnapshot()
	for name, d := range n.devices {
		for port, far := range d.far {
			s.AddLink(&pb.LinkInfo{A: name, APort: port, B: far.Switch, BPort: far.Port, Up: true})
		}
		for _, f := range d.flows {
			s.Table(name).Add(f)
		}
	}
	way := trace.Follow(s, trace.Packet{End: trace.End{Switch: "w1"}, Dst: prefix.Addr()})[0]
	return fmt.Sprint(strings.Join(way.Switches(), " "), ": ", way.Fate)
}

func (n *network) await(want string) {
	n.t.Helper()
	n.Until(func() error {
		if got := n.way(); got != want {
			return fmt.Errorf("the packet's way is %q, not %q", got, want)
		}
		return nil
	})
}

// withholding is a home that passes on no decision.
type withholding struct{ controller.Gateway }

func (withholding) Decide(ident.Switch, uint64, func() *pb.Decision) {}

func newNetwork(t *testing.T) (n *network, stops []func() error) {
	n = &network{Rig: rig.New(t, 7), t: t, devices: map[string]*device{}}
	for i, name := range n.Names {
		conf, err := config.LoadController(n.Config(name))
		n.must(err)
		parts := controller.Standard()
		if i == 0 || i == 3 {
			parts.Gateway = func(c gateway.Config) controller.Gateway { return withholding{gateway.New(c)} }
		}
		stops = append(stops, n.Go(func(ctx context.Context) error {
			return controller.Run(ctx, conf, parts, slog.New(slog.DiscardHandler))
		}))
	}
	for _, sw := range rig.Network().Switches {
		id, _ := n.Plan.Named(sw.Name)
		n.devices[sw.Name] = &device{network: n, id: id, far: map[string]trace.End{}, flows: map[string]*pb.Flow{}}
	}
	for _, l := range rig.Network().Links {
		ends := l.Ends()
		for i, end := range ends {
			d := n.devices[end.Switch]
			d.ports = append(d.ports, agent.Port{Name: end.Name, Light: true, Cost: l.Cost})
			d.far[end.Name] = trace.End{Switch: ends[1-i].Switch, Port: ends[1-i].Name}
		}
	}
	return n, stops
}

func TestRulesOutlastAgentsAndReturnToSwitches(t *testing.T) {
	const carried = "w1 w2 fw e1: delivered"
	n, stops := newNetwork(t)
	fw := n.devices["fw"]
	for _, d := range n.devices {
		if d != fw {
			d.restart(d, false)
		}
	}
	fw.restart(nil, false)
	n.AwaitRoute()
	service := &pb.PlanService{Name: "web", Prefix: evidence.PrefixBytes(prefix), From: uint32(n.devices["w1"].id), To: uint32(n.devices["e1"].id)}
	n.Change(&pb.PlanEdit{Services: []*pb.PlanService{service}})

	// While the firewall only reports, the rest of the path is laid but not used.
	n.Until(func() error {
		if flows, _, _ := n.Client.Flows(t.Context(), "e1"); len(flows) == 0 {
			return errors.New("e1 has no rule")
		}
		return nil
	})
	n.await("w1: dropped")
	fw.restart(fw, false)
	n.await(carried)

	fw.restart(fw, false)
	n.Until(func() error {
		if got := n.way(); got != carried {
			t.Fatalf("while the agent restarts, the packet's way is %q", got)
		}
		if !fw.agent.Status().Settled {
			return errors.New("the agent has not settled")
		}
		return nil
	})
	fw.restart(fw, true)
	n.await(carried)

	for _, stop := range stops[:3] {
		n.must(stop())
	}
	n.AwaitStatus("c7", func(s *pb.ServerStatus) bool { return s.Stale })
	if got := n.way(); got != carried {
		t.Errorf("without a quorum, the packet's way is %q", got)
	}
}
