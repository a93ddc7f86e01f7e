package lanes

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestMalformedMessagesAreOffences(t *testing.T) {
	b, first := chain(c2, 1, 100, "a")[0], opening()
	acks := func(spoil func(id []byte) []byte) *pb.PeerMessage {
		m := AcksMessage(1, 1, idsOf(b), nil, false)
		m.GetLane().GetAcks().Held = spoil(b.Append(nil))
		return m
	}
	batch := func(spoil func(*parcel)) *pb.PeerMessage {
		p := chain(c2, 1, 100, "a")[0]
		spoil(&p)
		return BatchMessage(1, 1, ID{p.Owner, p.From, p.Length, Digest(p.wire, p.Length)}, p.wire)
	}
	cut := func(spoil func(*pb.Cut)) *pb.PeerMessage {
		wire := first.draft(b)
		wire.Epoch, wire.Term = 1, 1
		spoil(wire)
		return CutMessage(1, 1, SignCut(cluster.Signer(c1), wire))
	}
	for name, m := range map[string]*pb.PeerMessage{
		"a short id":                 acks(func(id []byte) []byte { return id[1:] }),
		"batch number 0":             acks(func(id []byte) []byte { return slices.Replace(id, 11, 12, 0) }),
		"an end before its start":    acks(func(id []byte) []byte { return slices.Replace(id, 19, 20, 99) }),
		"a short root":               batch(func(p *parcel) { p.wire.Root = nil }),
		"a long signature":           batch(func(p *parcel) { p.wire.Signature = make([]byte, 1000) }),
		"a stranger's batch":         batch(func(p *parcel) { p.Owner = 8 }),
		"a cut of another epoch":     cut(func(c *pb.Cut) { c.Epoch++ }),
		"a short parent":             cut(func(c *pb.Cut) { c.Parent = nil }),
		"a short digest":             cut(func(c *pb.Cut) { c.Batches[0].Digest = nil }),
		"a batch that has no length": cut(func(c *pb.Cut) { c.Batches[0].Length = 0 }),
		"a rival without signature":  RivalMessage(1, 1, &pb.SignedCut{Cut: first.message.GetLane().GetCut().Cut}),
		"nothing":                    wrap(&pb.LaneMessage{Epoch: 1, Term: 1}),
	} {
		if newVoter(t, c7).Receive(0, c2, m.GetLane()) == nil {
			t.Errorf("%s passes", name)
		}
	}
}

func TestWhatConcernsNoLaneOfThisTermIsIgnored(t *testing.T) {
	v, first := opened(t)
	stranger, final, unheld := chain(8, 1, 100, "a"), chain(c2, 1, 100, "a"), chain(c3, 1, 100, "a")
	v.final(first.child(final...))
	v.acked(unheld, c3)
	v.sent = nil
	v.give(final...)
	v.acked(slices.Concat(stranger, final), c1, c2, c3)
	v.acked(unheld, 8, 9, 10)
	if v.hear(FetchMessage(1, 1, idsOf(stranger[0], unheld[0])), c4); len(v.sent) != 0 || v.unpacked != 0 {
		t.Errorf("it sent %v", v.sent)
	}
	for self, term := range map[ident.Member]uint64{c7: 0, 8: 1} {
		v = &voter{tb: t}
		signer := cluster.Signer(c7)
		signer.ID = self
		v.Term = NewTerm(0, Config[*pb.Batch]{Signer: signer, Roster: roster, Term: term, Limits: limits, Host: v}, nil)
		if v.give(unheld...); v.Room(Reach) != 0 || v.unpacked != 0 {
			t.Errorf("c%d takes part in term %d", self, term)
		}
	}
}

func TestABatchIsAckedOnceAndOnlyIfThereIsReasonTo(t *testing.T) {
	v, lane, rumour := newVoter(t, c7), chain(c2, 1, 100, "a"), chain(c3, 1, 100, "a")
	v.give(lane...)
	v.acked(lane, c1, c2, c3, c4, c5, c6, c6)
	if held, echoed := v.acksOf(lane[0]); held != 1 || echoed != 0 || len(v.lanes[1].due) != 1 {
		t.Errorf("it acked %d times, and echoed %d", held, echoed)
	}
	v.acked(rumour, c3)
	v.beats(3)
	if held, echoed := v.acksOf(rumour[0]); held+echoed != 0 {
		t.Error("it repeats an ack that it never made")
	}
}

