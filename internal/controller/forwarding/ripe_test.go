package forwarding_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// It takes several rounds to lay all the new paths. Those of the first must not wait for the rest.
func TestAPathThatIsLaidIsTurnedIntoInTheNextRound(t *testing.T) {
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

// The controllers are so busy that this is their first round for a second.
func TestARareRoundRepairsForThoseThatWereSkipped(t *testing.T) {
	const services = 2000
	w := wired(t, "w-m:1 m-e:1 w-x:2 x-e:2 e-far:1")
	w.add(services, "w", "e")
	w.settle()
	w.cut(w.linkAt("m", "e"))
	w.Pass(time.Second)
	known.Bug(t, "repairs-lag-in-disaster", "services that wait for a later round", services-w.servicesChanged(), 700)
}
