package forwarding_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The new first switch is under no policy, so from m on its path does just what the old one did.
func TestANewPathTakesUpNoLabelOfAnOldFirstSwitch(t *testing.T) {
	t.Parallel()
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

// Of the old path only m listens, and it misses the first rounds of the new plan. Each new first switch gives
// the service's labels another salt.
func TestANewPolicyStopsAnOldPathWhateverTheNewEnds(t *testing.T) {
	t.Parallel()
	const firsts = 200
	links := "w-m:1 m-e:1 m-fw:1"
	for i := range firsts {
		links += fmt.Sprintf(" x%d-m:1", i)
	}
	for i := range firsts {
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
		w.watch(2)
	}
}

// The service is moved to e, and back to x. Meanwhile m turns towards e, and falls silent before it has said so.
// So the view shows the path to x, which works, and the packets go to e.
func TestAServiceThatIsMovedBackKeepsNoTurnToItsOtherEnd(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1 m-x:1 m-fw:1")
	to := func(sw string) []*pb.PlanService { return []*pb.PlanService{w.service("web", prefix, "w", sw)} }
	w.Commit(w.Change(&pb.PlanEdit{Services: to("x")}))
	w.settle()
	w.Commit(w.Change(&pb.PlanEdit{Services: to("e")}))
	m := w.devices[w.id("m")]
	for round := 0; !slices.Contains(w.fromWest().Switches(), "e"); round++ {
		if round == 8 {
			t.Fatal("the packets never go to e")
		}
		w.report(int(w.id("m")))
		for sw, change := range w.decide() {
			if w.devices[sw].install(change); w.devices[sw] != m {
				w.report(int(sw))
			}
		}
	}
	for _, d := range w.devices {
		d.inbox = nil
	}
	m.deaf, m.unreported, w.devices[w.id("e")].deaf = true, nil, true
	w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled, Services: to("x")}))
	w.watch(3 * 64)
}
