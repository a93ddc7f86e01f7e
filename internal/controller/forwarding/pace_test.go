package forwarding_test

import (
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func (w *world) add(services int, from, to string) {
	edit, first := new(pb.PlanEdit), len(w.View.Plan().Services())
	for i := first; i < first+services; i++ {
		block := netip.PrefixFrom(netip.AddrFrom4([4]byte{11, byte(i >> 8), byte(i), 0}), 24)
		edit.Services = append(edit.Services, w.service(fmt.Sprint("v", i), block, from, to))
	}
	w.Commit(w.Change(edit))
}

func TestLayingManyServicesDelaysNoRepair(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1 w-x:2 x-e:2")
	w.settle()
	w.add(20_000, "w", "e")
	w.run(2)
	w.cut(w.linkAt("m", "e"))
	w.run(2)
	if way := w.fromWest(); way.Fate != trace.Delivered || !slices.Contains(way.Switches(), "x") {
		t.Fatalf("the old service's packet is %s after %v", way.Fate, way.Switches())
	}
	if down := w.deriver.Summary().Down; down < 10_000 {
		t.Fatalf("only %d were still to be laid", down)
	}
	if w.run(75); w.deriver.Summary().Down > 0 {
		t.Errorf("after 3 s: %+v", w.deriver.Summary())
	}
}

// storm lasts for 2 s.
func (w *world) storm() {
	var downs []*pb.Observation
	far := w.S[w.id("far")]
	for port := range 600 {
		downs = append(downs, far.Down(fmt.Sprint(port)))
	}
	w.Commit(far.Reports(downs)...)
}

// Reviews in turn would take 40 s.
func TestALongStormLeavesNoServiceOnABypass(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-e:1 w-x:2 x-e:2 e-far:1").failOver()
	w.add(200, "w", "e")
	w.add(4000, "e", "far")
	w.settle()
	w.cut(w.linkAt("w", "e"))
	for range 14 {
		w.storm()
		w.checkPure(w.decide())
		w.run(24)
	}
	w.deriver.Statuses(w.View, func(s *forwarding.Status) {
		if s.Why == forwarding.OnBypass {
			t.Fatalf("%s is still on it", s.Service.Name)
		}
	})
}

func TestAStormMovesNoMorePathsWhenThereAreMore(t *testing.T) {
	t.Parallel()
	moves := func(services int) (changed int) {
		w := wired(t, "w-m:1 m-e:1 w-x:2 x-e:2 e-far:1")
		w.add(services, "w", "e")
		w.settle()
		for round := range 64 {
			if round%20 == 0 {
				w.storm()
				w.raise(w.linkAt("w", "m"), 20)
			}
			changed += w.servicesChanged()
		}
		w.settle()
		w.checkSettled()
		return changed
	}
	if few, many := moves(1000), moves(2000); few == 0 || many > few*6/5 {
		t.Errorf("%d moves, and %d with twice the services", few, many)
	}
}

// Allocations stand for work, since a service cannot be read again without some.
func TestAChangeOfThePlanCostsTheSameWithMoreServices(t *testing.T) {
	cost := func(services int) uint64 {
		w := wired(t, "w-m:1 m-e:1")
		w.add(services, "w", "e")
		w.settle()
		w.add(1, "e", "w")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		w.deriver.Statuses(w.View, nil)
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if few, many := cost(10), cost(10_000); many > few+8*10_000 {
		t.Errorf("%d bytes with 10 services, and %d with 10,000", few, many)
	}
}

// Controllers that are behind decide only the rounds whose ticks a power of two divides.
func TestSlowRoundsStillDoAllTheWork(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1 w-x:2 x-e:2")
	w.add(200, "w", "e")
	for _, cost := range []uint32{0, 20} {
		w.raise(w.linkAt("w", "m"), cost)
		for range 16 * 64 {
			if (w.View.Time()/forwarding.Tick.Microseconds()+1)%8 == 0 {
				w.round.View = w.View
				w.step()
			} else {
				w.Pass(forwarding.Tick)
			}
		}
		w.checkSettled()
	}
}

// Only a controller that has been running knows that the services to cut have no route.
func TestServicesWithNoRouteChangeNoOthersTurn(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1 w-x:2 x-e:2 w-cut:1")
	w.add(7, "w", "cut")
	w.add(7, "w", "e")
	w.settle()
	w.cut(w.linkAt("w", "cut"))
	w.cut(w.linkAt("m", "e"))
	for range 20 {
		w.checkPure(w.decide())
	}
}
