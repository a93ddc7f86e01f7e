package forwarding_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli/trace"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The fourth release laid the path, through the firewall. Its last switch is the first to be back.
func TestARecoveryKeepsAnInheritedPathThatMeetsItsPolicy(t *testing.T) {
	w := wired(t, "w-fw:1 fw-e:1")
	w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
	inherited := func(stage rule.Stage, rank uint32) rule.Label { return rule.NewLabel(1, false, stage, rank, 0) | 1<<10 }
	before, after := inherited(rule.Awaiting(netfile.Firewall), 8192), inherited(rule.Cleared, 4096)
	for sw, r := range map[string]rule.Rule{
		"w":  {Service: 1, Match: rule.Match{Prefix: prefix}, Action: rule.Action{Port: "fw", Next: before}},
		"fw": {Service: 1, Match: rule.Match{Label: before}, Action: rule.Action{Port: "e", Next: after}},
		"e":  {Service: 1, Match: rule.Match{Label: after}, Action: rule.Action{Deliver: true}},
	} {
		w.write(sw, &pb.RuleChange{Set: []*pb.Flow{r.Flow()}})
	}
	w.carry(2 * 64)
	w.restore(w.View)
	w.bootAgain("e")
	w.survey("e")
	w.run(2 * 64)
	var symptom error
	if way := w.fromWest(); way.Fate != trace.Delivered {
		symptom = fmt.Errorf("a service that worked now ends at %v: %s", way.Switches(), way.Fate)
	}
	known.Bug(t, "recovery-drops-inherited-path", symptom)
}

// Every switch is back but x, which then stops being a firewall.
func TestAPathLeavesAFormerFirewallThatIsNotBackFromARecovery(t *testing.T) {
	w := wired(t, "w-x:1 x-e:1 w-fw:5 fw-e:5")
	x := func(role string) []*pb.PlanSwitchEdit {
		return []*pb.PlanSwitchEdit{{Name: "x", Region: "west", Role: role}}
	}
	w.Commit(w.Change(&pb.PlanEdit{Switches: x("firewall"), Policies: firewalled}))
	w.settle()
	w.want("w x e", trace.Delivered)
	w.restore(w.View)
	for _, sw := range []string{"w", "fw", "e"} {
		w.bootAgain(sw)
		w.survey(sw)
	}
	w.Commit(w.Change(&pb.PlanEdit{Switches: x("core")}))
	w.run(3 * 64)
	var symptom error
	if way := w.fromWest(); way.Fate == trace.Delivered && !slices.Contains(way.Switches(), "fw") {
		symptom = fmt.Errorf("three reviews later a packet is delivered by %v", way.Switches())
	}
	known.Bug(t, "recovery-keeps-former-firewall", symptom)
}
