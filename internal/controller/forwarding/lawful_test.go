package forwarding_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// exempting has every switch's driver say that it takes bypasses and exemptions.
func (w *world) exempting() *world {
	for _, d := range w.devices {
		d.install(&pb.RuleChange{Set: []*pb.Flow{rule.UnknownRing()}})
	}
	return w.failOver()
}

// avoiding puts the service x from w to e.
func (w *world) avoiding(a *viewtest.Application, switches ...string) plan.Service {
	a.Write(putWith("x", "11.0.0.0/8", "w", "e", &pb.ServiceConstraints{AvoidSwitches: switches}))
	x, _ := w.View.Service(a.ID, "x")
	return x
}

func (w *world) runPurely(rounds int) {
	for range rounds {
		w.checkPure(w.decide())
		w.deliver()
	}
}

func (w *world) wantStatusOf(s plan.Service, state forwarding.State, why forwarding.Reason) {
	w.t.Helper()
	if _, got := w.deriver.StatusOf(w.View, []plan.Service{s}); got[0].State != state || got[0].Why != why {
		w.t.Fatalf("%s is %d, as %q; want %d, as %q", s.Name, got[0].State, got[0].Why, state, why)
	}
}

// reach returns every link that a service's packets could cross if any links failed, with no controller there.
func (w *world) reach(s plan.Service) (r route.Route) {
	p := w.View.Plan()
	held := func(sw ident.Switch, f *pb.Flow) *pb.Flow {
		return w.devices[sw].flows[string(fact.AppendFlowKey(nil, 0, f))]
	}
	cross := func(sw ident.Switch, port string) ident.Switch {
		link, _ := p.LinkAt(sw, port)
		r.Links, r.Switches = append(r.Links, link), append(r.Switches, uint32(p.Across(link, sw)))
		return p.Across(link, sw)
	}
	for at, match := s.From, (rule.Match{Prefix: s.Prefix}); ; {
		found, _ := rule.Parse(held(at, rule.Rule{Match: match}.Flow()))
		if match = (rule.Match{Label: found.Next}); found.Next == 0 {
			return r
		} else if found.Filter {
			continue
		}
		if round, ok := rule.ParseProtection(held(at, rule.Protection{Port: found.Port}.Flow())); ok && held(at, rule.Exemption(s.ID).Flow()) == nil {
			for sw, port := at, round.Via; round.Hops > 0 && port != ""; round.Hops-- {
				sw = cross(sw, port)
				transit, _ := rule.ParseTransit(held(sw, rule.Transit{Ring: round.Ring}.Flow()))
				port = transit.Port
			}
		}
		at = cross(at, found.Port)
	}
}

func TestARestartGivesBackNoRuleThatBreaksAConstraint(t *testing.T) {
	t.Parallel()
	net := wiring(t, "w-e:9")
	net.Links = append(net.Links, netfile.Link{A: "w", APort: "cheap", B: "e", BPort: "cheap", Cost: 1, Ducts: "a"})
	net.Links[0].Ducts = "b"
	w := newWorld(t, net).failOver()
	a := w.Grant(&pb.PlanGrant{Name: "a"})
	a.Write(append(pairs(1), putWith("x", "12.0.0.0/8", "w", "e", &pb.ServiceConstraints{AvoidLinks: []string{"w:cheap"}}))...)
	w.settle()
	w.powerCycle(int(w.id("w")))
	for range 8 {
		w.runPurely(1)
		for _, name := range []string{"x", "1"} {
			if s, _ := w.View.Service(a.ID, name); slices.Contains(w.reach(s).Links, w.linkAt("w", "cheap")) {
				t.Fatalf("%s takes the cheap link", name)
			}
		}
	}
	w.wantWay(a, "x", "w e")
	w.wantWay(a, "1", "w e")
}

func TestALinksBypassKeepsToItsServicesConstraints(t *testing.T) {
	t.Parallel()
	for _, drivers := range []func(*world) *world{(*world).failOver, (*world).exempting} {
		w := drivers(wired(t, "w-e:1 w-fw:1 fw-e:1 w-b:9 b-e:9"))
		w.settle()
		x := w.avoiding(w.Grant(&pb.PlanGrant{Name: "a"}), "fw")
		w.runPurely(16)
		if w.wantStatusOf(x, forwarding.Protected, forwarding.None); slices.Contains(w.reach(x).Switches, uint32(w.id("fw"))) {
			t.Error("a cut would send it by fw")
		}
		if w.cut(w.linkAt("w", "e")); !w.arrives(x) {
			t.Error("a cut stops it")
		}
	}
}

