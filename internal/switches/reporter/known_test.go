package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// The middle switch's bridge and fibres are sound, and it still has its rules.
func TestABridgeWhoseAgentIsKilledStillGetsItsTrafficThrough(t *testing.T) {
	w := newWorld(t, 3, 1)
	w.fences, w.keepAlive = true, 100*time.Millisecond
	w.start().run(time.Second)
	w.wantGates(w.nodes[0], "east")
	w.wantGates(w.nodes[2], "west")
	w.nodes[1].stop()
	w.run(30 * time.Second)
	known.Bug(t, "killed-agent-stops-traffic", "neighbours that admit none of its packets", 2-len(w.nodes[0].gates)-len(w.nodes[2].gates), 2)
}

func TestARulesReportOvertakesTheOperatorsFlows(t *testing.T) {
	behind := func(flows int) time.Duration {
		w := started(t, 1, 1)
		n, tag := w.nodes[0], w.tag()
		for i := range flows {
			n.setFlow(i, "east")
		}
		detour := rule.Rule{Service: 1, Match: rule.Match{Label: rule.NewLabel(1, false, rule.Cleared, 1, 0)}, Action: rule.Action{Deliver: true}}
		n.do(func(m *reporter.Machine) { m.SetFlow(w.now, must.Get(reporter.NewFlow(detour.Flow())), tag) })
		return w.timeTo(tag)
	}
	// The reports that are already signed must go first, and take one more commit.
	known.Bug(t, "mend-waits-for-flow-backlog", "the wait behind 50,000 flows, beyond two commits", behind(50_000)-2*behind(0), 150*time.Millisecond)
}
