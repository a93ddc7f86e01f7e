package forwarding_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// powerCycle also voids what the switch was sent, as a new boot does.
func (w *world) powerCycle(sw int) {
	w.wipe(sw)
	w.devices[sw].inbox = nil
	w.devices[sw].force(&pb.RuleChange{Set: []*pb.Flow{rule.BypassEnd(), rule.BypassStray()}})
	w.report(sw)
}

// The way through x has become the cheaper, but that is for a review to find.
func TestSwitchesThatBootAreTheOnlyOnesThatTheirPathsWaitFor(t *testing.T) {
	t.Parallel()
	for _, booted := range []string{"w", "a", "fw", "b", "e", "w b", "b c", "w a e"} {
		w := wired(t, "w-a:1 a-fw:1 fw-b:1 b-c:1 c-e:1 b-x:2 x-e:2").failOver()
		w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
		w.settle()
		w.raise(w.linkAt("c", "e"), 20)
		for sw := range strings.FieldsSeq(booted) {
			w.powerCycle(int(w.id(sw)))
		}
		changes := w.intercept()
		w.checkPure(changes)
		for sw := range strings.FieldsSeq(booted) {
			w.write(sw, cmp.Or(changes[w.id(sw)], new(pb.RuleChange)))
		}
		w.want("w a fw b c e", trace.Delivered)
	}
}

// The path has moved from m to x, and m has yet to take the sweep. With x emptied too, m's rule is the only one beside w.
func TestAPathIsNotRejoinedToAWayThatIsBeingSwept(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1 w-x:2 x-e:2").failOver()
	w.settle()
	w.raise(w.linkAt("w", "m"), 20)
	var sweep *pb.RuleChange
	for !slices.ContainsFunc(sweep.GetRemove(), func(f *pb.Flow) bool { return f.Cookie&rule.CookieMask == rule.Cookie }) {
		w.deliver()
		sweep = w.decide()[w.id("m")]
	}
	w.devices[w.id("m")].deaf = true
	w.powerCycle(int(w.id("x")))
	w.powerCycle(int(w.id("w")))
	w.outage(time.Second)
	w.write("m", sweep)
	w.want("w x e", trace.Delivered)
}

func TestABootDoesNotEndADropThatKeepsPacketsOffADrainedLink(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1").failOver()
	w.settle()
	w.Commit(w.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{w.drainOf("m", "e")}}))
	w.settle()
	w.powerCycle(int(w.id("w")))
	w.step()
	w.want("w", trace.Dropped)
}

func TestNoLateSweepBreaksARejoinedPath(t *testing.T) {
	t.Parallel()
	test := func(w *world, rng *rand.Rand) { must.Pass(w.t, w.sweepLate(rng)) }
	eachSeedWithTenants(t, 8, 4, test)
	for _, seed := range []uint64{91006, 91022, 91035, 700983} {
		withSeed(t, seed, test)
	}
	withTenants(t, 91006, test)
	withTenants(t, 700186, test)
}

// sweepLate has paths move, and neighbours lose their tables together, while switches hold back their sweeps.
func (w *world) sweepLate(rng *rand.Rand) error {
	w.failOver()
	lost := func(s plan.Service) bool { way, _ := w.send(s); return way.Fate != trace.Delivered }
	for round := range 1500 {
		link := rng.Uint32N(uint32(w.View.Plan().NumLinks()))
		switch l, draw := w.View.Plan().Link(link), rng.IntN(200); {
		case draw < 2:
			if w.powerCycle(int(l.A)); draw == 0 {
				w.powerCycle(int(l.B))
			}
		case draw < 10:
			w.raise(link, rng.Uint32N(12))
		}
		if changes := w.decide(); round%25 == 0 {
			w.checkPure(changes)
		}
		for sw, d := range w.devices {
			for ; len(d.inbox) > 0 && (len(d.inbox[0].Remove) == 0 || len(d.inbox) > 100 || len(d.unreported) > 0); d.inbox = d.inbox[1:] {
				if removals := d.inbox[0].Remove; len(removals) > 0 && len(d.inbox) > 98 {
					working := slices.DeleteFunc(slices.Clone(w.View.Plan().Services()), lost)
					if d.install(&pb.RuleChange{Remove: removals}); slices.ContainsFunc(working, lost) {
						return fmt.Errorf("in round %d, removing %v breaks a path", round, removals)
					}
				}
				d.install(d.inbox[0])
			}
			w.report(sw)
		}
		w.forbid(trace.Loop, trace.Bypass)
	}
	return nil
}

// Its rule would make the path work, and a drop that it took next would break that.
func TestAFirstSwitchThatIsSlowToTakeItsRuleIsSentNoDrop(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1").failOver()
	w.settle()
	w.powerCycle(int(w.id("w")))
	for range 2 * 64 {
		if set := w.intercept()[w.id("w")].GetSet(); len(set) != 1 || len(set[0].Actions) == 0 {
			t.Fatalf("it is sent %v", set)
		}
	}
}

// While the path ends at m, no service seems to need the bypass from a to e.
func TestAPathIsNotRejoinedToABypassThatIsBeingSwept(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-a:1 a-e:1 a-x:2 x-e:2").failOver()
	w.settle()
	w.cut(w.linkAt("a", "e"))
	w.powerCycle(int(w.id("m")))
	w.Pass(time.Minute)
	w.write("m", w.nextChangeFor("m"))
	w.want("w m a x e", trace.Delivered)
}

// The rules at m and x do the same, and so have one label. That is no sign that the link has been moved.
func TestASpareTwinOfALostRuleBringsNoDrop(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1 w-x:2 x-e:2").failOver()
	w.settle()
	w.Commit(w.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{w.drainOf("m", "e")}}))
	w.run(3)
	w.want("w x e", trace.Delivered)
	w.powerCycle(int(w.id("x")))
	w.Commit(w.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{w.drainOf("x", "e")}}))
	w.step()
	if way := w.fromWest().Switches(); len(way) != 2 {
		t.Errorf("the packet's way is %v", way)
	}
}

func (w *world) drainOf(sw, port string) *pb.PlanDrain {
	return &pb.PlanDrain{Target: &pb.PlanPort{Switch: uint32(w.id(sw)), Port: port}, Until: w.View.Time() + 1e9, Reason: "work"}
}
