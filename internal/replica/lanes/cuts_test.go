package lanes

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/accuse"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestTheDeadlineCoversFourHopsAndAStall(t *testing.T) {
	for n, want := range map[int]time.Duration{7: 75 * ms, 31: 106 * ms} {
		if got := NewLimits(500*ms, 5000, n).Deadline.Round(ms); got != want {
			t.Errorf("for %d controllers it is %v", n, got)
		}
	}
}

func TestACutWaitsUntilItsBatchesAreDue(t *testing.T) {
	v, first := opened(t)
	lane := chain(c2, 1, 100, "a")
	cut := first.child(lane...)
	v.give(lane...)
	v.acked(lane, c1, c2, c3)
	if v.hear(cut.message, c1, c2); v.admitted(cut) {
		t.Error("it admitted a batch with four acks")
	}
	if v.acked(lane, c4); !v.admitted(cut) || len(v.last.Admitted) != 1 {
		t.Error("it did not admit the cut")
	}
}

func TestACutThatDoesNotFollowItsParentIsNotAdmitted(t *testing.T) {
	lane := chain(c2, 2, 100, "a")
	for name, spoil := range map[string]func(*voter, *pb.Cut){
		"another parent":  func(_ *voter, c *pb.Cut) { c.Parent = make([]byte, 32) },
		"a later height":  func(_ *voter, c *pb.Cut) { c.Height++ },
		"an earlier time": func(_ *voter, c *pb.Cut) { c.Time = -1 },
		"a wrong clock":   func(v *voter, _ *pb.Cut) { v.untimely = true },
		"a skipped batch": func(_ *voter, c *pb.Cut) { c.From[1] = WirePositions([]Position{lane[0].To()})[0] },
	} {
		v, first := opened(t)
		v.due(lane...)
		wire := first.draft()
		spoil(v, wire)
		cut := sign(wire)
		if v.hear(cut.message, c1, c2); v.admitted(cut) {
			t.Errorf("it admitted a cut with %s", name)
		}
	}
}

func TestACutThatNoHonestPeerSendsIsAnOffence(t *testing.T) {
	first, long := opening(), chain(c2, 2, BlockLength/2+1, "a")
	by := func(signer ident.Member, spoil func(*pb.Cut)) *pb.PeerMessage {
		wire := first.draft(long[0])
		wire.Epoch, wire.Term = 1, 1
		spoil(wire)
		return CutMessage(1, 1, SignCut(cluster.Signer(signer), wire))
	}
	for name, m := range map[string]*pb.PeerMessage{
		"another signer":        by(c2, func(*pb.Cut) {}),
		"another term":          by(c1, func(c *pb.Cut) { c.Term = 8 }),
		"more than a block":     by(c1, func(c *pb.Cut) { c.Batches = first.draft(long...).Batches }),
		"a stranger's lane":     by(c1, func(c *pb.Cut) { c.Batches[0].Owner = 8 }),
		"too few lanes":         by(c1, func(c *pb.Cut) { c.From = c.From[1:] }),
		"padding":               by(c1, func(c *pb.Cut) { c.From[0].Link = make([]byte, 600) }),
		"a lock but no opening": by(c1, func(c *pb.Cut) { c.Lock = &pb.Certificate{} }),
		"an opening in mid-lane": by(c1, func(c *pb.Cut) {
			c.Handovers, c.From[0].Count = first.Wire.Handovers, 1
		}),
	} {
		if newVoter(t, c7).Receive(0, c2, m.GetLane()) == nil {
			t.Errorf("a cut with %s passes", name)
		}
	}
}

func TestAFalseOpeningIsHeldAgainstWhoeverAcksItButNotWhoeverShowsIt(t *testing.T) {
	v := newVoter(t, c7)
	v.fake = true
	if v.hear(RivalMessage(1, 1, opening().message.GetLane().GetCut()), c2); !v.Lied() {
		t.Error("the leader is not held to have lied")
	}
	if v.Receive(0, c1, opening().message.GetLane()) == nil || v.Opening() != nil {
		t.Error("the opening passes")
	}
}

