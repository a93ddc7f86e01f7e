package forwarding_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The new first switch is under no policy, so from m on its path does just what the old one did.
func TestANewPathTakesUpNoLabelOfAnOldFirstSwitch(t *testing.T) {
	for _, wait := range []int{3, 3 + 64} { // One for each colour of labels.
		w := wired(t, "w-m:1 m-e:1 m-fw:1 x-m:1")
		w.run(wait)
		w.want("w m e", trace.Delivered)
		w.devices[w.id("w")].deaf = true
		w.Commit(w.Change(&pb.PlanEdit{
			Switches: []*pb.PlanSwitchEdit{{Name: "x", Region: "north", Role: "edge"}},
			Policies: firewalled, Services: []*pb.PlanService{w.service("web", prefix, "x", "e")},
		}))
		w.watch(3 * 64)
		w.want("x m e", trace.Delivered)
	}
}