func TestAServiceTakesNoBypassThatBreaksItsConstraintsAndOthersKeepIt(t *testing.T) {
	t.Parallel()
	for _, c := range []*pb.ServiceConstraints{{AvoidSwitches: []string{"fw"}}, {AvoidLinks: []string{"fw:e"}}, {MaxCost: 1}} {
		w := wired(t, "w-e:1 w-fw:1 fw-e:1").exempting()
		w.settle()
		a, web := w.Grant(&pb.PlanGrant{Name: "a"}), w.View.Plan().Services()[0]
		a.Write(putWith("x", "11.0.0.0/8", "w", "e", c))
		for range 64 {
			w.runPurely(1)
			w.wantStatusOf(web, forwarding.Protected, forwarding.None)
		}
		x, _ := w.View.Service(a.ID, "x")
		if w.wantStatusOf(x, forwarding.Carrying, forwarding.Exempt); len(w.reach(x).Links) != 1 {
			t.Errorf("under %v a cut would send it by fw", c)
		}
		a.Write(viewtest.Remove("x"))
		if w.settle(); w.devices[w.id("w")].flows[string(fact.AppendFlowKey(nil, 0, rule.Exemption(x.ID).Flow()))] != nil {
			t.Error("its exemption outlives it")
		}
	}
}

func TestNoBypassStaysOnADrainedLink(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-e:1 w-m:1 m-e:1").failOver()
	w.settle()
	w.Commit(w.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{w.drainOf("m", "e")}}))
	w.wantStatus(forwarding.Carrying, forwarding.NoBypass)
	if w.runPurely(1); len(w.reach(w.View.Plan().Services()[0]).Links) != 1 {
		t.Error("a cut would send it over the drained link")
	}
}

func TestConstrainedServicesGoRoundAFullTable(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-p:1 p-e:1 w-q:2 q-e:2 w-a:5 a-e:5 w-b:9 b-e:9").exempting()
	a := w.Grant(&pb.PlanGrant{Name: "a"})
	a.Write(append(pairs(1), putWith("x", "12.0.0.0/8", "w", "e", &pb.ServiceConstraints{AvoidSwitches: []string{"q"}}))...)
	w.settle()
	w.devices[w.id("a")].full = true
	w.cut(w.linkAt("p", "e"))
	w.runPurely(64)
	w.wantWay(a, "0", "w b e")
	w.wantWay(a, "1", "w q e")
	w.wantWay(a, "x", "w b e")
}

func TestAnyOneSwitchStopsAPathThatBreaksANewConstraint(t *testing.T) {
	t.Parallel()
	for _, listening := range []string{"w", "fw", "e"} {
		w := wired(t, "w-fw:1 fw-e:1 w-b:9 b-e:9")
		a := w.Grant(&pb.PlanGrant{Name: "a"})
		w.avoiding(a)
		w.settle()
		for sw, d := range w.devices {
			d.deaf = sw != int(w.id(listening))
		}
		x := w.avoiding(a, "fw")
		if w.deriver.Statuses(w.View, nil).Exposure.Services != 1 {
			t.Error("the breach is not counted")
		}
		if w.runPurely(1); w.arrives(x) {
			t.Errorf("%s does not stop it", listening)
		}
	}
}

func TestTheOnlyWayIsNotKeptForOneOfAPairThatCannotBeLaid(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1 m-x:1")
	a, puts := w.Grant(&pb.PlanGrant{Name: "a"}), pairs(1)
	puts[0] = putWith("0", "11.0.0.0/16", "w", "x", puts[0].Put.Constraints)
	w.devices[w.id("x")].full = true
	a.Write(puts...)
	w.runPurely(64)
	w.devices[w.id("x")].full = false
	w.runPurely(64)
	w.wantWay(a, "0", forwarding.Unpaired.String())
	w.wantWay(a, "1", "w m e")
}

