package evidence

import (
	"sync"
	"sync/atomic"
)

// Store holds parsed entries in memory that is used again once it is released. They are most of what a
// controller allocates otherwise. The zero Store is empty. It is for one goroutine at a time.
type Store struct{ newest *shelf }

// A shelf has room for some entries, and for the link-ups of nearly any mix of that many.
type shelf struct {
	entries [16]wholeEntry
	links   [8]Link
	// The first so many of each are in use. The others are zero.
	entriesUsed, linksUsed int
	earlier                *shelf
}

func (s *shelf) empty() {
	clear(s.entries[:s.entriesUsed])
	clear(s.links[:s.linksUsed])
	s.entriesUsed, s.linksUsed = 0, 0
}

var poisoning atomic.Bool

// PoisonReleasedEntries has Release wipe its entries from now on, so that a test which looks at one fails. It is off
// because that fetches their memory a second time, on the releasing goroutine: see journal/report-cost.md.
func PoisonReleasedEntries() { poisoning.Store(true) }

var shelves = sync.Pool{New: func() any { return new(shelf) }}

// take returns zero entries, at least one and at most so many. A nil Store allocates them.
func (s *Store) take(most int) []wholeEntry {
	if s == nil {
		return make([]wholeEntry, most)
	}
	if s.newest == nil || s.newest.entriesUsed == len(s.newest.entries) {
		next := shelves.Get().(*shelf)
		next.empty()
		next.earlier, s.newest = s.newest, next
	}
	rest := s.newest.entries[s.newest.entriesUsed:]
	rest = rest[:min(most, len(rest))]
	s.newest.entriesUsed += len(rest)
	return rest
}

// takeLinks returns an empty list with room for count links, for an entry that was just taken.
func (s *Store) takeLinks(count int) []Link {
	if s == nil || s.newest.linksUsed+count > len(s.newest.links) {
		return make([]Link, 0, count)
	}
	start := s.newest.linksUsed
	s.newest.linksUsed += count
	return s.newest.links[start:start:s.newest.linksUsed]
}

// Release empties the store. Nobody may look at its entries or their reports afterwards. The bytes that
// they were parsed from are not affected.
func (s *Store) Release() {
	for s.newest != nil {
		done := s.newest
		s.newest, done.earlier = done.earlier, nil
		if poisoning.Load() {
			done.empty()
		}
		shelves.Put(done)
	}
}
