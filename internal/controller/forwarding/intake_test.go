package forwarding_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func putMany(a *viewtest.Application, count int, to string) {
	var puts []*pb.Operation
	for i := range count {
		puts = append(puts, viewtest.Put(fmt.Sprint(i), fmt.Sprintf("12.%d.%d.0/24", i/256, i%256), "w", to))
	}
	for some := range slices.Chunk(puts, 200) {
		a.Write(some...)
	}
}

// runShortOfCores plays rounds, of which those that lay reach no switch.
func (w *world) runShortOfCores(rounds int) (most int) {
	for range rounds {
		if w.checkPure(w.decide()); w.round.Lays() {
			for i := range w.devices {
				w.devices[i].inbox = nil
			}
		}
		most = max(most, w.deliver())
	}
	return most
}

func TestWithoutTheLayingRoundsApplicationsGetOnlyATrickle(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1 w-x:2 x-e:2")
	a := w.Grant(&pb.PlanGrant{Name: "a"})
	w.settle()
	putMany(a, 1000, "e")
	if most, down := w.runShortOfCores(20), w.deriver.Summary().Down; most > 100 || down > 950 || !w.deriver.Backlogged() {
		t.Fatalf("a round changed %d rules, and %d services are still down", most, down)
	}
	w.cut(w.linkAt("m", "e"))
	if w.runShortOfCores(4); w.fromWest().Fate != trace.Delivered {
		t.Error("the repair waited for them")
	}
	if w.run(25); w.deriver.Summary().Down > 0 || w.deriver.Backlogged() {
		t.Errorf("after a second with cores to spare: %+v", w.deriver.Summary())
	}
}

func TestManyHeirsWithNoRouteAllLoseTheirOldPaths(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1 w-cut:1")
	a := w.Grant(&pb.PlanGrant{Name: "a"})
	putMany(a, 200, "e")
	w.cut(w.linkAt("w", "cut"))
	w.settle()
	putMany(a, 200, "cut")
	w.runShortOfCores(100)
	for s := range w.View.Services() {
		if way, _ := w.send(s); s.Owner != 0 && way.Fate == trace.Delivered {
			t.Fatalf("%s still goes to its old end", s.Name)
		}
	}
}

func TestOneApplicationsBacklogDoesNotHoldUpAnothersService(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1")
	thief, honest := w.Grant(&pb.PlanGrant{Name: "a"}), w.Grant(&pb.PlanGrant{Name: "b"})
	putMany(thief, 2000, "e")
	honest.Write(viewtest.Put("x", "13.0.0.0/8", "w", "e"))
	w.runShortOfCores(25)
	w.wantWay(honest, "x", "w m e")
}

func TestRemovalsGiveWayToReports(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1")
	a := w.Grant(&pb.PlanGrant{Name: "a"})
	putMany(a, 250, "e")
	w.settle()
	var removals []*pb.Operation
	for i := range 250 {
		removals = append(removals, viewtest.Remove(fmt.Sprint(i)))
	}
	a.Write(removals...)
	known.Bug(t, "removals-outrank-reports", "rules that one round changes, past 100", w.runShortOfCores(2)-100, 650)
}

func TestNewServicesCarryWithinASecondWhileCommitsAreSlow(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1")
	putMany(w.Grant(&pb.PlanGrant{Name: "a"}), 250, "e")
	w.runShortOfCores(25)
	known.Bug(t, "laying-lags-writes", "services of 250 that are down after a second", w.deriver.Summary().Down, 160)
}
