package forwarding_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// It takes several rounds to lay all the new paths. Those of the first must not wait for the rest.
func TestAPathThatIsLaidIsTurnedIntoInTheNextRound(t *testing.T) {
	t.Parallel()
	const services = 6000
	w := wired(t, "w-m:1 m-fw:1 fw-n:1 n-e:1 m-x:2 x-n:2")
	w.cast("x", "firewall")
	w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
	w.add(services, "w", "e")
	w.settle()
	w.cut(w.linkAt("m", "fw"))
	w.cut(w.linkAt("n", "fw"))
	laid := len(w.decide()[w.id("x")].GetSet()) / 2
	if laid == 0 || laid > services/2 {
		t.Fatalf("the first round lays %d paths", laid)
	}
	w.deliver()
	w.checkPure(w.decide())
	w.deliver()
	w.checkPure(w.decide())
	if back := services + 1 - w.deriver.Summary().Down; back < laid {
		t.Errorf("%d of the first round's %d paths carry packets after the second", back, laid)
	}
}

func TestOvertakenRepairsAreNotAllMovedAtOnceInAStorm(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1 w-x:2 x-e:2 e-far:1")
	w.add(600, "w", "e")
	w.settle()
	w.storm()
	w.cut(w.linkAt("m", "e"))
	w.step()
	w.raise(w.linkAt("m", "e"), 20)
	if moved := w.servicesChanged(); moved == 0 || moved > 200 {
		t.Errorf("a round moves %d", moved)
	}
	w.checkPure(w.decide())
	w.settle()
	w.checkSettled()
}

func TestAPathThatLosesItsFirewallKeepsItsRulesElsewhere(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-a:1 a-m:1 m-fw:1 fw-n:1 n-b:1 b-e:1 m-x:3 x-n:3")
	w.cast("x", "firewall")
	w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
	w.settle()
	w.cut(w.linkAt("m", "fw"))
	w.cut(w.linkAt("n", "fw"))
	changes, again := w.decide(), 0
	for _, sw := range []string{"a", "b", "e"} {
		again += len(changes[w.id(sw)].GetSet())
	}
	w.deliver()
	w.step()
	w.want("w a m x n b e", trace.Delivered)
	known.Bug(t, "lost-firewall-slow", "rules laid again on switches that are far from the firewall", again, 3)
}

// skipToRare lets the rounds pass that congested controllers skip.
func (w *world) skipToRare() {
	for (w.View.Time()/forwarding.Tick.Microseconds()+1)%8 != 0 {
		w.Pass(forwarding.Tick)
	}
	w.round.View = w.View
}

func TestARareRoundRepairsForThoseThatWereSkipped(t *testing.T) {
	t.Parallel()
	const services = 8000
	w := wired(t, "w-m:1 m-e:1 w-x:2 x-e:2 e-far:1")
	w.add(services, "w", "e")
	w.settle()
	w.cut(w.linkAt("m", "e"))
	w.skipToRare()
	changed := w.servicesChanged()
	if changed < services/2 {
		t.Errorf("it repairs %d", changed)
	}
	known.Bug(t, "repairs-lag-in-disaster", "services that wait for a later round", services-changed, 3904)
}

// Each first switch has paths through both of the cuts. They are too many for one round.
func TestARoundRepairsThePathsOfOneBreakTogether(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-e:1 w-x:1 x-e:1 w-f:1 w-y:1 y-f:1")
	w.add(6000, "w", "e")
	w.add(6000, "w", "f")
	w.settle()
	w.cut(w.linkAt("w", "e"))
	w.cut(w.linkAt("w", "f"))
	if changes := w.decide(); len(changes) != 1 {
		t.Errorf("%d switches have to report", len(changes))
	}
}
