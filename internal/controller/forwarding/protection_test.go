package forwarding_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// failOver has every switch's driver say that it takes bypasses.
func (w *world) failOver() *world {
	for sw, d := range w.devices {
		d.install(&pb.RuleChange{Set: []*pb.Flow{rule.BypassEnd(), rule.BypassStray()}})
		w.report(sw)
	}
	return w
}

// servicesChanged takes a step, and counts the services whose rules it changes.
func (w *world) servicesChanged() int {
	changed := map[uint64]bool{}
	for _, change := range w.decide() {
		for _, f := range slices.Concat(change.Set, change.Remove) {
			if f.Cookie&rule.CookieMask == rule.Cookie {
				changed[f.Cookie] = true
			}
		}
	}
	w.deliver()
	return len(changed)
}

func (w *world) wantStatus(state forwarding.State, why forwarding.Reason) {
	w.t.Helper()
	got := forwarding.Status{State: forwarding.Protected}
	if w.deriver.Statuses(w.View, func(s *forwarding.Status) { got = *s }); got.State != state || got.Why != why {
		w.t.Fatalf("the status is %+v; want %d, as %v", got, state, why)
	}
}

func TestACutWithNoQuorumLosesNoTraffic(t *testing.T) {
	t.Parallel()
	for _, link := range [][2]string{{"w", "a"}, {"a", "b"}, {"b", "e"}} {
		w := wired(t, "w-a:1 a-b:1 b-e:1 w-c:3 c-e:3").failOver()
		w.wantStatus(forwarding.Down, forwarding.NotLaid)
		w.settle()
		w.want("w a b e", trace.Delivered)
		w.wantStatus(forwarding.Protected, forwarding.None)
		if w.cut(w.linkAt(link[0], link[1])); w.out() > 0 {
			t.Errorf("a cut of %v stops the service", link)
		}
		w.wantStatus(forwarding.Carrying, forwarding.OnBypass)
		w.settle()
		w.checkSettled()
	}
}

// Those whose review falls in these rounds do move.
func TestABypassIsMendedInPlaceOfItsServices(t *testing.T) {
	t.Parallel()
	const services = 630
	w := wired(t, "w-e:1 w-a:2 a-e:2 w-b:3 b-c:3 c-e:3").failOver()
	w.add(services-1, "w", "e")
	w.settle()
	w.cut(w.linkAt("w", "e"))
	w.cut(w.linkAt("a", "e"))
	w.wantStatus(forwarding.Down, forwarding.LinkDown)
	if changed := w.servicesChanged() + w.servicesChanged(); changed > services/10 || w.out() > 0 {
		t.Errorf("%d services' rules have changed, and %d are out", changed, w.out())
	}
	w.settle()
	w.checkSettled()
}

func TestADeadSwitchIsRoutedRoundAtOnce(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1 w-x:2 x-e:2 x-m:2").failOver()
	w.add(1000, "w", "e")
	w.settle()
	w.devices[w.id("m")].deaf = true
	for _, sw := range []string{"w", "x", "e"} {
		w.Commit(w.S[w.id(sw)].Report(w.S[w.id(sw)].Down("m")))
	}
	if w.run(2); w.out() > 0 {
		t.Errorf("%d services are out", w.out())
	}
}

func TestServicesLeaveABypassThatIsNeverMended(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1 m-a:1 a-e:1 m-b:5 b-c:5 c-e:5 w-x:3 x-y:3 y-z:1 z-e:1").failOver()
	w.settle()
	w.devices[w.id("m")].deaf = true
	w.cut(w.linkAt("m", "e"))
	w.cut(w.linkAt("a", "e"))
	if w.run(35); w.out() > 0 {
		t.Error("the service still waits for the bypass")
	}
}

// Some rounds are skipped, and a reader sends the deriver back to older versions.
func TestRoundsWithBypassesDependOnTheVersionAlone(t *testing.T) {
	t.Parallel()
	eachSeed(t, 20, func(w *world, rng *rand.Rand) {
		old := w.failOver().View
		for range 600 {
			switch link := rng.Uint32N(uint32(w.View.Plan().NumLinks())); rng.IntN(40) {
			case 0:
				w.cut(link)
			case 1, 2, 3:
				w.raise(link, rng.Uint32N(8))
			case 4:
				w.deriver.Statuses(old, nil)
				old = w.View
			case 5:
				w.Pass(forwarding.Tick * 30)
			case 6:
				w.recast(rng)
			}
			if rng.IntN(4) > 0 {
				w.checkPure(w.decide())
				w.deliver()
			}
		}
		w.outlastFlaps()
		w.settle()
		w.checkSettled()
	})
}

// The neighbours report the paused agent's links as down, but all gates stay, and the bridges fail over by themselves.
func TestALinkBesideAPausedAgentStillCountsAsProtected(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1 w-x:3 x-e:3").failOver()
	for _, link := range [][2]string{{"w", "m"}, {"m", "w"}, {"m", "e"}, {"e", "m"}} {
		w.write(link[0], &pb.RuleChange{Set: []*pb.Flow{rule.TokenGate(link[1])}})
	}
	w.settle()
	for _, sw := range []string{"w", "e"} {
		w.Commit(w.S[w.id(sw)].Report(w.S[w.id(sw)].Down("m")))
	}
	w.wantStatus(forwarding.Protected, forwarding.None)
}

// An archive loads the plan again for each version that it rebuilds.
func TestAStatusDoesNotDependOnTheVersionAskedBefore(t *testing.T) {
	t.Parallel()
	later, earlier := wired(t, "w-e:1 w-m:1 m-e:1").failOver(), wired(t, "w-e:1 w-m:1 m-e:1").failOver()
	if later.View.Plan().Hash() != earlier.View.Plan().Hash() {
		t.Fatal("the plans differ")
	}
	later.settle()
	earlier.run(3)
	if got, want := later.deriver.Statuses(earlier.View, nil), earlier.deriver.Statuses(earlier.View, nil); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
