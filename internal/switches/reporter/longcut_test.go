package reporter_test

import (
	"testing"
	"time"
)

// No back-off may grow with the cut. The seeds end it at each phase of the switch's retries.
func TestAReportIsSavedWithinASecondOfTheEndOfALongCut(t *testing.T) {
	for _, cut := range []time.Duration{time.Minute, 10 * time.Minute} {
		for seed := range uint64(8) {
			w := started(t, 1, seed)
			n := w.nodes[0]
			setOffline(true, n)
			tag := n.setFlow(1, "east")
			w.run(cut + time.Duration(seed)*900*time.Millisecond)
			setOffline(false, n)
			if took := w.timeTo(tag); took > 800*time.Millisecond+toReceipt {
				t.Errorf("seed %d: after a cut of %v it took %v", seed, cut, took)
			}
		}
	}
}
