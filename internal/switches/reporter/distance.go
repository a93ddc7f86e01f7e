package reporter

import (
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// A home's distance is known only from what has passed on its connection. If all of that met the queues of a whole
// network's boot, the nearest home looks far, gets no reports, and is never measured again. So for a while after it
// connects, a switch with no home nearby asks the others a question now and then.
const (
	// nearby is a round trip that no other home could better by much.
	nearby = 4 * sameSite
	// The first question comes after about firstRemeasure, and each of the others after twice as long as the one before.
	firstRemeasure, remeasures = 2 * time.Second, 6
)

// remeasuring is when the homes are next asked, or zero, and how many such times have passed.
type remeasuring struct {
	at   time.Time
	done int
}

func (m *Machine) remeasureSoon() { m.homes.remeasuring = remeasuring{at: m.after(firstRemeasure)} }

func (m *Machine) remeasure() {
	r, c := &m.homes.remeasuring, &m.homes.choice
	if !m.due(r.at) {
		return
	}
	favourite := c.find(c.favourite)
	if r.done++; r.done == remeasures || favourite != nil && c.nearest(favourite).distance <= nearby {
		r.at = time.Time{}
		return
	}
	if r.at = m.after(firstRemeasure << r.done); favourite == nil || c.patience.crowded {
		return
	}
	for _, h := range m.homes.all {
		if h.id != favourite.id && !h.stale {
			m.ask(h, &pb.RecordQuery{})
		}
	}
}
