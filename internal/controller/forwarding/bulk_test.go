package forwarding_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// If each were laid whole, a switch would be sent 23 changes.
func TestManyNewServicesTakeFewChangesOfEachSwitch(t *testing.T) {
	t.Parallel()
	made, err := gen.Generate("national", 1, gen.Overrides{Switches: new(1500), Services: new(24_000), Seconds: new(1)})
	if err != nil {
		t.Fatal(err)
	}
	w, changes := newWorld(t, made.Network), 0
	for round := 0; round == 0 || w.deriver.Summary().Down > 0; round++ {
		decided := w.decide()
		if round == 15 {
			w.checkPure(decided)
		}
		changes += len(decided)
		if w.deliverInOneBlock(); round == 200 {
			t.Fatalf("they are never all laid: %+v", w.deriver.Summary())
		}
	}
	if changes > 15*len(w.devices) {
		t.Errorf("%d switches took %d changes", len(w.devices), changes)
	}
}

func TestAStormSweepsOnlyOnceManyRulesAreSpare(t *testing.T) {
	t.Parallel()
	for others, swept := range map[int]bool{0: true, 400: false} {
		w := wired(t, "w-m:1 m-e:1 w-x:2 x-e:2 e-far:1")
		w.add(1000, "w", "e")
		w.add(others+1, "e", "far")
		w.settle()
		w.cut(w.linkAt("m", "e"))
		for range 5 {
			w.storm()
			w.run(25)
		}
		// A path has 3 rules, so a quarter of those in use is 750.
		if left := len(w.devices[w.id("m")].flows); left <= 751 != swept {
			t.Errorf("beside %d other services, %d spare rules are left", others, left)
		}
		w.settle()
		w.checkSettled()
	}
}

// The repair's rules cannot be swept while a link of the path is down.
func TestAnOvertakenRepairLeavesNoServiceOnABypass(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1 w-x:2 x-e:2 x-m:2").failOver()
	w.settle()
	for _, sw := range []string{"w", "x", "e"} {
		w.cut(w.linkAt(sw, "m"))
	}
	w.step()
	w.raise(w.linkAt("w", "m"), 0)
	w.raise(w.linkAt("x", "m"), 0)
	w.outlastFlaps()
	w.wantStatus(forwarding.Carrying, forwarding.OnBypass)
	w.settle()
	w.checkSettled()
}

// A switch gets its lost rule back while the view shows another link down for a moment. A drop at the first switch would then break the path.
func TestAPathThatLacksARuleAndARouteIsLeftAlone(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1")
	w.settle()
	w.wipe(int(w.id("m")))
	w.report(int(w.id("m")))
	w.cut(w.linkAt("m", "e"))
	if changes := w.decide(); len(changes) > 0 {
		t.Errorf("the round decides %v", changes)
	}
	w.raise(w.linkAt("m", "e"), 0)
	w.settle()
	w.checkSettled()
}

// tempest is a storm of the order that the plan provides for. It lasts for 2 s.
func (w *world) tempest() {
	for _, sw := range w.S {
		var downs []*pb.Observation
		for port := range 1 + 6000/len(w.S) {
			downs = append(downs, sw.Down(fmt.Sprint(port)))
		}
		w.Commit(sw.Reports(downs)...)
	}
}

func TestSlowControllersReviewAllInOnePeriodAfterAStorm(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1 w-x:2 x-e:2 e-a:1 a-b:1 b-c:1 c-d:1")
	w.add(200, "w", "e")
	w.settle()
	w.tempest()
	w.Pass(4 * time.Second)
	w.raise(w.linkAt("w", "m"), 20)
	for range 80 {
		if (w.View.Time()/forwarding.Tick.Microseconds()+1)%4 == 0 {
			w.round.View = w.View
			w.step()
		} else {
			w.Pass(forwarding.Tick)
		}
	}
	if moved := len(w.devices[w.id("x")].flows); moved != 201 {
		t.Errorf("%d of 201 services have moved", moved)
	}
}

func TestFewPathsAreLaidWhileANetworkFirstBoots(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1 e-a:1 a-b:1 b-c:1 c-d:1")
	w.add(10_100, "w", "e")
	w.tempest()
	if w.run(8); len(w.devices[w.id("w")].flows) < 10_000 || len(w.devices[w.id("e")].flows) > 500 {
		t.Errorf("%d services have their drops, and %d their last rules", len(w.devices[w.id("w")].flows), len(w.devices[w.id("e")].flows))
	}
}

// The old path's bypasses are then laid as in a storm. A deriver that has just started must know of the new services by then.
func TestManyNewServicesSlowBypassesAtEveryController(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1 w-x:2 x-e:2")
	w.settle()
	w.add(10_100, "w", "e")
	w.intercept()
	w.failOver()
	w.checkPure(w.decide())
}
