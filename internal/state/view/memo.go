package view

import (
	"crypto/subtle"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/mem/prefetch"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// memoReports is how many of each switch's reports a Memo holds.
const memoReports = 4

// memoWrites is the slots that all applications share.
const memoWrites = 1 << 13

// Memo remembers the last few reports of each switch, and recent writes, whose signatures held. A late sender sends each through
// three homes, and so would triple the work of a controller that is already slow. It is safe for concurrent
// use, and the zero value is empty.
type Memo struct {
	mu    sync.Mutex
	slots []memoSlot
}

type memoSlot struct {
	// key joins the hashes of a report and of the plan that it is verified under.
	key ident.Hash
	// valid is clear until it has passed.
	valid bool
}

// Verify returns what v.Verify would.
func (m *Memo) Verify(v *View, entries []*evidence.Entry) []error {
	verdicts, s := make([]error, len(entries)), memoScratches.Get().(*memoScratch)
	defer memoScratches.Put(s)
	s.places = s.places[:0]
	for i := range entries {
		s.places = append(s.places, i)
	}
	// A copy of a report that is being verified, here or by another call, is looked at again after the rest.
	for places, patient := s.places, true; len(places) > 0; patient = false {
		var unknown []int
		unknown, places = m.sift(v, entries, places, patient)
		for _, i := range unknown {
			s.entries, s.verdicts = append(s.entries, entries[i]), append(s.verdicts, nil)
		}
		v.verify(s.entries, s.verdicts)
		for k, err := range s.verdicts {
			verdicts[unknown[k]] = err
		}
		m.note(v, entries, unknown, verdicts)
		s.entries, s.verdicts = slices.Delete(s.entries, 0, len(unknown)), slices.Delete(s.verdicts, 0, len(unknown))
	}
	return verdicts
}

type memoScratch struct {
	places   []int
	entries  []*evidence.Entry
	verdicts []error
}

var memoScratches = sync.Pool{New: func() any { return new(memoScratch) }}

// sift leaves out the places of the entries that are known to be valid, and divides the others. It overwrites places.
func (m *Memo) sift(v *View, entries []*evidence.Entry, places []int, patient bool) (unknown, later []int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if short := memoWrites + memoReports*v.plan.NumSwitches() - len(m.slots); short > 0 {
		m.slots = append(m.slots, make([]memoSlot, short)...)
	}
	for _, i := range places {
		prefetch.Value(m.slot(v, entries[i]))
	}
	unknown = places[:0]
	for _, i := range places {
		switch slot, key := m.find(v, entries[i]); {
		case slot == nil:
		case slot.key != key:
			*slot = memoSlot{key: key}
		case slot.valid:
			continue
		case patient:
			later = append(later, i)
			continue
		}
		unknown = append(unknown, i)
	}
	return unknown, later
}

func (m *Memo) note(v *View, entries []*evidence.Entry, places []int, verdicts []error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, i := range places {
		if slot, key := m.find(v, entries[i]); slot != nil && verdicts[i] == nil {
			*slot = memoSlot{key, true}
		}
	}
}

// slot returns an entry's slot. Only a write, or a report of a planned switch, has one.
func (m *Memo) slot(v *View, e *evidence.Entry) *memoSlot {
	if e.Write != nil {
		return &m.slots[binary.BigEndian.Uint16(e.ID[:])%memoWrites]
	}
	r := e.Report
	if r == nil || int(r.Switch) >= v.plan.NumSwitches() {
		return nil
	}
	return &m.slots[memoWrites+memoReports*int(r.Switch)+int(r.Seq%memoReports)]
}

// find returns an entry's slot and key.
func (m *Memo) find(v *View, e *evidence.Entry) (slot *memoSlot, key ident.Hash) {
	plan := v.plan.Hash()
	subtle.XORBytes(key[:], e.ID[:], plan[:])
	return m.slot(v, e), key
}
