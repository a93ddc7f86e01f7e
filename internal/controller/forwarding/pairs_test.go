package forwarding_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// bothCross reports whether the packets of a pair both arrive through a switch.
func (w *world) bothCross(a *viewtest.Application, sw string) bool {
	return !slices.ContainsFunc([]string{"0", "1"}, func(name string) bool {
		s, _ := w.View.Service(a.ID, name)
		way, _ := w.send(s)
		return way.Fate != trace.Delivered || !slices.Contains(way.Switches(), sw)
	})
}

// The first's link is down in the view, but carries packets. Then the second needs a switch of that path.
func TestOneOfAPairTakesItsPartnersSwitchOnlyOnceThatPathIsStopped(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-a:1 a-e:1 w-b:2 b-e:2 a-c:3 c-e:3")
	a, puts := w.Grant(&pb.PlanGrant{Name: "a"}), pairs(1)
	puts[0].Put.Constraints.AvoidSwitches = []string{"b", "c"}
	a.Write(puts...)
	w.settle()
	w.cut(w.linkAt("a", "e"))
	w.cut(w.linkAt("b", "e"))
	for round := range 6 {
		if w.runPurely(1); w.bothCross(a, "a") {
			t.Fatalf("both cross a in round %d", round)
		}
	}
	w.wantWay(a, "1", "w a c e")
}

const throughM = "w-m:1 v-m:1 m-e:1 m-x:1"

// roundsOnOneWay counts those in which both arrive, though any two ways of theirs share a risk. The second has been turned, and the first gets ready before that is reported.
func roundsOnOneWay(t *testing.T, w *world, firstWay string) (shared int) {
	firstFrom := firstWay[:1]
	a, puts := w.Grant(&pb.PlanGrant{Name: "a"}), pairs(1)
	w.settle()
	puts[0].Put.From.Switch, puts[0].Put.To.Switch, w.devices[w.id("x")].full = firstFrom, "x", true
	a.Write(puts...)
	second, _ := w.View.Service(a.ID, "1")
	first, _ := w.View.Service(a.ID, "0")
	west := w.devices[w.id("w")]
	w.runPurely(3)
	var untold []*pb.Observation
	for range 40 {
		w.checkPure(w.decide())
		for _, change := range west.inbox {
			if west.takes(change) {
				west.install(change)
			}
		}
		west.inbox, west.unreported, untold = nil, nil, append(untold, west.unreported...)
		if w.deliver(); w.arrives(second) {
			w.devices[w.id("x")].full, west.deaf = false, firstFrom != "w"
		}
		if w.arrives(first) && w.arrives(second) {
			shared++
		}
	}
	if w.devices[w.id("x")].full {
		t.Fatal("the second was never turned")
	}
	west.unreported = untold
	if w.runPurely(3); w.arrives(first) && w.arrives(second) {
		t.Fatal("both arrive, though the view shows it")
	}
	w.wantWay(a, "0", firstWay)
	return shared
}

func TestTheTurnOfOneOfAPairUndoesItsPartnersUnreportedOne(t *testing.T) {
	t.Parallel()
	if shared := roundsOnOneWay(t, wired(t, throughM), "w m x"); shared > 0 {
		t.Errorf("both cross m for %d rounds", shared)
	}
}

func TestAPairStaysApartWhileASwitchThatHasTurnedIsSilent(t *testing.T) {
	t.Parallel()
	if shared := roundsOnOneWay(t, wired(t, throughM), "v m x"); shared > 0 {
		t.Errorf("both cross m for %d rounds", shared)
	}
}

// Links fail and return. Each switch takes its changes in order, but late or never, and reports late.
func TestLateSwitchesPutNoPairOnOneRisk(t *testing.T) {
	t.Parallel()
	test := func(w *world, rng *rand.Rand) {
		w.exempting()
		p, a, puts, ends := w.View.Plan(), w.Grant(&pb.PlanGrant{Name: "a"}), pairs(3), rng.Perm(len(w.S))
		for i, put := range puts {
			puts[i] = putWith(put.Put.Name, fmt.Sprintf("11.%d.0.0/16", i), fmt.Sprint("s", ends[i/2]), fmt.Sprint("s", ends[i/2+1+i/5]), put.Put.Constraints)
		}
		a.Write(puts...)
		for round := range 400 {
			if link, draw := rng.Uint32N(uint32(p.NumLinks())), rng.IntN(40); draw < 2 {
				w.cut(link)
			} else if draw < 8 {
				w.raise(link, rng.Uint32N(4))
			}
			w.checkPure(w.decide())
			for sw, d := range w.devices {
				for ; len(d.inbox) > 0 && rng.IntN(3) > 0; d.inbox = d.inbox[1:] {
					if rng.IntN(4) > 0 {
						d.install(d.inbox[0])
					}
				}
				if rng.IntN(3) == 0 {
					w.report(sw)
				}
			}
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
	eachSeed(t, 2, test)
	withSeed(t, 34, test)
}

// The only ways of the two have no switch in common, but lie in one duct.
func TestAPairStaysOutOfOneDuctWhileASwitchThatHasTurnedIsSilent(t *testing.T) {
	t.Parallel()
	net := wiring(t, "w-e:1 v-x:1")
	net.Links[0].Ducts, net.Links[1].Ducts = "a", "a"
	known.Bug(t, "unreported-turn-joins-pair", "rounds in which both use one duct", roundsOnOneWay(t, newWorld(t, net), "v x"), 30)
}

func (w *world) showTrait(sw, port string, trait rule.Trait) {
	w.write(sw, &pb.RuleChange{Set: []*pb.Flow{rule.PortTrait{Port: port, Trait: trait}.Flow()}})
}

func TestOneOfAPairWhosePortIsDarkGivesUpTheOnlyWay(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1")
	a, puts := w.Grant(&pb.PlanGrant{Name: "a"}), pairs(1)
	for i, put := range puts {
		put.Put.To.Port, put.Put.ToMac = fmt.Sprint("host", i), "06:00:00:00:00:02"
	}
	a.Write(puts...)
	w.settle()
	for holder := range 2 {
		w.wantWay(a, fmt.Sprint(holder), "w m e")
		dark := []*pb.Flow{rule.PortTrait{Port: fmt.Sprint("host", holder), Trait: rule.Dark}.Flow()}
		w.write("e", &pb.RuleChange{Set: dark})
		w.runPurely(4)
		w.wantWay(a, fmt.Sprint(1-holder), "w m e")
		w.settle()
		w.write("e", &pb.RuleChange{Remove: dark})
		w.settle()
	}
}

func TestOneOfAPairLeavesADeadApplianceForWhatItsPartnerDoesNotUse(t *testing.T) {
	t.Parallel()
	for idle := range 2 {
		w := wired(t, "w-fw:1 fw-e:1 w-m:2 m-e:2 fw-x:1 m-x:2")
		w.cast("m", "firewall")
		w.demand("firewall")
		a, puts := w.Grant(&pb.PlanGrant{Name: "a"}), pairs(1)
		puts[idle].Put.To.Switch, w.devices[w.id("x")].full = "x", true
		a.Write(puts...)
		w.runPurely(40)
		s, _ := w.View.Service(a.ID, fmt.Sprint(1-idle))
		way, _ := w.send(s)
		dead := way.Switches()[1]
		w.showTrait(dead, "wall", rule.CutOff)
		w.runPurely(4)
		w.wantWay(a, s.Name, map[string]string{"fw": "w m e", "m": "w fw e"}[dead])
	}
}
