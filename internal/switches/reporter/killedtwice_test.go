package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

// Of each run only the boot report reaches the log, as when the agent is killed just after it.
func TestBootsAloneDoNotEndTheDoubtAfterARecovery(t *testing.T) {
	w := started(t, 2, 1)
	n := w.nodes[0]
	n.installs = true
	n.fill(0, 3, "old")
	n.restart()
	n.stop()
	w.Recover(w.now, w.View())
	w.discard = func(r *evidence.Report) bool { return r.Switch == n.id && r.Seq > 0 }

	for range 2 {
		before := w.View().Position(n.id)
		n.start()
		w.run(5 * time.Second)
		n.stop()
		v := w.View()
		at := v.Position(n.id)
		if at.Boot != before.Boot+1 || at.Seq != 0 {
			t.Fatalf("the stream went from %v to %v", before, at)
		}
		if !v.Restored(n.id) {
			t.Errorf("at %v the view vouches for the backup's flows", at)
		}
	}
}
