package lanes

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// renumbered returns batches as their owner puts them back in a new term.
func renumbered(batches []parcel) (again []parcel) {
	var at Position
	for _, b := range batches {
		b.From = at
		again, at = append(again, b), b.To()
	}
	return again
}

// succeed enters the second term with the lock of a cut's block.
func (v *voter) succeed(lock signedCut) {
	v.sent = nil
	v.Term = NewTerm(v.time, Config[*pb.Batch]{Signer: cluster.Signer(c7), Roster: roster, Term: 2, Limits: limits, Host: v, Locked: lock.Hash}, v.Term)
	v.flush()
}

func TestANewTermAcksWhatFollowsTheLockOnceAllCanHaveThat(t *testing.T) {
	for name, c := range map[string]struct {
		wait     time.Duration
		unlocked bool
		want     int
	}{"settled": {limits.RoundTrip / 2, false, 2}, "just cut": {limits.RoundTrip/2 - ms, false, 0}, "cut further": {limits.RoundTrip / 2, true, 0}} {
		v, first := opened(t)
		lane := chain(c2, 3, 100, "a")
		v.due(lane...)
		lock := v.confirmed(v.final(first).child(lane[0]))
		if c.unlocked {
			v.confirmed(lock.child(lane[1]))
		}
		v.wait(c.wait)
		if v.succeed(lock); v.ackedPrefix(renumbered(lane[1:])) != c.want {
			t.Errorf("%s: it did not ack just %d batches", name, c.want)
		}
	}
}

func TestABatchThatComesATermLateContinuesTheGuess(t *testing.T) {
	v, first := opened(t)
	lane := chain(c2, 4, 100, "a")
	v.due(lane[:2]...)
	lock := v.confirmed(first.child(lane[0]))
	v.wait(limits.RoundTrip)
	v.succeed(lock)
	v.hear(BatchMessage(1, 1, lane[2].ID, lane[2].wire), c2)
	if v.hear(BatchMessage(1, 1, lane[3].ID, lane[3].wire), c3); v.ackedPrefix(renumbered(lane[1:])) != 2 {
		t.Error("it must ack the one that came from its owner, and no more")
	}
}

func TestAnOwnerPutsBackItsLockedBatchesOnlyIfTheOpeningLeavesThemOut(t *testing.T) {
	for kept, height := range map[bool]uint64{true: openingHeight + 2, false: openingHeight + 1} {
		v, first := opened(t)
		own := makeBatch(c7, Position{}, 100, "a")
		v.Offer(v.time, own.wire, own.Length, own.wire)
		v.acked([]parcel{own}, c2, c3, c4, c5)
		v.succeed(v.confirmed(first.child(own)))
		wire := opening().Wire
		wire.Term, wire.Height = 2, height
		signed := SignCut(cluster.Signer(c2), wire)
		v.hear(CutMessage(1, 2, signed), c2)
		again := len(v.take(isBatch)) > 0
		v.Certified(v.time, height, ident.Sum(signed.Cut))
		if v.flush(); again == kept || len(v.last.Passed) > 0 != kept {
			t.Errorf("kept %t: sent again %t, and passed %v", kept, again, v.last.Passed)
		}
	}
}

func TestANewTermGuessesNeitherBranchOfAFork(t *testing.T) {
	v, _ := opened(t)
	lane := chain(c2, 2, 100, "a")
	rival := makeBatch(c2, lane[0].To(), 100, "b")
	v.give(lane[0], lane[1], rival)
	v.sent = nil
	v.enter(c7, 2)
	if v.flush(); v.ackedPrefix(lane) != 1 || v.ackedPrefix([]parcel{rival}) != 0 {
		t.Error("it must ack the batch before the fork, and no more")
	}
}
