package reporter

import (
	"cmp"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

const (
	// minDepth keeps near controllers busy, and maxDepth bounds the work that a link change may find ahead of it.
	minDepth, maxDepth = 4 * evidence.MaxObservations, 16 * evidence.MaxObservations
	// timePerFlow is about half of what controllers take over each flow of one switch's table.
	timePerFlow = 10 * time.Microsecond
	// A table has as many bytes under way as are saved in lineTime and four of the quickest receipts. It begins with firstLoad, which takes 128 kbit/s two seconds.
	lineTime, firstLoad = 500 * time.Millisecond, 30 << 10
	// slowLine is what 1 Mbit/s carries in lineTime.
	slowLine = 64 << 10
)

// depth says how many of a table's flows may be under way. Reports commit in order, so a link's waits for all of
// those, and more than the controllers take in a round trip only stand in line. See journal/linux-routers.md.
type depth struct {
	quickest time.Duration
	// paced says that a table has had more than minDepth under way. Until then its whole window may go, which holds most tables.
	paced bool
	// carries is how many bytes may be under way, or 0 until a table's receipt has shown that.
	carries int
}

func (d *depth) allows(unconfirmed, load int) bool {
	return load < cmp.Or(d.carries, firstLoad) &&
		unconfirmed < maxDepth && (!d.paced || unconfirmed < max(int(d.quickest/timePerFlow), minDepth))
}

// awaitsGrant reports whether a table must wait until it can go as bulk. Small reports go to the standbys too, and would overflow a slow line.
func (m *Machine) awaitsGrant() bool {
	carries := m.flows.depth.carries
	return carries > 0 && carries < slowLine && m.courier.credit.bytes <= MaxSmall && len(m.flows.express) == 0 && m.backlog() > evidence.MaxReportSize
}

// saved takes the time that a report took.
func (d *depth) saved(took time.Duration, r *report) {
	switch d.paced = d.paced || r.depth > minDepth; {
	case d.quickest <= 0, took < d.quickest:
		d.quickest = took
	case r.depth == 0: // The controllers may be further off than they were.
		d.quickest = min(took, d.quickest+d.quickest/4)
	}
	if !r.isBulk() {
		return
	}
	// Distance and commits take their time on any line. A new stream takes two round trips to open, and may take one to widen.
	span := lineTime + 4*d.quickest
	scaled := func(bytes int) int { return int(time.Duration(bytes) * span / max(took, time.Millisecond)) }
	// A load that did not fill the window says little against the window.
	d.carries = max(scaled(r.load), min(scaled(d.carries), d.carries), MaxSmall)
}
