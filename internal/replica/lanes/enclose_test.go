package lanes

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func (b parcel) sealedBy(signer ident.Member, term uint64) *pb.LaneBatch {
	return laneBatch(&b.ID, b.wire, Seal(cluster.Signer(signer), 1, term, b.ID))
}

func (v *voter) giveSealed(batches ...parcel) {
	for _, b := range batches {
		v.hear(SealedBatchMessage(1, 1, b.ID, b.wire, b.sealedBy(b.Owner, 1).Seal), b.Owner)
	}
}

func (c signedCut) enclosing(batches ...*pb.LaneBatch) *pb.PeerMessage {
	signed := c.message.GetLane().GetCut()
	return CutMessage(1, 1, &pb.SignedCut{Cut: signed.Cut, Signature: signed.Signature, Enclosed: batches})
}

func TestTheLeaderEnclosesShortBatchesThatAreNotDueWhileTheCutStaysShort(t *testing.T) {
	v, due, a, b := leading(t), chain(c2, 1, 100, "due"), chain(c3, 4, shortLength/2, "a"), chain(c4, 1, 100, "b")
	v.giveSealed(chain(c5, 1, 100, "first")...)
	if len(v.cutsSent()) != 1 {
		t.Fatal("it waited for a short batch to fall due")
	}
	v.sent = nil
	v.giveSealed(slices.Concat(a, b, chain(c6, 1, shortLength+1, "long"))...)
	v.acked(due, c2, c3, c4, c5)
	v.wait(limits.Interval)
	cut := v.take(func(m *pb.LaneMessage) bool { return m.GetCut() != nil })[0].Body.GetLane().GetCut()
	if got := v.lead.last.Batches; len(got) != 5 || got[0] != due[0].ID || !slices.Contains(got, b[0].ID) || len(cut.Enclosed) != 4 {
		t.Errorf("it names %v, and encloses %d", got, len(cut.Enclosed))
	}
}

func TestTheLeaderEnclosesNothingThatAVoterWouldRefuseOrThatItHasNotAcked(t *testing.T) {
	v, unsealed := leading(t), chain(c2, 1, 100, "a")[0]
	v.hear(SealedBatchMessage(1, 1, unsealed.ID, unsealed.wire, unsealed.sealedBy(c3, 1).Seal), c2)
	v.convicted = c4
	v.acked(chain(c5, 1, 100, "not held"), c5)
	v.lanes[3].tokens.spend(v.time, Window, Window, 1)
	v.giveSealed(chain(c4, 1, shortLength, "over its rate")...)
	v.acked(chain(c6, 1, 100, "due"), c2, c3, c4, c5)
	if v.wait(2 * limits.Interval); len(v.cutsSent()) != 1 || len(v.lead.last.Batches) != 1 {
		t.Errorf("it names %v", v.lead.last.Batches)
	}
}

func TestAVoterAdmitsAnEnclosedBatchAtOnceAndPassesOnOnlyTheCut(t *testing.T) {
	v, first := opened(t)
	lane := chain(c2, 2, 100, "a")
	cut := first.child(lane...)
	v.give(lane[0])
	if v.hear(cut.message, c2); v.admitted(cut) {
		t.Error("it admitted a cut of batches that it merely holds or lacks")
	}
	v.sent = nil
	v.hear(cut.enclosing(lane[0].sealedBy(c2, 1), lane[1].sealedBy(c2, 1)), c1)
	if _, ready := v.Ready(cut.Wire.Height); !ready || v.ackedPrefix(lane[1:]) != 1 || v.unpacked != 2 {
		t.Error("the cut is not ready, or it does not say that it holds the batch, or unpacked one twice")
	}
	if sent := v.take(func(m *pb.LaneMessage) bool { return m.GetCut() != nil }); len(sent) != 1 || sent[0].Body.GetLane().GetCut().Enclosed != nil {
		t.Errorf("it sent %v", sent)
	}
}

func TestALeaderCannotWriteIntoAnothersLaneOrEncloseMuch(t *testing.T) {
	first, b, long := opening(), chain(c2, 1, 100, "a")[0], chain(c2, 1, enclosingLength+1, "long")[0]
	altered := b.sealedBy(c2, 1)
	altered.Batch = long.wire
	many, sealed := chain(c2, 22, MinLength, "many"), []*pb.LaneBatch(nil)
	for _, b := range many {
		sealed = append(sealed, b.sealedBy(c2, 1))
	}
	for name, c := range map[string]struct {
		from ident.Member
		m    *pb.PeerMessage
	}{
		"its own seal":          {c1, first.child(b).enclosing(b.sealedBy(c1, 1))},
		"another term's seal":   {c1, first.child(b).enclosing(b.sealedBy(c2, 8))},
		"other content":         {c1, first.child(b).enclosing(altered)},
		"a batch not named":     {c1, first.child(b).enclosing(long.sealedBy(c2, 1))},
		"a long cut":            {c1, first.child(long).enclosing(long.sealedBy(c2, 1))},
		"too many":              {c1, first.child(many...).enclosing(sealed...)},
		"a voter that encloses": {c3, first.child(b).enclosing(b.sealedBy(c2, 1))},
	} {
		v, _ := opened(t)
		err := v.Receive(0, c.from, c.m.GetLane())
		if v.flush(); err == nil && !v.Lied() || len(v.cutsSent()) != 1 {
			t.Errorf("%s passes", name)
		}
	}
}