// Links fail and return, switches boot, and constraints change. No path breaks what has held for a round, and no failure could make it.
func TestNoPacketCrossesWhatItMustAvoid(t *testing.T) {
	t.Parallel()
	eachSeed(t, 6, func(w *world, rng *rand.Rand) {
		w.exempting()
		p, a := w.View.Plan(), w.Grant(&pb.PlanGrant{Name: "a"})
		var services [4]plan.Service
		ends := rng.Perm(len(w.S))
		put := func(n int) {
			l, name := p.Link(rng.Uint32N(uint32(p.NumLinks()))), func(i int) string { return fmt.Sprint("s", ends[(n+i)%len(ends)]) }
			a.Write(putWith(fmt.Sprint(n), fmt.Sprintf("11.%d.0.0/16", n), name(0), name(1), &pb.ServiceConstraints{
				AvoidSwitches: []string{name(2 + rng.IntN(len(ends)-2))}[:rng.IntN(2)], AvoidLinks: []string{p.Switch(l.A).Name + ":" + l.APort},
			}))
			services[n], _ = w.View.Service(a.ID, fmt.Sprint(n))
		}
		for n := range services {
			put(n)
		}
		for round := range 300 {
			switch link, draw := rng.Uint32N(uint32(p.NumLinks())), rng.IntN(12); {
			case round%50 >= 25:
			case draw < 1:
				w.cut(link)
			case draw < 5:
				w.raise(link, rng.Uint32N(4))
			case draw < 6:
				n := rng.IntN(len(services))
				put(n)
				w.runPurely(1) // A switch is sent its withdrawals first, and an exemption in the next round.
				path, _ := w.laid(services[n])
				if limits := p.Limits(services[n].Constraints); !limits.Allow(p, path) {
					w.t.Fatalf("in round %d, %d keeps %v", round, n, path)
				}
			case draw < 7:
				w.powerCycle(rng.IntN(len(w.S)))
				w.exempting()
			}
			w.runPurely(1)
			w.forbid(trace.Loop, trace.Bypass)
			for _, s := range services {
				if limits := p.Limits(s.Constraints); !limits.Allow(p, w.reach(s)) {
					w.t.Fatalf("in round %d, %s can cross %v against %v", round, s.Name, w.reach(s), s.Constraints.Wire())
				}
			}
		}
	})
}

// Links fail and return, tables fill, and switches boot. Only a link's return can put both paths of a pair on one risk, until the next round.
func TestNoPairSharesARiskAfterAnyRound(t *testing.T) {
	t.Parallel()
	test := func(w *world, rng *rand.Rand) {
		w.exempting()
		p, a, puts := w.View.Plan(), w.Grant(&pb.PlanGrant{Name: "a"}), pairs(3)
		ends := rng.Perm(len(w.S))
		for i, put := range puts {
			puts[i] = putWith(put.Put.Name, fmt.Sprintf("11.%d.0.0/16", i), fmt.Sprint("s", ends[i/2]), fmt.Sprint("s", ends[i/2+1+i/5]), put.Put.Constraints)
		}
		a.Write(puts...)
		for round := range 300 {
			switch sw, link, draw := rng.IntN(len(w.S)), rng.Uint32N(uint32(p.NumLinks())), rng.IntN(40); {
			case draw < 2:
				w.cut(link)
			case draw < 8:
				w.raise(link, rng.Uint32N(4))
			case draw < 9:
				w.powerCycle(sw)
			case draw < 11:
				w.devices[sw].full = draw == 9
			}
			w.runPurely(1)
			for i := 0; i < len(puts); i += 2 {
				first, _ := w.View.Service(a.ID, fmt.Sprint(i))
				second, _ := w.View.Partner(first)
				one, works := w.laid(first)
				if other, both := w.laid(second); works && both && lawful.Share(p, &first, &second, one, other) {
					w.t.Fatalf("in round %d, the pair of %d takes %v and %v", round, i, one, other)
				}
			}
		}
	}
	eachSeed(t, 6, test)
	withSeed(t, 700724, test)
	withSeed(t, 700780, test)
}

func TestAPathLeavesAFirewallWhoseApplianceIsDownIfItCan(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-fw:1 fw-e:1 w-m:2 m-e:2")
	w.cast("m", "firewall")
	w.demand("firewall")
	w.settle()
	cutOff := &pb.RuleChange{Set: []*pb.Flow{rule.PortTrait{Port: "wall", Trait: rule.CutOff}.Flow()}}
	w.write("fw", cutOff)
	w.runPurely(3)
	w.wantFilters("w m e", "m")
	w.write("m", cutOff)
	w.runPurely(3)
	if w.settle(); w.out() > 0 {
		t.Error("with no appliance left, the path is taken away")
	}
}

// The sixth release's agents take no exemptions.
func TestANewPathMeetsNoForbiddenBypassAtAnOlderAgent(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-e:1 w-m:1 m-e:1").failOver()
	w.settle()
	x, exposed := w.avoiding(w.Grant(&pb.PlanGrant{Name: "a"}), "m"), 0
	for range 64 {
		if w.step(); slices.Contains(w.reach(x).Switches, uint32(w.id("m"))) {
			exposed++
		}
	}
	known.Bug(t, "old-agent-takes-forbidden-bypass", "rounds in which a cut would send it through m", exposed, 1)
}
