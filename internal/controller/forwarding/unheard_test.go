package forwarding_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Every switch is back but x, which then stops being a firewall. The backup may be older than the path through x.
func TestAPathLeavesAFormerFirewallThatIsNotBackFromARecovery(t *testing.T) {
	t.Parallel()
	x := func(role string) []*pb.PlanSwitchEdit {
		return []*pb.PlanSwitchEdit{{Name: "x", Region: "west", Role: role}}
	}
	for _, fresh := range []bool{true, false} {
		for _, routed := range []bool{true, false} {
			w := wired(t, "w-x:1 x-e:1 w-fw:5 fw-e:5")
			w.Commit(w.Change(&pb.PlanEdit{Switches: x("firewall"), Policies: firewalled}))
			backup := w.View
			w.settle()
			w.want("w x e", trace.Delivered)
			if fresh {
				backup = w.View
			}
			w.restore(backup)
			for _, sw := range []string{"w", "fw", "e"} {
				w.bootAgain(sw)
				w.survey(sw)
			}
			if !routed {
				w.Commit(w.S[w.id("fw")].Report(w.S[w.id("fw")].Down("e"), w.S[w.id("fw")].Down("w")))
			}
			w.carry(64)
			w.Commit(w.Change(&pb.PlanEdit{Switches: x("core")}))
			if w.watch(3 * 64); routed {
				w.want("w fw e", trace.Delivered)
			} else {
				w.want("w", trace.Dropped)
			}
		}
	}
}

// A label of the lost history is left over on e. It is no reason to take the path of a first switch that is not back.
func TestAnOutlawAfterARecoveryGoesAlone(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-fw:1 fw-e:1")
	w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
	w.settle()
	backup := w.View
	outlaw := rule.Rule{Service: 1, Match: rule.Match{Label: rule.NewLabel(1, false, rule.Cleared, 4096, 0)}, Action: rule.Action{Deliver: true}}
	w.write("e", &pb.RuleChange{Set: []*pb.Flow{outlaw.Flow()}})
	w.restore(backup)
	w.bootAgain("e")
	w.survey("e")
	if w.carry(64); len(w.devices[w.id("e")].flows) != 1 {
		t.Errorf("e holds %v", w.devices[w.id("e")].flows)
	}
}
