package view

import (
	"crypto/subtle"
	"sync"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// memoReports is how many of each switch's reports a Memo holds.
const memoReports = 4

// Memo remembers the last few reports of each switch whose signatures held. A late switch sends each report through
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
	verdicts, places := make([]error, len(entries)), make([]int, len(entries))
	for i := range places {
		places[i] = i
	}
	// A copy of a report that is being verified, here or by another call, is looked at again after the rest.
	for patient := true; len(places) > 0; patient = false {
		var unknown []int
		unknown, places = m.sift(v, entries, places, patient)
		list := make([]*evidence.Entry, len(unknown))
		for k, i := range unknown {
			list[k] = entries[i]
		}
		for k, err := range v.Verify(list) {
			verdicts[unknown[k]] = err
		}
		m.note(v, entries, unknown, verdicts)
	}
	return verdicts
}

// sift leaves out the places of the entries that are known to be valid, and divides the others. It overwrites places.
func (m *Memo) sift(v *View, entries []*evidence.Entry, places []int, patient bool) (unknown, later []int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if short := memoReports*v.plan.NumSwitches() - len(m.slots); short > 0 {
		m.slots = append(m.slots, make([]memoSlot, short)...)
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

// find returns an entry's slot and key. Only a report of a planned switch has a slot.
func (m *Memo) find(v *View, e *evidence.Entry) (slot *memoSlot, key ident.Hash) {
	r, plan := e.Report, v.plan.Hash()
	if r == nil || int(r.Switch) >= v.plan.NumSwitches() {
		return nil, key
	}
	subtle.XORBytes(key[:], e.ID[:], plan[:])
	return &m.slots[memoReports*int(r.Switch)+int(r.Seq%memoReports)], key
}
