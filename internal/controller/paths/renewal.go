package paths

import (
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/fabric"
)

// When a key ends, the view renews the seed of the tags. A chain of a former seed is stale. It carries until its service's turn for a
// review comes, and is then replaced as for a new waypoint, with no packet lost unless a table has no room for both.

// stale reports whether a chain has tags, and they are of a former seed.
func (b *book) stale(c *fabric.Chain) bool { return len(c.Stops) > 1 && c.Serial < b.FirstSerial() }

// delivering yields the chains that may stay, and whose egress takes packets by a tag.
func (b *book) delivering(yield func(*fabric.Chain) bool) {
	for _, c := range append([]*fabric.Chain{b.current}, b.others...) {
		if c != nil && len(c.Stops) > 1 && c.Egress() != nil && !yield(c) {
			return
		}
	}
}

func (b *book) eldest() uint64 {
	serial := uint64(math.MaxUint64)
	for c := range b.delivering {
		serial = min(serial, c.Serial)
	}
	return serial
}

// noteRenewal touches the services on whose verdicts one bears. The rest are many, and wait for their reviews.
func (x *index) noteRenewal() {
	x.adopt(func(uint32) bool { return true })
	for s := range x.allServices() {
		if !s.works || x.limited && s.Bandwidth != 0 {
			x.touch(s)
		}
	}
}

// expire has nothing more delivered by the stale tags of services that have long been down, and so can get no new chain.
// Their other rules stay, since those hold their room.
func (w *work) expire() {
	var due []*service
	for s := range w.stranded {
		if w.due(s.ID, shortPeriod) && !w.Resumed {
			due = append(due, s)
		}
	}
	w.allow(mapped(w.fairly(due)[:min(len(due), 4*w.allowance)], w.expired), w.allowance)
}

func (w *work) expired(s *service) (steps []step) {
	b := w.book(s)
	if w.Restored(s.From) || w.outOfSight(s) || w.awaits(b) {
		return nil
	}
	for t, passage := range w.path(s) {
		if links := w.Links(t.Switch, t.Hop); !passage.Carries() && (w.age(w.Since(links), w.brokenSince(t.Crossing)) < riding || slices.ContainsFunc(links, w.Echoes)) {
			return nil
		}
	}
	for c := range b.delivering {
		if b.stale(c) && !w.stations[c.End()].isolated {
			steps = append(steps, removal(c.End(), c.Egress().Entry))
		}
	}
	return steps
}
