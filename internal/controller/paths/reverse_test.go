package paths_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// twoWay returns a settled world with pay, and a reverse with some constraints.
func twoWay(t *testing.T, links string, c *pb.ServiceConstraints) *world {
	w := laid(t, links, "firewall")
	for i := range 30 { // They keep the two's numbers, and so their turns, apart.
		w.edit(&pb.PlanEdit{Services: []*pb.PlanService{w.service(fmt.Sprint("x", i), fmt.Sprintf("12.%d.0.0/16", i), "a", "a", nil)}})
	}
	w.edit(&pb.PlanEdit{
		Policies: []*pb.PlanPolicy{{FromRegion: "south", ToRegion: "north", ViaRole: "firewall"}},
		Services: []*pb.PlanService{w.service("replies", "11.0.0.0/8", "z", "a", c)},
	})
	w.settle()
	return w
}

func (w *world) expectBack(want string) {
	w.tb.Helper()
	if got := w.way(w.View.Plan().Services()[1]); got != want {
		w.tb.Fatalf("the path back is %q, and not %q", got, want)
	}
}

func TestAServiceAndItsReverseTakeTheSameOfTwoEqualFirewalls(t *testing.T) {
	w := twoWay(t, "a-f1 a-f2:20 f2-z f1-b b-z", nil)
	w.expect("a f1 b z")
	w.expectBack("z b f1 a")
}

func TestAServiceGoesOutOfItsWayToTheFirewallThatItsReverseMustTake(t *testing.T) {
	w := twoWay(t, twoFirewalls, &pb.ServiceConstraints{AvoidSwitches: []string{"f1"}})
	w.expect("a f2 z")
	w.expectBack("z f2 a")
	w.edit(&pb.PlanEdit{Services: []*pb.PlanService{{Name: "replies"}}})
	w.settle()
	w.expect("a f1 z")
}

func TestAServiceAndItsReverseFindAFirewallThatSuitsBothTheirConstraints(t *testing.T) {
	w := twoWay(t, twoFirewalls+" a-f3:30 f3-z", &pb.ServiceConstraints{AvoidSwitches: []string{"f2"}})
	w.putPay("z", &pb.ServiceConstraints{AvoidSwitches: []string{"f1"}})
	w.settle()
	w.expect("a f3 z")
	w.expectBack("z f3 a")
}

// Each has its own turn to be compared with its route, and those are up to 2.5 s apart.
func TestAServiceFollowsItsReverseToAnotherFirewallWithinThreeRounds(t *testing.T) {
	w := twoWay(t, twoFirewalls, nil)
	for _, extra := range []uint32{100, 0, 100} {
		w.dear[wireOf(w.linkTo("f1"))] = extra
		parted := 0
		for range 150 {
			w.step(paths.Tick)
			if p := w.plane(); !slices.Equal(p.send(probeOf(*w.pay())).filtered, p.send(probeOf(w.View.Plan().Services()[1])).filtered) {
				parted++
			}
		}
		if parted > 3 {
			t.Errorf("they were apart for %d rounds", parted)
		}
	}
	w.expectBack("z f2 a")
}

// reverse writes the reverse of one of an application's services, or of its pair.
func (t *trial) reverse() {
	k, operations := t.rng.IntN(len(t.apps)), []*pb.Operation(nil)
	for _, name := range pick(t.rng, []string{"n0"}, []string{"n1"}, []string{"n2"}, []string{"n3"}, []string{"main", "spare"}) {
		if s, has := t.View.Service(t.apps[k].ID, name); has {
			spec := t.View.Plan().Spec(s)
			if spec.Name, spec.From, spec.To = "back-"+name, spec.To, spec.From; s.DiverseFrom() != "" {
				spec.Constraints.DiverseFrom = "back-" + s.DiverseFrom()
			} else if t.rng.IntN(3) == 0 {
				spec.Constraints = t.constraints()
			}
			operations = append(operations, &pb.Operation{Put: spec})
		}
	}
	if operations != nil {
		t.commit(paths.Tick, t.apps[k].Sign(operations...))
		t.trace("application %d writes %v", k+1, operations)
	}
}

// kin returns the services between the same ends as one, itself included, if some are its reverse.
func (e *epoch) kin(s plan.Service) []plan.Service {
	reverses := func(o plan.Service) bool {
		return o.From == s.To && o.To == s.From && o.In == s.Out && o.Out == s.In && (s.From != s.To || s.In != s.Out)
	}
	kin := slices.DeleteFunc(slices.Clone(e.services), func(o plan.Service) bool {
		return o.ID == 0 || o.Owner != s.Owner || !reverses(o) && (o.From != s.From || o.To != s.To || o.In != s.In || o.Out != s.Out)
	})
	if !slices.ContainsFunc(kin, reverses) {
		return nil
	}
	return kin
}

// checkKin judges a settled service's waypoints by its kin's. It reports whether it has another's, and so may cost more than its route.
func (t *trial) checkKin(p *plane, s plan.Service, own *trip) (follows bool) {
	e := t.now()
	kin := e.kin(s)
	free := !slices.ContainsFunc(kin, func(o plan.Service) bool { return o.Constraints != "" })
	for _, o := range kin {
		other := p.send(probeOf(o))
		shared := !slices.ContainsFunc(own.filtered, func(sw ident.Switch) bool { return !slices.Contains(other.filtered, sw) })
		if o.Name == s.Name || len(own.filtered) == 0 || other.out == nil {
			continue
		}
		same := slices.Equal(slices.Sorted(slices.Values(e.roles(s))), slices.Sorted(slices.Values(e.roles(o))))
		if t.tally["reverses"]++; free && same && !shared {
			t.violate("parted", "%+v is filtered at %v, and %+v at %v", s, own.filtered, o, other.filtered)
		}
		backwards := slices.Clone(e.roles(o))
		slices.Reverse(backwards)
		suits := o.Constraints != "" && len(other.filtered) > 0 && !slices.ContainsFunc(other.filtered, func(sw ident.Switch) bool { return !slices.Contains(own.filtered, sw) })
		follows = follows || suits || shared && (!free || o.From != s.From && !slices.Equal(e.roles(s), backwards))
	}
	return follows
}

func TestNoMixtureOfDecisionsLeavesAServiceAndItsReverseApart(t *testing.T) {
	reverses := 0
	for seed := *firstSeed; seed < *firstSeed+*numSeeds; seed++ {
		trial := newTrial(t, seed)
		trial.twoWay = true
		trial.change(&pb.PlanEdit{Policies: []*pb.PlanPolicy{{FromRegion: "b", ToRegion: "a", ViaRole: string(pick[netfile.Role](trial.rng, "firewall", "nat;firewall"))}}})
		for range 10 {
			trial.reverse()
		}
		trial.note()
		if found := trial.play(); found != "" {
			t.Errorf("-paths.seed %d: %s", seed, found)
		}
		reverses += trial.tally["reverses"]
	}
	if t.Log(reverses, "reverses"); reverses == 0 && *numSeeds > 10 {
		t.Error("there were none")
	}
}
