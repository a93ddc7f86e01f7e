package paths_test

import (
	"maps"
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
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
