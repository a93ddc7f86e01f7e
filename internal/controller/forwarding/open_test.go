package forwarding_test

import (
	"fmt"
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli/trace"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func (w *world) fromWest() trace.Way {
	return trace.Follow(w, trace.Packet{End: trace.End{Switch: "w"}, Dst: prefix.Addr()})[0]
}

// Of the old path only m listens, and it misses the first rounds of the new plan. Each new first switch gives
// the service's labels another salt.
func TestANewPolicyStopsAnOldPathWhateverTheNewEnds(t *testing.T) {
	const firsts = 200
	links := "w-m:1 m-e:1 m-fw:1"
	for i := range firsts {
		links += fmt.Sprintf(" x%d-m:1", i)
	}
	var symptom error
	for i := 0; i < firsts && symptom == nil; i++ {
		w, first := wired(t, links), fmt.Sprint("x", i)
		w.run(3)
		w.want("w m e", trace.Delivered)
		for _, sw := range []string{"w", "m", "e"} {
			w.devices[w.id(sw)].deaf = true
		}
		w.Commit(w.Change(&pb.PlanEdit{
			Switches: []*pb.PlanSwitchEdit{{Name: first, Region: "north", Role: "edge"}},
			Policies: firewalled, Services: []*pb.PlanService{w.service("web", prefix, first, "e")},
		}))
		w.run(2)
		w.devices[w.id("m")].deaf = false
		w.run(2)
		if way := w.fromWest(); way.Fate == trace.Delivered {
			symptom = fmt.Errorf("with %s as first switch, a packet is still delivered by %v", first, way.Switches())
			w.run(2 * 64)
			w.watch(64)
		}
	}
	known.Bug(t, "old-label-passes-for-new", symptom)
}
