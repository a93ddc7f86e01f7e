package reporter

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

const (
	// minDepth keeps near controllers busy, and maxDepth bounds the work that a link change may find ahead of it.
	minDepth, maxDepth = 4 * evidence.MaxObservations, 16 * evidence.MaxObservations
	// timePerFlow is about half of what controllers take over each flow of one switch's table.
	timePerFlow = 10 * time.Microsecond
)

// depth says how many of a table's flows may be under way. Reports commit in order, so a link's waits for all of
// those, and more than the controllers take in a round trip only stand in line. See journal/linux-routers.md.
type depth struct {
	quickest time.Duration
	// paced says that a table has begun to be saved. A switch's first window goes at once, and holds most tables.
	paced bool
}

func (d *depth) allows(unconfirmed int) bool {
	return unconfirmed < maxDepth && (!d.paced || unconfirmed < max(int(d.quickest/timePerFlow), minDepth))
}

// saved takes the time that a report took, and the flows that were under way once it was signed.
func (d *depth) saved(took time.Duration, flows int) {
	switch d.paced = d.paced || flows >= evidence.MaxObservations; {
	case d.quickest <= 0, took < d.quickest:
		d.quickest = took
	case flows == 0: // The controllers may be further off than they were.
		d.quickest = min(took, d.quickest+d.quickest/4)
	}
}
