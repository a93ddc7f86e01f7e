package forwarding_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// turnUnseen has w install its next change, and then fall silent without reporting it.
func (w *world) turnUnseen() {
	first := w.devices[w.id("w")]
	first.install(w.decide()[w.id("w")])
	first.deaf, first.unreported = true, nil
}

// No path that the view shows evades the policy: it shows w dropping, or the plan has no service from w.
func TestANewPolicyStopsAtOnceWhatNoPathShows(t *testing.T) {
	t.Parallel()
	north := []*pb.PlanSwitchEdit{{Name: "x", Region: "north", Role: "edge"}}
	for name, c := range map[string]struct {
		unseen   bool
		from, to string
	}{
		"a turn that was never reported": {true, "w", "e"},
		"a removed service":              {},
		"a moved service":                {false, "x", "e"},
		"both a turn and a removal":      {unseen: true},
		"both a turn and a move":         {true, "x", "e"},
		"both a turn and another end":    {true, "w", "m"},
	} {
		// A switch that is late misses the first rounds of the new plan.
		for _, late := range []int{0, 5} {
			for _, deaf := range []string{"", "m", "e"} {
				t.Run(name, func(t *testing.T) {
					w := wired(t, "w-m:1 m-e:1 m-fw:1 x-m:1")
					if w.run(2); c.unseen {
						w.turnUnseen()
					} else {
						w.step()
					}
					w.want("w m e", trace.Delivered)
					service := &pb.PlanService{Name: "web"}
					if c.from != "" {
						service = w.service("web", prefix, c.from, c.to)
					}
					w.Commit(w.Change(&pb.PlanEdit{Switches: north, Policies: firewalled, Services: []*pb.PlanService{service}}))
					for _, sw := range []string{"w", "m", "e"} {
						w.devices[w.id(sw)].deaf = true
					}
					w.run(late)
					for _, sw := range []string{"m", "e"} {
						w.devices[w.id(sw)].deaf = sw == deaf
					}
					w.checkPure(w.decide())
					w.watch(3 * 64)
				})
			}
		}
	}
}

func TestATurnThatWasNeverReportedOutlivesNoFirewall(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1 m-fw:1")
	w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled, Switches: []*pb.PlanSwitchEdit{{Name: "m", Region: "west", Role: "firewall"}}}))
	w.run(2)
	w.turnUnseen()
	w.want("w m e", trace.Delivered)
	w.Commit(w.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "m", Region: "west", Role: "core"}}}))
	w.watch(3 * 64)
}
