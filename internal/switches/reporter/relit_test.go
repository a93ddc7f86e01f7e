package reporter_test

import (
	"testing"
	"time"
)

// A link is cut while one end's agent is stopped, and repaired at some moment of that agent's next boot.
func TestARepairDuringABootIsCertifiedOnlyOnceTheLinkIsUp(t *testing.T) {
	for wait := time.Duration(0); wait < 100*time.Millisecond; wait += hop {
		w := started(t, 2, 1)
		f := w.fibres[0]
		w.nodes[0].stop()
		f.setCut(true)
		w.run(time.Second)
		w.nodes[1].stop() // Until it is back, no handshake can bring the link up.
		w.nodes[0].start()
		w.run(wait)
		f.cut = false
		tag := f.tell(0, 50)
		w.run(time.Second)
		if cost := f.costIn(w.View()); !w.certified[tag].IsZero() && cost != 50 {
			t.Errorf("a repair at cost 50, %v after the start, is certified while the view has cost %d", wait, cost)
		}
		w.nodes[1].start()
		w.timeTo(tag)
	}
}
