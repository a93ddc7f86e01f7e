package paths

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// When a key ends, the view renews the seed of the tags. A chain of a former seed is stale. It carries until its service's turn for a
// review comes, and is then replaced as for a new waypoint, with no packet lost.

// stale reports whether a chain has tags, and they are of a former seed.
func (b *book) stale(c *fabric.Chain) bool { return len(c.Stops) > 1 && c.Serial < b.FirstSerial() }

// staleEnds returns the removal of the rules by which the stale chains end their legs.
func (b *book) staleEnds() (steps []step) {
	add := func(c *fabric.Chain) {
		if c != nil && b.stale(c) {
			steps = append(steps, slices.DeleteFunc(removals(c), func(s step) bool { return segment.KindOf(s.Key) != segment.KindArrival })...)
		}
	}
	add(b.current)
	for _, c := range b.others {
		add(c)
	}
	return steps
}

// expire has the switches take no more of the stale tags of services that have long been down, and so can get no new chain.
func (w *work) expire() {
	var due []*service
	for s := range w.stranded {
		if w.due(s.ID, shortPeriod) && !w.Resumed {
			due = append(due, s)
		}
	}
	w.allow(mapped(w.fairly(due)[:min(len(due), 4*w.allowance)], w.expired), w.allowance)
}

func (w *work) expired(s *service) []step {
	b := w.book(s)
	if w.Restored(s.From) || w.outOfSight(s) || w.awaits(b) {
		return nil
	}
	for t, passage := range w.path(s) {
		if links := w.Links(t.Switch, t.Hop); !passage.Carries() && (w.age(w.Since(links), w.brokenSince(t.Crossing)) < riding || slices.ContainsFunc(links, w.Echoes)) {
			return nil
		}
	}
	return slices.DeleteFunc(b.staleEnds(), func(s step) bool { return w.stations[s.sw].isolated })
}
