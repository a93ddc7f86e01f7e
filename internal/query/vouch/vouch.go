// Package vouch has the rules by which a reader calls a version saved, fresh or linearizable. They rest on the words of controllers,
// of whom f may lie. It reads no clock. The client keeps a Tally for one poll, and a follower keeps one for an epoch.
package vouch

import (
	"slices"
	"time"
)

// maxLeases covers a promise of some seconds, at a follower's rate of polls.
const maxLeases = 64

// Lease is a controller's word that a version, and so any later one, may pass for fresh until some time. The time counts
// from when the question was sent, so it ends no later than the controller's own.
type Lease struct {
	Version uint64
	Until   time.Time
	// Promise is the one that it was given under. A shorter one takes as much off it.
	Promise time.Duration
}

// Word is what one controller has said. The zero value has said nothing.
type Word struct {
	// shown is the newest version that it has shown, and backed the newest that it has called fresh.
	shown, backed uint64
	leases        []Lease
}

// Shows takes a version that the controller has shown while it was stale.
func (w *Word) Shows(version uint64) { w.shown = max(w.shown, version) }

// Backs takes a version that the controller has called fresh.
func (w *Word) Backs(version uint64) {
	w.Shows(version)
	w.backed = max(w.backed, version)
}

// Grants takes a version that the controller has called fresh, and for how long.
func (w *Word) Grants(l Lease) {
	w.Backs(l.Version)
	w.leases = append(w.leases, l)
}

// Expire forgets the leases that have run out, and the oldest if there are too many.
func (w *Word) Expire(now time.Time) {
	w.leases = slices.DeleteFunc(w.leases, func(l Lease) bool { return !l.Until.After(now) })
	w.leases = w.leases[max(0, len(w.leases)-maxLeases):]
}

func (w *Word) freshUntil(version uint64, promise time.Duration) (end time.Time, ok bool) {
	for _, l := range w.leases {
		if until := l.Until.Add(min(promise-l.Promise, 0)); l.Version <= version && (!ok || until.After(end)) {
			end, ok = until, true
		}
	}
	return end, ok
}

// Tally has the words of some controllers, each at most once. Those that are left out have said nothing.
type Tally struct {
	F, Quorum int
	Words     []*Word
}

// Backed returns the newest version that f+1 controllers, and so an honest one, have called fresh, or 0. A later version counts for an
// earlier one. An honest controller calls a version fresh only when a quorum has it on disk.
func (t *Tally) Backed() uint64 {
	return t.reachedBy(t.F+1, func(w *Word) uint64 { return w.backed })
}

// Saved returns the newest version that is known to survive any crash, or 0. A certificate does not show that: it may be on one
// disk alone, from which a stale or lying controller shows it. A version is saved once it is backed. Where no controller is fresh, it is saved
// once a quorum show it, since each shows only what its own disk has. A lone server is no quorum.
func (t *Tally) Saved() uint64 {
	if t.Quorum <= 1 {
		return t.Backed()
	}
	return max(t.Backed(), t.reachedBy(t.Quorum, func(w *Word) uint64 { return w.shown }))
}

func (t *Tally) reachedBy(many int, version func(*Word) uint64) uint64 {
	if len(t.Words) < many {
		return 0
	}
	versions := make([]uint64, len(t.Words))
	for i, w := range t.Words {
		versions[i] = version(w)
	}
	slices.Sort(versions)
	return versions[len(versions)-many]
}

// FreshUntil returns until when f+1 controllers, and so an honest one, call a version fresh under a promise, if so many do.
func (t *Tally) FreshUntil(version uint64, promise time.Duration) (until time.Time, ok bool) {
	ends := make([]time.Time, 0, len(t.Words))
	for _, w := range t.Words {
		if end, ok := w.freshUntil(version, promise); ok {
			ends = append(ends, end)
		}
	}
	if len(ends) <= t.F {
		return time.Time{}, false
	}
	slices.SortFunc(ends, time.Time.Compare)
	return ends[len(ends)-1-t.F], true
}

// Linearizable takes the versions at which controllers have passed a barrier. It returns the oldest that is as new as f+1 of them,
// and so as an honest one's. That version, like any later one, holds everything that was saved before they were asked.
// Among 2f+1 answers, an honest controller has also reached it.
func Linearizable(passed []uint64, f int) (version uint64, ok bool) {
	if len(passed) <= f {
		return 0, false
	}
	return slices.Sorted(slices.Values(passed))[f], true
}
