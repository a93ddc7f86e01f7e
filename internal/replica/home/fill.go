package home

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// offer gives a switch a turn, if it has a report that may go.
func (h *Home) offer(sw ident.Switch) {
	if s := &h.streams[sw]; !s.queued {
		if it, _ := h.next(sw); it != nil {
			s.queued = true
			h.turns.push(sw)
		}
	}
}

// next returns a switch's report that may go into the lane, or nil, and the switch's repaidAt once it has gone. It must follow the
// switch's final position, or a report in this lane. Other lanes do not count, as a liar's copy may never commit.
func (h *Home) next(sw ident.Switch) (*item, time.Duration) {
	s := &h.streams[sw]
	if len(s.items) == 0 {
		return nil, 0
	}
	out := evidence.Work(0)
	for i, at := 0, h.view.Position(sw); i < len(s.items) && out < surgeShare; i++ {
		switch it := &s.items[i]; {
		case !it.Report.Follows(at):
		case it.stage == sent:
			at, out = it.Report.Position, out+it.length
		case it.stage != verified:
			return nil, 0
		case out < laneShare || h.Surge:
			return it, s.repaidAt
		default:
			return s.borrowFor(it)
		}
	}
	return nil, 0
}

// borrowFor is next's answer for a report that is past its switch's share.
func (s *stream) borrowFor(it *item) (*item, time.Duration) {
	repaidAt := max(s.repaidAt, it.since) + repayIn*time.Duration(it.length)/time.Duration(loan)
	if len(it.Report.Links) == 0 || repaidAt > it.since+repayIn {
		return nil, 0
	}
	return it, repaidAt
}

// Fill returns the entries of the next batch and their length, which is within the lane's room. All are valid
// under the newest final view. The controllers' and operators' go first, then each switch has a report in turn, and writes go last, unless they are starved.
func (h *Home) Fill(room evidence.Work) (entries []*evidence.Entry, length evidence.Work) {
	take := func(it *item) bool {
		if length+it.length > room || length > 0 && length+it.length > lanes.BatchLength {
			return false
		}
		if entries == nil {
			entries = make([]*evidence.Entry, 0, 1+min(h.turns.len(), maxJob))
		}
		it.stage, entries, length = sent, append(entries, it.Entry), length+it.length
		return true
	}
	for i := range h.others {
		if it := &h.others[i]; it.stage == verified && it.wait <= 0 && !take(it) {
			return entries, length // Reports wait, so that the lane makes room for it.
		}
	}
	if before := length; h.writers.owed > 0 {
		h.fillWrites(func(it *item) bool { return length-before < h.writers.owed && take(it) })
		h.writers.owed -= length - before
	}
	for h.turns.len() > 0 {
		sw := h.turns.first()
		if it, repaidAt := h.next(sw); it != nil {
			if !take(it) {
				break
			}
			h.streams[sw].repaidAt = repaidAt
		}
		h.streams[h.turns.pop()].queued = false
		h.offer(sw)
	}
	if h.turns.len() == 0 {
		h.writers.owed = 0
		h.fillWrites(take)
	} else {
		h.writers.owed = min(h.writers.owed+(length+starvedShare-1)/starvedShare, lanes.BatchLength/starvedShare)
	}
	return entries, length
}

// Passed takes the entries of a batch that the newest final view has passed. Those that are still held did
// not commit, as when they came out of turn, and go again.
func (h *Home) Passed(entries []*evidence.Entry) {
	for _, e := range entries {
		switch it := h.find(e); {
		case it == nil || it.stage != sent:
		case e.Write != nil:
			it.stage = verified
		case e.Report == nil:
			h.reverify(it)
		default:
			it.stage = verified
			h.offer(e.Report.Switch)
		}
	}
}
