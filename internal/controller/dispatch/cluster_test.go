package dispatch_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/controller/gateway"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/entries"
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
	tables  entries.Network
}

type device struct {
	*network
	id    ident.Switch
	ports []agent.Port
	far   map[string]netfile.Port
	// installs says that its agent takes decisions.
	installs bool
	agent    *agent.Agent
	stop     func() error
}

func (d *device) table() *entries.Switch { return &d.tables.Switches[d.id] }

func (d *device) Ports() []agent.Port { return d.ports }

func (d *device) Flows() iter.Seq[*pb.Flow] {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.installs {
		return slices.Values([]*pb.Flow{})
	}
	return slices.Values(d.table().Flows())
}

func (d *device) Send(port string, frame []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if far := d.devices[d.far[port].Switch].agent; far != nil {
		far.Deliver(d.far[port].Name, frame)
	}
}

func (d *device) SetAdjacencies(ports map[agent.Adjacency][]string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.table().Adjacencies = ports
}

func (d *device) Choose(change *pb.RuleChange) (set, remove []*pb.Flow) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.table().Choose(change)
}

func (d *device) Install(set, remove []*pb.Flow) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.table().Install(set, remove)
	for _, f := range remove {
		d.must(d.agent.DeleteFlow(f, 0))
	}
	for _, f := range set {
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
	if d.agent, d.installs = a, installer != nil; wipe {
		d.table().Table = entries.Table{}
	}
	d.mu.Unlock()
	d.stop = d.Go(a.Run)
}

// way says where a packet of the service goes, and whether it is delivered.
func (n *network) way() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	j := n.tables.Follow(entries.Start{Switch: int(n.devices["w1"].id), Prefix: prefix})
	var names []string
	for _, sw := range j.Path {
		names = append(names, n.Plan.Switch(ident.Switch(sw)).Name)
	}
	return fmt.Sprint(strings.Join(names, " "), ": ", j.Delivered)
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
		n.devices[sw.Name] = &device{network: n, id: id, far: map[string]netfile.Port{}}
	}
	n.tables = entries.Network{Switches: make([]entries.Switch, len(n.devices)), Beyond: func(sw int, port string) int {
		return int(n.devices[n.devices[n.Plan.Switch(ident.Switch(sw)).Name].far[port].Switch].id)
	}}
	for _, l := range rig.Network().Links {
		ends := l.Ends()
		for i, end := range ends {
			d := n.devices[end.Switch]
			d.ports = append(d.ports, agent.Port{Name: end.Name, Light: true, Cost: l.Cost})
			d.far[end.Name] = ends[1-i]
		}
	}
	return n, stops
}

func TestRulesOutlastAgentsAndReturnToSwitches(t *testing.T) {
	const carried = "w1 w2 fw e1: true"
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

	// While the firewall only reports, the service has no path.
	n.Until(func() error {
		info, _, err := n.Client.Services(t.Context(), 1)
		if err == nil && info.Down != 1 {
			return errors.New("the service is not down")
		}
		return err
	})
	n.await("w1: false")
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
