package home

import (
	"cmp"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/accuse"
)

// submitOther takes a plan change, a proof, a rejoin or a contest. They have room of their own, so that no backlog keeps them out.
func (h *Home) submitOther(it item) error {
	switch {
	case slices.ContainsFunc(h.others, func(o item) bool { return o.ID == it.ID }) || h.hasRival(it.Entry):
	case h.length >= 2*room:
		return ErrFull
	default:
		h.others = append(h.others, it)
		h.add(it)
	}
	return nil
}

// Defer keeps an entry that is not a report out of the lane for a time after it has been verified.
func (h *Home) Defer(e *evidence.Entry, wait time.Duration) {
	if it := h.find(e); it != nil && it.stage == unverified {
		it.wait = wait
	}
}

// DropChanges forgets the changes of the plan.
func (h *Home) DropChanges() {
	for _, it := range slices.Clone(h.others) {
		if it.Kind == evidence.KindChange {
			h.drop(it.Entry, nil)
		}
	}
}

func (h *Home) endWaits(now time.Duration) {
	for i := range h.others {
		if it := &h.others[i]; it.stage == verified {
			it.wait -= now - h.counted
		}
	}
	h.counted = now
}

// hasRival reports whether a verified entry has the place of another. There is one place for a plan change,
// one for a proof and one for a rejoin of each member, and one for a contest of each switch.
func (h *Home) hasRival(e *evidence.Entry) bool {
	return slices.ContainsFunc(h.others, func(o item) bool {
		return o.stage != unverified && o.Kind == e.Kind && subject(o.Entry) == subject(e)
	})
}

// subject returns the number of the member or the switch that an entry is about, or 0.
func subject(e *evidence.Entry) uint32 {
	if e.Kind == evidence.KindProof {
		accused, _ := accuse.Accused(e) // It has been screened.
		return uint32(accused)
	}
	return cmp.Or(e.Rejoin.GetMember(), e.Contest.GetSwitch())
}
