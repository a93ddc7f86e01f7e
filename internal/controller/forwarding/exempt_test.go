package forwarding_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The constraints never change. Each switch takes its changes in order, but late or never, and reports late.
func TestNoLateSwitchOpensAForbiddenBypass(t *testing.T) {
	t.Parallel()
	eachSeed(t, 12, func(w *world, rng *rand.Rand) {
		w.exempting()
		p, a, ends := w.View.Plan(), w.Grant(&pb.PlanGrant{Name: "a"}), rng.Perm(len(w.S))
		var services [6]plan.Service
		for n := range services {
			name := func(i int) string { return fmt.Sprint("s", ends[(n+i)%len(ends)]) }
			a.Write(putWith(fmt.Sprint(n), fmt.Sprintf("11.%d.0.0/16", n), name(0), name(1), &pb.ServiceConstraints{AvoidSwitches: []string{name(2 + rng.IntN(len(ends)-2))}}))
			services[n], _ = w.View.Service(a.ID, fmt.Sprint(n))
		}
		for round := range 600 {
			switch sw, link, draw := rng.IntN(len(w.S)), rng.Uint32N(uint32(p.NumLinks())), rng.IntN(100); {
			case draw < 8:
				w.cut(link)
			case draw < 40:
				w.raise(link, rng.Uint32N(4))
			case draw < 41:
				w.wipe(sw)
				w.devices[sw].force(&pb.RuleChange{Set: []*pb.Flow{rule.BypassEnd(), rule.BypassStray(), rule.UnknownRing()}})
			}
			if changes := w.decide(); round%8 == 0 {
				w.checkPure(changes)
			}
			for sw, d := range w.devices {
				for ; len(d.inbox) > 0 && rng.IntN(3) > 0; d.inbox = d.inbox[1:] {
					if rng.IntN(4) > 0 {
						d.install(d.inbox[0])
					}
					for _, s := range services {
						if limits := p.Limits(s.Constraints); !limits.Allow(p, w.reach(s)) {
							w.t.Fatalf("in round %d, %s can cross %v against %v", round, s.Name, w.reach(s).Switches, limits.Switches)
						}
					}
				}
				if rng.IntN(3) == 0 {
					w.report(sw)
				}
			}
		}
	})
}

// The bypass through b is lawful, so the exemption goes. Before that is reported b is cut off, which leaves only the way through m.
func TestABypassBringsBackAnExemptionThatIsOnItsWayOut(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-e:1 w-b:1 b-e:1 w-m:5 m-e:5").exempting()
	w.settle()
	x, first := w.avoiding(w.Grant(&pb.PlanGrant{Name: "a"}), "m"), w.devices[w.id("w")]
	for range 64 {
		w.decide()
		for _, change := range first.inbox {
			first.install(change)
		}
		if first.inbox = nil; slices.Contains(w.reach(x).Switches, uint32(w.id("b"))) {
			break
		}
		w.deliver()
	}
	unreported := first.unreported
	if first.unreported = nil; len(unreported) == 0 {
		t.Fatal("the exemption never goes")
	}
	w.cut(w.linkAt("b", "e"))
	for range 64 {
		w.decide()
		for _, change := range first.inbox {
			first.install(change)
		}
		first.inbox, first.unreported = nil, nil
		if w.deliver(); slices.Contains(w.reach(x).Switches, uint32(w.id("m"))) {
			t.Fatal("a cut would send it through m")
		}
	}
	if !slices.Contains(w.reach(w.View.Plan().Services()[0]).Switches, uint32(w.id("m"))) {
		t.Error("the other service gets no bypass through m")
	}
}

// The new last switch takes no rules, so the old path stays.
func TestAPathThatAwaitsAConstrainedHeirTakesNoForbiddenBypass(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-e:1 w-b:1 b-e:1 w-m:5 m-e:5 w-x:1").exempting()
	a := w.Grant(&pb.PlanGrant{Name: "a"})
	old := w.avoiding(a, "m")
	w.settle()
	w.devices[w.id("x")].full = true
	a.Write(putWith("x", "11.0.0.0/8", "w", "x", &pb.ServiceConstraints{AvoidSwitches: []string{"m"}}))
	w.cut(w.linkAt("b", "e"))
	for range 64 {
		if w.runPurely(1); slices.Contains(w.reach(old).Switches, uint32(w.id("m"))) {
			t.Fatal("a cut would send it through m")
		}
	}
	if !w.arrives(old) {
		t.Error("the old path has gone")
	}
}
