package lanes

import (
	"sort"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// resume acks what the other owners are about to put back, without waiting for their word. That saves a hop at
// a change of leader, and commits what a dead owner had already spread.
//
// An owner starts again from its final position, so this is a guess that the two have seen the same certificates.
// A wrong guess is only a fork of that lane, but one that wins delays the owner. So there is none
// unless the lanes have stood still for a round trip, as they have when a leader was late.
func (t *Term[P]) resume(before *Term[P]) {
	if before.cuts.final != nil && t.now-before.cuts.finalAt < t.limits.RoundTrip {
		return
	}
	for i := range before.lanes {
		if i == t.self {
			continue
		}
		old, at := &before.lanes[i], Position{}
		for b := old.soleHeld(&old.final, t.self); b != nil; b = old.soleHeld(&b.to, t.self) {
			id := ID{old.owner, at, b.Length, b.Digest}
			_ = t.onBatch(i, &pb.LaneBatch{Id: id.Append(nil)}) // It was checked when it first came.
			at = id.To()
		}
	}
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
