package reporter_test

import (
	"testing"
	"time"
)

// The table has changed since the backup by more than a report holds. The agent may be killed once in the middle of its survey.
func TestTheViewPassesNoBackupsFlowsForSurveyed(t *testing.T) {
	for _, killed := range []bool{false, true} {
		w := started(t, 2, 1)
		n := w.nodes[0]
		n.installs = true
		n.fill(0, 3000, "old")
		n.restart()
		w.settle()
		backup := w.View()
		clear(n.flows)
		n.fill(1000, 5000, "new")
		n.restart()
		w.settle()
		want := w.View().Stream(n.id)

		w.Recover(w.now, backup)
		doubted := true
		for range 20_000 {
			w.run(time.Millisecond)
			v := w.View()
			got := v.Stream(n.id)
			if got.Restored() && got.Seq > 0 && killed {
				killed = false
				n.restart()
			}
			if doubted = got.Restored(); !doubted && (got.Flows != want.Flows || got.FlowBytes != want.FlowBytes) {
				t.Fatalf("at %v the view vouches for %d flows; the switch has %d", got.Position, got.Flows, want.Flows)
			}
		}
		if doubted || killed {
			t.Errorf("at the end: in doubt %v, yet to be killed %v", doubted, killed)
		}
	}
}