func TestAPeersAcksGetTheirRoomBackAsTheLaneMoves(t *testing.T) {
	v, cut := opened(t)
	for _, b := range chain(c2, limits.acks+1, MinLength, "a") {
		v.sent = nil
		v.acked([]parcel{b}, c2, c3, c3, c4)
		if _, echoed := v.acksOf(b); echoed != 1 {
			t.Fatalf("the acks of batch %d were dropped", b.From.Count)
		}
		cut = v.final(cut.child(b))
	}
}

func TestABatchOfAnEarlierTermIsKnownOnlyWithItsOwnerAndLength(t *testing.T) {
	v, b := newVoter(t, c7), chain(c2, 1, 100, "a")[0]
	v.give(b)
	v.enter(c7, 2)
	stolen, longer := b, b
	stolen.Owner, longer.Length = c3, b.Length+1
	for _, p := range []parcel{stolen, longer} {
		if v.hear(BatchMessage(1, 2, p.ID, nil), p.Owner); v.ackedPrefix([]parcel{p}) != 0 {
			t.Errorf("it holds %v", p.ID)
		}
	}
}

func TestOnlyTheTrueParentOfAnAdmittedCutIsAdmittedWithIt(t *testing.T) {
	v, first := opened(t)
	v.untimely = true
	parent := first.child()
	v.hear(parent.child().message, c1)
	if v.hear(parent.message, c1); v.admitted(parent) {
		t.Error("a child that only the leader acks admitted its parent")
	}
	v, _ = opened(t)
	v.untimely = true
	v.hear(parent.child().message, c1, c2, c3)
	other := first.child(chain(c2, 1, 100, "a")...)
	if v.hear(other.message, c1); v.admitted(other) {
		t.Error("it admitted the parent's rival")
	}
}

func TestCutsThatComeLateMoveNothingBack(t *testing.T) {
	v, first := opened(t)
	lane := chain(c2, 2, 100, "a")
	v.due(lane...)
	early := first.child(lane[0])
	v.Certified(0, early.Wire.Height, early.Hash)
	late := v.final(early.child(lane[1]))
	v.wait(ms)
	if v.confirmed(early); v.lanes[1].final != lane[1].To() || v.Owed() != limits.idle {
		t.Errorf("the lane is at %v, and the leader owes from %v", v.lanes[1].final, v.Owed())
	}
	if _, ready := v.Ready(early.Wire.Height); ready {
		t.Error("a cut is ready whose batch has been dropped")
	}
	v.Applied(late.Wire.Height + keptBatches)
	if _, ready := v.Ready(late.Wire.Height); ready {
		t.Error("it keeps the batches of old blocks")
	}
}

func TestOnlyAdmittedCutsAreForwardedAgainAndOnlySoMany(t *testing.T) {
	v, cut := opened(t)
	var cuts []signedCut
	for i := range 2 * keptCuts {
		if cut = cut.child(); i != 5 {
			v.confirmed(cut)
		}
		cuts = append(cuts, cut)
	}
	unacked := cut.child(chain(c2, 1, 100, "not due")...)
	v.hear(unacked.message, c1)
	v.sent = nil
	if v.beats(1); len(v.sent) != 0 {
		t.Error("it repeats cuts that have not waited a whole heartbeat")
	}
	if v.beats(1); len(v.cutsSent()) != keptCuts+1 || !v.admitted(cut) || v.admitted(cuts[5]) || v.admitted(unacked) {
		t.Errorf("it sent %d", len(v.cutsSent()))
	}
}

func TestAnOpeningIsNotBuiltOnUntilItIsAdmitted(t *testing.T) {
	v := newVoter(t, c7)
	v.untimely = true
	if v.hear(opening().message, c1); v.Opening() != nil {
		t.Error("it is")
	}
}

func TestAnEntryCountsForItsWorkOrItsBytesAndAPlanChangeForABlock(t *testing.T) {
	for _, c := range []struct {
		kind evidence.Kind
		size int
		want evidence.Work
	}{{evidence.KindProof, 32, 80}, {evidence.KindProof, 32_000, 1000}, {evidence.KindChange, 32, BlockLength}} {
		if got := Length(&evidence.Entry{Kind: c.kind, Raw: make([]byte, c.size)}); got != c.want {
			t.Errorf("kind %d with %d bytes has length %d", c.kind, c.size, got)
		}
	}
}