func TestThreeAcksAdmitACutAndItsAncestorsWhateverTheVoterFinds(t *testing.T) {
	v, first := opened(t)
	v.untimely = true
	missed := first.child()
	waiting := missed.child(chain(c2, 1, 100, "not due")...)
	last := waiting.child()
	v.hear(waiting.message, c1)
	if v.hear(last.message, c1, c2); v.admitted(last) {
		t.Error("two liars had a cut admitted")
	}
	if v.hear(last.message, c3); !v.admitted(last) || !v.admitted(waiting) {
		t.Error("three acks did not admit the cut and its parent")
	}
	if v.hear(missed.message, c3); !v.admitted(missed) {
		t.Error("an ancestor that came late was not admitted")
	}
}

func TestShortCutsAreHeldToAQuarterMoreThanAnHonestLeadersRate(t *testing.T) {
	v, cut := opened(t)
	for range 200 {
		cut = cut.child()
		v.hear(cut.message, c1)
	}
	saved := int(limits.Deadline / limits.Interval)
	if got := len(v.cutsSent()); got != saved {
		t.Errorf("%d were admitted at once, not %d", got, saved)
	}
	if v.wait(100 * limits.Interval); len(v.cutsSent())-saved < 124 || len(v.cutsSent())-saved > 125 {
		t.Errorf("%d more were admitted in 100 intervals", len(v.cutsSent())-saved)
	}
}

func TestALongCutPaysForTheShortOneThatMadeWayForIt(t *testing.T) {
	v, cut := opened(t)
	var at Position
	for i := range 100 {
		b := makeBatch(c2, at, []evidence.Work{MinLength, BlockLength}[i%2], "a")
		v.acked([]parcel{b}, c1, c2, c3, c4)
		cut, at = cut.child(b), b.To()
		if v.hear(cut.message, c1); !v.admitted(cut) {
			t.Fatalf("cut %d waits", i)
		}
	}
}

func TestRivalCutsAreShownToAllAndProveTheLie(t *testing.T) {
	v, first := opened(t)
	cut := v.final(first.child())
	v.Applied(cut.Wire.Height + 1)
	wire := first.draft()
	wire.Time++
	rival := sign(wire)
	v.hear(rival.message, c2, c3, c4)
	if v.admitted(rival) || !v.Lied() || len(v.take(isRival)) != 2 {
		t.Error("the rival must not be admitted, and both must be shown once")
	}
	verdict, err := accuse.Verify(cluster.Plan, accuse.DoubleProposal(v.last.Rivals[0], v.last.Rivals[1]))
	if err != nil || verdict.Member != c1 {
		t.Errorf("the proof gives %v, %v", verdict, err)
	}
}

func TestACutThatIsShownIsNotThereforeAcked(t *testing.T) {
	v, first := opened(t)
	cut := first.child(chain(c2, 1, 100, "not due")...)
	if v.hear(RivalMessage(1, 1, cut.message.GetLane().GetCut()), c2, c3, c4, c5); v.admitted(cut) || v.Lied() {
		t.Error("it took four peers' evidence for acks, or one cut for two")
	}
}

func TestAnOldOpeningIsNotItsOwnRival(t *testing.T) {
	v, first := opened(t)
	v.Applied(openingHeight + 2*keptCuts)
	if v.hear(first.message, c5); v.Lied() {
		t.Error("the leader is held to have lied")
	}
}

func TestCutsAreKeptOnlyUpToTheHorizonAndReadOnlyUpToAnAllowance(t *testing.T) {
	v, first := opened(t)
	at := func(height uint64) signedCut {
		wire := first.draft()
		wire.Height = height
		return sign(wire)
	}
	near, far := at(openingHeight+limits.horizon), at(openingHeight+limits.horizon+1)
	v.hear(far.message, c1, c2, c3)
	if v.hear(near.message, c1, c2, c3); v.admitted(far) || !v.admitted(near) {
		t.Error("the horizon is misplaced")
	}
	for range parsedCutBytes/len(far.message.GetLane().GetCut().Cut) + 1 {
		must.Pass(t, v.Receive(0, c1, far.message.GetLane()))
	}
	next := at(openingHeight + 5)
	if v.hear(next.message, c1, c2, c3); v.admitted(next) {
		t.Error("it still reads that peer's new cuts")
	}
	v.beats(1)
	next = at(openingHeight + 7)
	if v.hear(next.message, c1, c2, c3); !v.admitted(next) {
		t.Error("the allowance is not renewed")
	}
}

