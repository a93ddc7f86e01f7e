package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/known"
)

// A certificate alone does not show that five have stored it, and no other controller vouches for this one.
func TestOneControllersRecordCertifiesNoChange(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	n.reachesOnly = nearestOf(n)
	tag := n.setFlow(1, "east")
	w.run(time.Second)
	known.Wrong(t, "report-receipt-before-five-disks", !w.certified[tag].IsZero(), false, true)
}
