package lanes

import (
	"slices"
	"sort"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// carryOver is what a term keeps of the one before, besides the contents of its batches.
type carryOver[P any] struct {
	// locked are the controller's own batches in blocks that were locked but not final, up to the height lockedAt.
	locked   []*batch[P]
	lockedAt uint64
	// from is the term before, and seams say for each lane how far its ids have been guessed.
	from  uint64
	seams map[int]seam
}

// seam is one place in a lane, by the numbering of the term before and of this one.
type seam struct{ old, renewed Position }

// resume takes over from the term before. Each owner puts back what follows its lock, since the opening will most likely keep that.
//
// The controller acks those batches without waiting for their owners' word. That saves two hops at a change of leader,
// and commits what a dead owner had already spread. It is a guess that the two have the same lock. A wrong guess is only
// a fork of that lane, but one that wins delays the owner. So there is none until the last cut has had time to be locked everywhere.
func (t *Term[P]) resume(before *Term[P]) {
	s, c := &before.cuts, &t.carried
	lock := s.byHash[t.config.Locked]
	if lock.height() <= s.final.height() || !lock.admitted {
		lock = s.final
	}
	*c = carryOver[P]{before.carried.locked, before.carried.lockedAt, before.config.Term, map[int]seam{}}
	if n := 1 + slices.IndexFunc(before.own.batches, func(b *batch[P]) bool { return b.to == lock.position(t.self) }); n > 0 {
		c.locked, c.lockedAt, before.own.batches = append(c.locked, before.own.batches[:n]...), lock.height(), before.own.batches[n:]
	}
	t.inherit(before)

	still := s.final == nil && lock == nil || t.now-s.finalAt >= t.limits.RoundTrip && lock == s.final
	if !still && (lock != s.newest || t.now-s.newestAt < t.limits.RoundTrip/2) {
		return
	}
	for i := range before.lanes {
		if i == t.self {
			continue
		}
		old, at := &before.lanes[i], lock.position(i)
		c.seams[i] = seam{old: at}
		for b := old.soleHeld(&at, t.self); b != nil; b = old.soleHeld(&b.to, t.self) {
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

// followOpening puts back the locked batches too, if the opening has left their blocks out.
func (t *Term[P]) followOpening(opening *heldCut[P]) {
	if c := &t.carried; opening.height() <= c.lockedAt {
		for _, b := range c.locked {
			t.place(b.content, b.Digest, b.holders)
		}
		c.locked = nil
	}
}

// passLocked gives the locked batches to the host once a block of this term is final. It sends again whatever that lacks.
func (t *Term[P]) passLocked(height uint64) {
	for _, b := range t.carried.locked {
		t.out.Passed, t.own.proven = append(t.out.Passed, Passed[P]{b.content.record, height}), true
	}
	t.carried.locked = nil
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