func TestCutsWithoutACertificateAreForwardedAgainWithTheFinalOne(t *testing.T) {
	v, first := opened(t)
	final := v.final(first.child())
	v.sent = nil
	if v.beats(3); len(v.sent) != 0 {
		t.Error("it repeats itself while nothing waits")
	}
	waiting := v.confirmed(final.child())
	v.sent = nil
	if v.beats(2); !v.admitted(final) || !v.admitted(waiting) || v.admitted(first) {
		t.Errorf("it sent %d cuts", len(v.cutsSent()))
	}
}

func TestARestartedVoterLearnsTheFinalPositionsFromAnyCut(t *testing.T) {
	lane := chain(c2, 3, BlockLength, "a")
	cut := opening().child(lane[0]).child(lane[1])
	v := newVoter(t, c7)
	v.Certified(0, cut.Wire.Height, cut.Hash)
	v.give(lane[2])
	if v.hear(cut.message, c2, c3, c4); v.ackedPrefix(lane[2:]) != 1 {
		t.Error("it does not ack the next batch")
	}
}

func TestTheClockRunsFromTheOldestDueBatchUntilFiveAckItsCut(t *testing.T) {
	v, first := opened(t)
	if v.Owed() != 2*limits.Heartbeat {
		t.Errorf("an idle leader owes from %v", v.Owed())
	}
	a, b := chain(c2, 2, 100, "a"), chain(c3, 1, 100, "b")
	for _, batch := range []parcel{a[0], b[0], a[1]} {
		v.wait(ms)
		v.due(batch)
	}
	cut := first.child(a[0])
	if v.hear(cut.message, c1, c2, c3); v.Owed() != ms {
		t.Errorf("with four acks it owes from %v", v.Owed())
	}
	if v.hear(cut.message, c4); v.Owed() != 2*ms {
		t.Errorf("with five it owes from %v", v.Owed())
	}
	v.wait(10 * ms)
	if cut = v.confirmed(cut.child()); v.Owed() != 2*ms {
		t.Errorf("an empty cut has moved the clock to %v", v.Owed())
	}
	if cut = v.confirmed(cut.child(b[0])); v.Owed() != 3*ms {
		t.Errorf("the last batch is owed from %v", v.Owed())
	}
	if v.confirmed(cut.child(a[1])); v.Owed() != v.time+2*limits.Heartbeat {
		t.Errorf("with nothing due it owes from %v", v.Owed())
	}
}

func TestTheClockTimesOnlyWhatTheLeaderCanName(t *testing.T) {
	v, first := opened(t)
	lane, rival := chain(c2, 2, 100, "a"), chain(c2, 2, 100, "b")
	if v.due(lane[1]); v.Owed() != 2*limits.Heartbeat {
		t.Error("a batch behind a gap is timed")
	}
	v.wait(10 * ms)
	v.due(lane[0])
	v.wait(ms)
	v.due(rival...)
	if v.confirmed(first.child(lane[0])); v.Owed() != 10*ms {
		t.Errorf("a batch is timed from %v, though its predecessor fell due at 10 ms", v.Owed())
	}

	v, first = opened(t)
	v.due(lane...)
	if v.confirmed(first.child(rival[0])); v.Owed() != 2*limits.Heartbeat {
		t.Error("a branch that lost is still timed")
	}
}

func leading(tb testing.TB) *voter {
	v := newVoter(tb, c1)
	v.Open(0, Opening{Handovers: []*pb.Vote{{Kind: cert.Handover}}, Height: openingHeight - 1})
	v.wait(limits.Interval)
	v.sent = nil
	return v
}

