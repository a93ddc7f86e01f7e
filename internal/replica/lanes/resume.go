package lanes

import (
	"sort"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// carryOver is what a term keeps of the one before, besides the contents of its batches.
type carryOver struct {
	// from is the term before, and seams say for each lane how far its ids have been guessed.
	from  uint64
	seams map[int]seam
}

// seam is one place in a lane, by the numbering of the term before and of this one.
type seam struct{ old, renewed Position }

// resume acks what the other owners are about to put back, without waiting for their word. That saves two hops at
// a change of leader, and commits what a dead owner had already spread.
//
// An owner starts again from its final position, so this is a guess that the two have seen the same certificates.
// A wrong guess is only a fork of that lane, but one that wins delays the owner. So there is none
// unless the last certificate has had time to reach all, or they wait for it.
func (t *Term[P]) resume(before *Term[P]) {
	t.carried = carryOver{before.config.Term, map[int]seam{}}
	age := t.now - before.cuts.finalAt
	shared := before.cuts.final == nil || age >= t.limits.RoundTrip || t.config.Abstained || t.config.Drained && age >= t.limits.RoundTrip/2
	if !shared {
		return
	}
	var silent members
	for _, id := range t.config.Silent {
		silent.add(indexOf(t.config.Roster, id))
	}
	for i := range before.lanes {
		if i == t.self {
			continue
		}
		old := &before.lanes[i]
		t.carried.seams[i] = seam{old: old.final}
		for b := old.soleHeld(&old.final, t.self); b != nil; b = old.soleHeld(&b.to, t.self) {
			if silent.has(i) && (b.holders&^silent).count() < t.quorum {
				break // The whole backlog would wait while some fetch it, and standbys carry its reports anyway.
			}
			t.renumber(i, b.ID)
		}
	}
}

// renumber takes a batch of the term before under its new id, if it continues what has been guessed of a peer's lane.
func (t *Term[P]) renumber(peer int, old ID) {
	if at, guessed := t.carried.seams[peer]; guessed && at.old == old.From && old.Owner == t.lanes[peer].owner && t.heirloom(&old) != nil {
		id := ID{old.Owner, at.renewed, old.Length, old.Digest}
		_ = t.onBatch(peer, &pb.LaneBatch{Id: id.Append(nil)}) // It was checked when it first came.
		t.carried.seams[peer] = seam{old.To(), id.To()}
	}
}

// onEarlierTerm takes a batch that was on its way when its term ended.
func (t *Term[P]) onEarlierTerm(peer int, m *pb.LaneMessage) error {
	err := t.onLateBatch(peer, m.GetBatch())
	if id, malformed := parseID(m.GetBatch().GetId()); malformed == nil && m.Term == t.carried.from {
		t.renumber(peer, id)
	}
	return err
}

// soleHeld returns the batch after a position that a member has acked as its holder, or nil unless there is just one.
func (l *lane[P]) soleHeld(at *Position, member int) (sole *batch[P]) {
	i, _ := sort.Find(len(l.batches), func(i int) int { return at.compare(&l.batches[i].From) })
	for ; i < len(l.batches) && l.batches[i].From == *at; i++ {
		if b := l.batches[i]; b.holders.has(member) {
			if sole != nil {
				return nil
			}
			sole = b
		}
	}
	return sole
}
