package paths_test

import (
	"fmt"
	"maps"
	"net/netip"
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// An agent reports what it has set before what it has removed, so the view can have both of a service's claims while the switch has only the new one.
func TestAnUndoneChangeOfPrefixLeavesNoPacketToAWiderService(t *testing.T) {
	for first, second := range map[string]string{"10.2.0.0/24": "10.2.0.0/25", "10.2.0.0/25": "10.2.0.0/24"} {
		t.Run(first, func(t *testing.T) {
			w := laid(t, "a-z a-b", "")
			put := func(prefix string) {
				w.edit(&pb.PlanEdit{Services: []*pb.PlanService{w.service("red", prefix, "a", "b", nil)}})
			}
			put(first)
			w.settle()
			a, red := w.device("a"), w.View.Plan().Services()[1]
			both := maps.Clone(a.decided)
			put(second)
			w.tick()
			swapped := a.decided
			maps.Copy(both, swapped)
			a.decided = both
			w.report(paths.Tick, 1)
			a.decided, a.mute = swapped, true

			put(first)
			for range 3 {
				if w.tick(); w.way(red) == "a z" {
					t.Fatal("pay takes the packets of red")
				}
			}
			a.mute = false
			if w.settle(); w.way(red) != "a b" {
				t.Errorf("red's packets take %q", w.way(red))
			}
		})
	}
}

// The switch has removed more claims than fit in a decision, and the view still shows them when they are put back.
func TestManyPrefixesThatArePutBackLeaveNoPacketToAWiderService(t *testing.T) {
	const many = 600
	for name, change := range map[string]func(*world) *pb.PlanService{
		"the one around them goes":   func(*world) *pb.PlanService { return &pb.PlanService{Name: "around"} },
		"a new one lies around them": func(w *world) *pb.PlanService { return w.service("new", "10.16.0.0/13", "a", "z", nil) },
	} {
		t.Run(name, func(t *testing.T) {
			w := laid(t, "a-z a-b", "")
			var puts, removals []*pb.PlanService
			for i := range many {
				puts = append(puts, w.service(fmt.Sprint("red", i), fmt.Sprintf("10.16.%d.%d/28", i/8, i%8*32), "a", "b", nil))
				removals = append(removals, &pb.PlanService{Name: puts[i].Name})
			}
			w.edit(&pb.PlanEdit{Services: append(puts, w.service("around", "10.16.0.0/12", "a", "b", nil))})
			w.settle()
			a := w.device("a")
			a.mute = true
			w.edit(&pb.PlanEdit{Services: removals})
			w.tick()
			w.edit(&pb.PlanEdit{Services: append(puts, change(w))})
			for tick := range 12 {
				a.mute = tick < 3
				w.tick()
				for _, s := range w.View.Plan().Services() {
					if s.To == w.id("b") && s.Name != "around" && w.way(s) == "a z" {
						t.Fatalf("a wider service takes the packets of %s", s.Name)
					}
				}
			}
			w.settle()
			between := plan.Service{From: a.id, Prefix: netip.MustParsePrefix("10.16.0.16/28")}
			if w.way(between) != "a z" || len(a.table.Nested) > many+2 {
				t.Errorf("packets between the prefixes take %q, and there are %d entries", w.way(between), len(a.table.Nested))
			}
		})
	}
}
