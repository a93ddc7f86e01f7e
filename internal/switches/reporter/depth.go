package reporter

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

const (
	// minDepth keeps near controllers busy, and is all that a liar can cut a table down to by late receipts.
	minDepth = 4 * evidence.MaxObservations
	// depthSlack is how long a table may hold up a report, beyond twice the time of the quickest receipt.
	depthSlack = 20 * time.Millisecond
)

// depth says how many of a table's flows may be under way. Reports commit in order, so a link's waits for all of
// those, and more than the controllers take in a round trip only stand in line. See journal/linux-routers.md.
type depth struct {
	quickest time.Duration
	// flows is 0 until a part of a table has been timed.
	flows int
}

func (d *depth) allows(unconfirmed int) bool { return d.flows == 0 || unconfirmed < d.flows }

// saved takes the time that a report took, and the flows that were under way once it was signed.
func (d *depth) saved(took time.Duration, flows int) {
	switch took = max(took, time.Microsecond); {
	case d.quickest == 0, took < d.quickest:
		d.quickest = took
	case flows == 0: // The controllers may be further off than they were.
		d.quickest = min(took, d.quickest+d.quickest/4)
	}
	if flows >= evidence.MaxObservations {
		d.flows = max(int(time.Duration(flows)*(2*d.quickest+depthSlack)/took), minDepth)
	}
}