func TestTheLeaderEnclosesNoMoreBatchesThanAVoterTakes(t *testing.T) {
	v := leading(t)
	v.giveSealed(chain(c5, 1, 100, "first")...)
	v.giveSealed(chain(c2, 40, MinLength, "many")...)
	if v.wait(limits.Interval); len(v.lead.last.Batches) != 21 {
		t.Errorf("it names %d", len(v.lead.last.Batches))
	}
}

// A false seal shows that it was checked.
func TestSealsAreCheckedOnlyForTheNextCutToAdmit(t *testing.T) {
	v, first := opened(t)
	b, next := chain(c2, 1, 100, "a")[0], first.child()
	if v.hear(next.child(b).enclosing(b.sealedBy(c1, 1)), c1); v.Lied() {
		t.Error("it checked a seal ahead of its turn")
	}
	if v.hear(next.message, c1); !v.Lied() {
		t.Error("the false seal passes")
	}
}

// Otherwise a leader could put seconds of a fellow's forgeries ahead of every honest batch, and never be late.
func TestEnclosuresReachNoFurtherThanTheLanesWindow(t *testing.T) {
	v, cut := opened(t)
	var cuts []signedCut
	for _, b := range chain(c2, int(Window/enclosingLength)+1, enclosingLength, "a") {
		cut = cut.child(b)
		cuts = append(cuts, cut)
		v.hear(cut.enclosing(b.sealedBy(c2, 1)), c1)
		v.wait(limits.Interval)
	}
	if v.admitted(cut) || !v.admitted(cuts[len(cuts)-2]) {
		t.Fatalf("it admitted %d cuts", len(v.cutsSent())-1)
	}
	if v.final(cuts[0]); !v.admitted(cut) || v.Lied() {
		t.Error("the cut was not admitted once the window had moved")
	}
}

func TestTheLeaderLeavesHalfAWindowForVotersThatHearLateOfACertificate(t *testing.T) {
	for _, c := range []struct {
		length evidence.Work
		fit    uint64
	}{{MinLength, WindowBatches / 2}, {shortLength, uint64(Window / 2 / shortLength)}} {
		v := leading(t)
		v.giveSealed(chain(c2, int(c.fit)+5, c.length, "a")...)
		if v.wait(2 * time.Second); v.lead.last.To[1].Count != c.fit {
			t.Errorf("it enclosed %d batches of length %d", v.lead.last.To[1].Count, c.length)
		}
	}
}

func TestAcksThatNobodyWaitsForAreHeldForAVoteToTravelWith(t *testing.T) {
	b := chain(c2, 1, 100, "a")[0]
	for m, wait := range map[*pb.PeerMessage]time.Duration{
		SealedBatchMessage(1, 1, b.ID, b.wire, b.sealedBy(c2, 1).Seal): limits.Interval, opening().child().message: limits.Tick,
	} {
		v, _ := opened(t)
		v.wait(limits.Interval)
		must.Pass(t, v.Receive(v.time, c2, m.GetLane()))
		if out := v.Flush(v.time, false); len(out.Send) != 0 || out.Wake != v.time+wait || len(v.Flush(out.Wake, false).Send) != 1 {
			t.Errorf("it sends %d messages at once, and wakes after %v", len(out.Send), out.Wake-v.time)
		}
	}
}

func TestAShortBatchGoesAtOnceOnlyToTheLeader(t *testing.T) {
	receivers := func(v *voter) (to [][]ident.Member) {
		for _, m := range v.take(isBatch) {
			to = append(to, m.To)
		}
		v.sent = nil
		return to
	}
	for name, release := range map[string]func(*voter){
		"an interval":  func(v *voter) { v.wait(limits.Interval) },
		"a vote":       func(v *voter) { v.sent = v.Flush(v.time, true).Send },
		"a long batch": func(v *voter) { v.offer(shortLength+1, "long") },
	} {
		v, _ := opened(t)
		v.wait(limits.Interval)
		v.own.proven = true
		b := makeBatch(v.config.Signer.ID, Position{}, 100, "a").wire
		v.Offer(v.time, b, 100, b)
		v.sent = v.Flush(v.time, false).Send
		if len(v.sent) != 1 || !slices.Equal(receivers(v)[0], []ident.Member{c1}) {
			t.Fatal("it did not send the batch to the leader alone")
		}
		release(v)
		if to := receivers(v); len(to) == 0 || len(to[0]) != 5 || slices.Contains(to[0], c1) {
			t.Errorf("after %s it went to %v", name, to)
		}
	}
}
