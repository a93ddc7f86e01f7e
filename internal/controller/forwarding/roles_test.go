package forwarding_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var roleLists = []string{"firewall;core", "core;firewall", "firewall;core;aggregation", "aggregation;core;edge;firewall", "core", "firewall"}

// addRoles gives a random network a switch of each role, and its policies several.
func addRoles(n *netfile.Network, rng *rand.Rand) {
	for i, sw := range rng.Perm(len(n.Switches))[:4] {
		n.Switches[sw].Role = netfile.Roles[i]
	}
	for i := range n.Policies {
		n.Policies[i].Via = netfile.Role(roleLists[rng.IntN(4)])
	}
}

// filters returns the switches whose filters a packet was handed to.
func filters(way trace.Way) (switches []string) {
	for _, s := range way.Steps {
		if r, _ := rule.Parse(s.Flow()); r.Filter {
			switches = append(switches, s.Switch)
		}
	}
	return switches
}

func (w *world) demand(roles string) {
	w.Commit(w.Change(&pb.PlanEdit{Policies: []*pb.PlanPolicy{{FromRegion: "west", ToRegion: "east", ViaRole: roles}}}))
}

func (w *world) wantFilters(path, filtering string) {
	w.t.Helper()
	if w.want(path, trace.Delivered); strings.Join(filters(w.fromWest()), " ") != filtering {
		w.t.Fatalf("the packet is filtered by %v; want %s", filters(w.fromWest()), filtering)
	}
}

func TestAPathPassesItsRolesInOrder(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-fw:1 fw-e:1 fw-x:4 x-e:4")
	w.cast("m", "aggregation")
	w.cast("x", "aggregation")
	w.demand("aggregation;firewall")
	w.settle()
	w.wantFilters("w m fw e", "m fw")
	w.demand("firewall;aggregation")
	w.step()
	w.want("w", trace.Dropped)
	w.settle()
	w.wantFilters("w m fw m fw e", "fw m")
	w.cast("m", "edge")
	w.step()
	w.want("w", trace.Dropped)
	w.settle()
	w.wantFilters("w m fw x e", "fw x")
	w.demand("")
	for range 3 * 64 {
		w.step()
		w.forbid(trace.BlackHole)
	}
	w.wantFilters("w m fw e", "")
}

func TestTheLastSwitchStopsAPathWhoseFirstWaypointHasLostItsRole(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-fw:1 fw-m:1 m-e:1")
	w.cast("m", "aggregation")
	w.demand("firewall;aggregation")
	w.settle()
	for _, sw := range []string{"w", "fw", "m"} {
		w.devices[w.id(sw)].deaf = true
	}
	w.cast("fw", "edge")
	w.step()
	w.want("w fw m e", trace.Unmatched)
}

func TestARoleChangeOffThePathLosesNoPacket(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-fw:1 fw-m:1 m-e:1 fw-x:50")
	w.cast("m", "aggregation")
	w.demand("firewall;aggregation")
	w.settle()
	for i, role := range []string{"aggregation", "firewall", "edge", "aggregation"} {
		w.cast("x", role)
		w.devices[w.id("e")].deaf = i > 1
		for range 16 {
			w.runPurely(1)
			w.wantFilters("w fw m e", "fw m")
		}
	}
}

func TestEnrollingWaypointsLosesNoPacket(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-fw:1 fw-m:1 m-e:1")
	w.cast("m", "aggregation")
	w.demand("firewall;aggregation")
	w.settle()
	for change := range 3 {
		edit := new(pb.PlanEdit)
		for i := range 8 {
			name := fmt.Sprint("new", 8*change+i)
			edit.Switches = append(edit.Switches, &pb.PlanSwitchEdit{Name: name, Region: "west", Role: "firewall", Key: keyOf(uint32(8*change + i)).Public().Bytes()})
		}
		w.Commit(w.Change(edit))
		for range 3 * 64 {
			w.checkPure(w.decide())
			w.deliver()
			w.wantFilters("w fw m e", "fw m")
		}
	}
}

// Each list of roles is replaced by others, while switches fall silent at any moment, even before they have reported their last change.
func TestNoOldRuleEvadesANewListOfRolesPastASwitchThatListens(t *testing.T) {
	t.Parallel()
	eachSeedWithTenants(t, 0, 24, func(w *world, rng *rand.Rand) {
		w.whileSwitchesFallSilent(rng, func() {
			w.Commit(w.Change(&pb.PlanEdit{Policies: []*pb.PlanPolicy{
				{FromRegion: fmt.Sprint("r", rng.IntN(2)), ToRegion: fmt.Sprint("r", rng.IntN(2)), ViaRole: roleLists[rng.IntN(len(roleLists))]},
			}}))
		})
	})
}

// The same, while switches exchange their roles.
func TestNoFormerWaypointFiltersPastASwitchThatListens(t *testing.T) {
	t.Parallel()
	eachSeedWithTenants(t, 0, 24, func(w *world, rng *rand.Rand) {
		w.whileSwitchesFallSilent(rng, func() {
			p := w.View.Plan()
			pair := rng.Perm(len(w.S))
			a, b := p.Switch(ident.Switch(pair[0])), p.Switch(ident.Switch(pair[1]))
			w.Commit(w.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{
				{Name: a.Name, Region: a.Region, Role: string(b.Role)}, {Name: b.Name, Region: b.Region, Role: string(a.Role)},
			}}))
		})
	})
}

// whileSwitchesFallSilent changes the plan now and then. No packet may loop, and none may leak or miss a waypoint while a switch on its way listens.
func (w *world) whileSwitchesFallSilent(rng *rand.Rand, replan func()) {
	listens := func(sw string) bool { return w.devices[w.id(sw)].listens() }
	w.amidSilences(rng, func() {
		switch rng.IntN(16) {
		case 0:
			replan()
		case 1:
			w.raise(rng.Uint32N(uint32(w.View.Plan().NumLinks())), rng.Uint32N(8))
		}
	}, func() {
		for _, s := range w.View.Plan().Services() {
			way, fault := w.send(s)
			if s.In.Port != "" && way.Fate == trace.Delivered && (w.id(way.Last()) != s.To || exitOf(way) != s.Out) {
				fault = trace.Leak
			}
			if fault == trace.Loop || (fault == trace.Leak || fault == trace.Bypass) && slices.ContainsFunc(way.Switches(), listens) {
				w.t.Fatalf("%s: %s by %v to %v", s.Name, fault, way.Switches(), exitOf(way))
			}
		}
	})
}