func TestTheLeaderNamesWhatIsDueOldestFirstOnceInAnInterval(t *testing.T) {
	v, a, b := leading(t), chain(c2, 3, 100, "a"), chain(c3, 2, 100, "b")
	v.give(b[1])
	for _, batch := range []parcel{a[0], b[0], a[1]} {
		v.acked([]parcel{batch}, c2, c3, c4, c5) // It needs no data.
		v.wait(ms)
	}
	if cuts := v.cutsSent(); len(cuts) != 1 || !slices.Equal(cuts[0].Batches, idsOf(a[0])) {
		t.Fatalf("the first batch did not get a cut at once, or %d did", len(cuts))
	}
	v.wait(limits.Interval - 3*ms)
	if cuts := v.cutsSent(); len(cuts) != 2 || !slices.Equal(cuts[1].Batches, idsOf(b[0], a[1])) {
		t.Errorf("the next of %d cuts names %v", len(cuts), cuts[len(cuts)-1].Batches)
	}
}

func TestTheLeaderSignsFullCutsAtOnceAndEmptyOnesEachHeartbeat(t *testing.T) {
	v := leading(t)
	v.acked(chain(c2, 7, BlockLength/2, "a"), c2, c3, c4, c5)
	if got := len(v.cutsSent()); got != 3 {
		t.Errorf("it signed %d cuts at once", got)
	}
	v.wait(limits.Interval + 2*limits.Heartbeat)
	if cuts := v.cutsSent(); len(cuts) != 6 || cuts[3].Length != BlockLength/2 || cuts[4].Length != 0 {
		t.Errorf("it signed %d in all", len(cuts))
	}
	v.Resign()
	if v.wait(2 * limits.Heartbeat); len(v.cutsSent()) != 6 {
		t.Error("it signs after it has resigned")
	}
}

func FuzzReceive(f *testing.F) {
	lane := chain(c2, 1, 100, "a")
	for _, m := range []*pb.PeerMessage{
		BatchMessage(1, 1, lane[0].ID, lane[0].wire), AcksMessage(1, 1, idsOf(lane...), idsOf(lane...), true), FetchMessage(1, 1, idsOf(lane...)),
		opening().message, opening().child(lane...).message, RivalMessage(1, 1, opening().child().message.GetLane().GetCut()),
	} {
		f.Add(must.Get(m.GetLane().MarshalVT()))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		m := new(pb.LaneMessage)
		if m.UnmarshalVT(raw) != nil {
			return
		}
		v, _ := opened(t)
		for _, peer := range []ident.Member{c1, c2} {
			_ = v.Receive(0, peer, m)
		}
		if v.beats(2); v.Owed() != 2*limits.Heartbeat {
			t.Errorf("two peers moved the clock to %v", v.Owed())
		}
	})
}

func TestCutsThatLeadNowhereTakeLittleMemoryAndKeepNoTrueCutOut(t *testing.T) {
	v, first := opened(t)
	junk := chain(c2, int(BlockLength/MinLength), MinLength, "junk")
	for ahead := range uint64(100) {
		wire := first.draft(junk...)
		wire.Height += 100 + ahead
		v.hear(sign(wire).message, c1)
		v.Retry(v.time, v.lags)
	}
	size := 0
	for _, c := range v.cuts.byHeight {
		size += len(c.signed.Cut)
	}
	if size > 2<<20 {
		t.Errorf("it holds %d bytes of them", size)
	}
	cut := first.child()
	if v.hear(cut.message, c2); !v.admitted(cut) {
		t.Error("a true cut was not taken from another peer")
	}
	rival := first.draft()
	rival.Time++
	if v.hear(sign(rival).message, c1); !v.Lied() {
		t.Error("a rival went unnoticed")
	}
}

func TestAdmittedCutsLeaveRoomForMore(t *testing.T) {
	v, cut := opened(t)
	lane := chain(c2, int(BlockLength/MinLength), MinLength, "a")
	for range 2 * waitingCutBytes / mostCutBytes {
		cut = cut.child(lane...)
		v.hear(cut.message, c1, c2, c3)
		if v.Retry(v.time, v.lags); !v.admitted(cut) {
			t.Fatal("the leader's own copy was dropped")
		}
		v.sent = nil
	}
}
