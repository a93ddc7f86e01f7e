package lanes

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestABatchIsAckedOnlyOnceItContinuesItsLane(t *testing.T) {
	v, lane := newVoter(t, c7), chain(c2, 3, 100, "a")
	if v.give(lane[1:]...); v.ackedPrefix(lane[1:]) != 0 {
		t.Error("it acked a batch behind a gap")
	}
	if v.give(lane[0]); v.ackedPrefix(lane) != 3 || len(v.last.Acked) != 3 {
		t.Error("it did not ack them all once the gap was filled")
	}
}

func TestABatchCountsOnlyFromItsOwner(t *testing.T) {
	v, lane := newVoter(t, c7), chain(c2, 1, 100, "a")
	if v.hear(BatchMessage(1, 1, lane[0].ID, lane[0].wire), c3); v.unpacked != 0 {
		t.Error("c3 wrote into c2's lane")
	}
}

func TestABatchThatIsNotWhatItsIDSaysIsAnOffence(t *testing.T) {
	resized := func(entries ...[]byte) parcel {
		b := makeBatch(c2, Position{}, MinLength, "")
		b.wire.Entries = entries
		b.Digest = Digest(b.wire, b.Length)
		return b
	}
	altered, resigned, longer, others := chain(c2, 1, 100, "a")[0], chain(c2, 1, 100, "a")[0], chain(c2, 1, 100, "a")[0], chain(c3, 1, 100, "a")[0]
	altered.wire.Entries[0][0]++
	resigned.wire.Signature[0]++
	longer.Length++
	others.Owner = c2
	for name, b := range map[string]parcel{
		"another entry": altered, "another signature": resigned, "another length": longer, "another owner": others,
		"too many entries": resized(nil, nil), "too many bytes": resized(make([]byte, int(MinLength)*BytesPerWork+1)),
		"longer than a block": makeBatch(c2, Position{}, BlockLength+1, ""), "too short": makeBatch(c2, Position{}, MinLength-1, ""),
	} {
		if newVoter(t, c7).Receive(0, c2, BatchMessage(1, 1, b.ID, b.wire).GetLane()) == nil {
			t.Errorf("%s passes", name)
		}
	}
}

func TestALaneIsAckedOnlyWithinItsWindow(t *testing.T) {
	for _, c := range []struct {
		length evidence.Work
		fit    int
	}{{MinLength, WindowBatches}, {Window / 8, 8}} {
		v, first := opened(t)
		lane := chain(c2, c.fit+2, c.length, "a")
		v.give(lane...)
		if v.wait(time.Second); v.ackedPrefix(lane) != c.fit {
			t.Errorf("it acked %d batches of length %d", v.ackedPrefix(lane), c.length)
		}
		cut := v.confirmed(first.child(lane[0]))
		if v.ackedPrefix(lane) != c.fit {
			t.Error("a cut that is only confirmed moved the window")
		}
		if v.final(cut); v.ackedPrefix(lane) != c.fit+1 {
			t.Error("a certificate did not move the window by one batch")
		}
	}
}

func TestAnOwnerHasBoundedRoomAndGetsBackThatOfABranchThatLost(t *testing.T) {
	const reach = int(Reach / BlockLength)
	v, first := opened(t)
	won, lost := chain(c2, reach, BlockLength, "a"), chain(c2, 2, BlockLength, "b")
	v.give(slices.Concat(won, lost, chain(c2, 1, MinLength, "c"))...)
	if v.unpacked != reach+2 {
		t.Fatalf("it took %d batches", v.unpacked)
	}
	v.final(first.child(won[0]))
	if v.give(chain(c2, reach+4, BlockLength, "a")[reach:]...); v.unpacked != reach+2+3 {
		t.Errorf("it took %d more", v.unpacked-reach-2)
	}
	v = newVoter(t, c7)
	if v.give(chain(c2, 3*WindowBatches, MinLength, "a")...); v.unpacked != 2*WindowBatches {
		t.Errorf("it took %d short batches", v.unpacked)
	}
}

func TestAnAckOfNothingMakesNobodyForgetAnHonestLane(t *testing.T) {
	v, first := opened(t)
	lane := chain(c2, 4, 100, "a")
	twin := lane[1]
	twin.From.End, twin.Length = twin.From.End+1, twin.Length-1
	v.give(lane[:2]...)
	v.acked([]parcel{twin}, c3)
	v.acked(lane[:3], c2, c4)
	cut := v.final(first.child(lane[0]))
	if v.give(lane[2:]...); v.ackedPrefix(lane) != 4 {
		t.Errorf("it acks only %d batches", v.ackedPrefix(lane))
	}
	v.acked(lane, c5, c6)
	if v.confirmed(cut.child(lane[1])); v.Owed() != v.time {
		t.Error("the leader owes nothing for the third batch")
	}
}

func TestThreeAcksAreEchoedAndFiveMakeABatchDue(t *testing.T) {
	v, _ := opened(t)
	lane, idle := chain(c2, 1, 100, "a"), v.Owed()
	v.acked(lane, c2, c3, c3)
	if _, echoed := v.acksOf(lane[0]); echoed != 0 {
		t.Error("two liars got an echo")
	}
	v.acked(lane, c4)
	if held, echoed := v.acksOf(lane[0]); held != 0 || echoed != 1 || v.Owed() != idle {
		t.Errorf("after three acks it claims to hold it %d times, echoes it %d times, and the leader owes from %v", held, echoed, v.Owed())
	}
	v.wait(ms)
	if v.acked(lane, c5); v.Owed() != ms {
		t.Errorf("after five the leader owes from %v", v.Owed())
	}
	if v.give(lane...); v.ackedPrefix(lane) != 1 {
		t.Error("it does not say that it now holds it")
	}
}

func TestAPeersAcksOfOneLaneAreBoundedAndCrowdOutNoOthers(t *testing.T) {
	v := newVoter(t, c7)
	v.acked(chain(c2, 2*limits.acks, MinLength, "junk"), c3)
	if held := len(v.lanes[1].batches); held != limits.acks {
		t.Errorf("it keeps %d", held)
	}
	other := chain(c4, 1, 100, "a")
	v.acked(other, c3, c4, c5)
	if _, echoed := v.acksOf(other[0]); echoed != 1 {
		t.Error("that peer's ack of another lane was lost")
	}
}

func TestALaneIsHeldToItsRate(t *testing.T) {
	for name, c := range map[string]struct {
		slow func(*voter)
		rate evidence.Work
	}{
		"at all times":           {func(*voter) {}, leastTopRate},
		"while it is behind":     {func(v *voter) { v.behind = true }, limits.Rate},
		"while a peer is behind": {func(v *voter) { v.hear(AcksMessage(1, 1, nil, nil, true), c6) }, limits.Rate},
		"behind, in a storm":     {func(v *voter) { v.behind = true; v.SetLoad(loadShare * limits.Rate) }, limits.Rate},
		"behind, in a surge":     {func(v *voter) { v.behind = true; v.SetLoad(2 * loadShare * limits.Rate) }, 2 * limits.Rate},
		"of a convicted owner":   {func(v *voter) { v.convicted = c2 }, limits.Rate / convictedShare},
	} {
		const length, span = BlockLength / 32, 500 * ms
		v, cut := opened(t)
		lane, acked := chain(c2, 400, length, "a"), 0
		for v.give(lane[0]); v.time < span; v.wait(ms) {
			for c.slow(v); v.ackedPrefix(lane[acked:]) > 0; v.give(lane[acked]) {
				v.sent, cut, acked = nil, v.final(cut.child(lane[acked])), acked+1
			}
		}
		if want := int((Window + c.rate/2) / length); acked < want-2 || acked > want+1 {
			t.Errorf("%s: %d batches were acked, not %d", name, acked, want)
		}
	}
}

// Package mesh tests that a connection takes so much.
func TestAllLyingLanesTogetherFitOneConnection(t *testing.T) {
	const mostBatches, mostBytes = 12_288, 48 << 20
	for n := 4; n <= cert.MaxMembers; n++ {
		l := NewLimits(500*ms, 5000, n)
		all := int(l.topRate) * ((n - 1) / 3)
		if batches := all / int(leastCharge); batches > mostBatches || all*BytesPerWork > mostBytes || l.topRate < l.Rate {
			t.Errorf("among %d, a lane has %d, and the liars %d batches and %d bytes a second", n, l.topRate, batches, all*BytesPerWork)
		}
	}
}

// Each batch costs everyone an ack from everyone, however short it is.
func TestTinyBatchesAreHeldToTheRateOfShortOnes(t *testing.T) {
	v, cut := opened(t)
	acked := 0
	for _, b := range chain(c2, 2*int(Window/leastCharge), MinLength, "a") {
		if v.give(b); v.ackedPrefix([]parcel{b}) == 0 {
			break
		}
		v.sent, cut, acked = nil, v.final(cut.child(b)), acked+1
	}
	if acked != int(Window/leastCharge) {
		t.Errorf("%d were acked at once", acked)
	}
}

func TestLongListsOfIDsGoInSeveralMessages(t *testing.T) {
	v, count := newVoter(t, c7), 0
	for _, owner := range []ident.Member{c1, c2, c3} {
		v.acked(chain(owner, mostIDs/2, MinLength, "a"), c4, c5, c6)
	}
	v.sent = nil
	v.beats(2)
	for _, m := range v.sent {
		echoed := len(m.Body.GetLane().GetAcks().GetEchoed()) / IDSize
		if count += echoed; echoed > mostIDs {
			t.Errorf("one message has %d", echoed)
		}
	}
	if count != 3*mostIDs/2 {
		t.Errorf("it repeated %d acks", count)
	}
}

func TestEchoesUseUpALanesTokensButLeaveNoDebt(t *testing.T) {
	v, first := opened(t)
	v.behind = true
	lane := chain(c2, 8, BlockLength, "a")
	v.acked(lane, c2, c3, c4)
	for _, b := range lane {
		first = v.final(first.child(b))
	}
	next := []parcel{makeBatch(c2, lane[7].To(), limits.Rate/100, "b")}
	if v.give(next...); v.ackedPrefix(next) != 0 {
		t.Error("the echoes were free")
	}
	if v.wait(11 * ms); v.ackedPrefix(next) != 1 {
		t.Error("the lane is in debt")
	}
}

func TestAcksWaitForATickUnlessSomethingElseIsSent(t *testing.T) {
	v, lane := newVoter(t, c7), chain(c2, 2, 100, "a")
	v.give(lane[0])
	must.Pass(t, v.Receive(0, c2, BatchMessage(1, 1, lane[1].ID, lane[1].wire).GetLane()))
	if out := v.Flush(0, false); len(out.Send) != 0 || out.Wake != limits.Tick {
		t.Errorf("it sends %d messages, and wakes at %v", len(out.Send), out.Wake)
	}
	if len(v.Flush(limits.Tick, false).Send) != 1 {
		t.Error("the ack was not sent after a tick")
	}
}

func (v *voter) offer(length evidence.Work, text string) *pb.Batch {
	b := makeBatch(v.config.Signer.ID, Position{}, length, text).wire
	v.Offer(v.time, b, length, b)
	v.flush()
	return b
}

// placed returns the voter's batches as it last placed them.
func (v *voter) placed() (batches []parcel) {
	for _, b := range v.own.batches {
		batches = append(batches, parcel{b.ID, b.content.wire})
	}
	return batches
}

func TestAnOwnerHasOneBatchOutUntilOneIsFinalAndThenAWindow(t *testing.T) {
	v, first := opened(t)
	b := v.offer(100, "a")
	if v.Room(Reach) != 0 {
		t.Error("it may send a second batch at once")
	}
	if cut := v.final(first.child(v.placed()...)); !slices.Equal(v.last.Passed, []Passed[*pb.Batch]{{b, cut.Wire.Height}}) || v.Room(Reach) != Window {
		t.Errorf("it passed %v, and has room for %d", v.last.Passed, v.Room(Reach))
	}
	for i := range WindowBatches {
		if v.Room(Reach) != Window-evidence.Work(i)*100 {
			t.Fatalf("after %d batches it has room for %d", i, v.Room(Reach))
		}
		v.offer(100, "b")
	}
	if v.Room(Reach) != 0 {
		t.Error("it may send more batches than a window holds")
	}
}

func TestLongBatchesDoNotShareAConnectionWithVotes(t *testing.T) {
	v := newVoter(t, c7)
	v.offer(shortLength, "a")
	v.offer(shortLength+1, "b")
	if sent := v.take(isBatch); sent[0].Bulk || !sent[1].Bulk {
		t.Errorf("bulk: %t and %t", sent[0].Bulk, sent[1].Bulk)
	}
}

func TestWhatIsNotDueIsSentAgainLessAndLessOften(t *testing.T) {
	v := newVoter(t, c7)
	v.offer(100, "a")
	v.acked(v.placed(), c1, c2)
	v.sent = nil
	v.beats(20)
	if held, _ := v.acksOf(v.placed()[0]); held != 5 {
		t.Errorf("the ack was repeated %d times", held)
	}
	isWhole := func(m *pb.LaneMessage) bool { return m.GetBatch().GetBatch() != nil }
	if sent := v.take(isWhole); len(sent) != 5 || !slices.Equal(sent[0].To, []ident.Member{c3, c4, c5, c6}) {
		t.Errorf("it sent %v", sent)
	}
	v.acked(v.placed(), c3, c4)
	if v.beats(20); len(v.take(isWhole)) != 0 {
		t.Error("a batch that is due was sent again")
	}
}

func TestAnOwnerWhoseEarlierBranchWinsStartsAgainAfterIt(t *testing.T) {
	v, first := opened(t)
	b, earlier := v.offer(100, "new"), makeBatch(c7, Position{}, 200, "from before its restart")
	v.final(first.child(earlier))
	if placed := v.placed(); len(v.last.Passed) != 0 || len(placed) != 1 || placed[0].From != earlier.To() || placed[0].wire != b {
		t.Errorf("it passed %v, and has placed %v", v.last.Passed, placed)
	}
}

func TestANewTermMovesNoDataAndKeepsEachLanesOrder(t *testing.T) {
	v, first := opened(t)
	v.offer(100, "final")
	theirs := chain(c2, 3, 100, "a")
	v.due(theirs[:2]...)
	v.final(first.child(v.placed()[0], theirs[0]))
	a, b := v.offer(100, "a"), v.offer(200, "b")
	v.acked(v.placed(), c1, c2, c3, c4, c5)
	v.wait(limits.RoundTrip + 2*limits.Interval)
	v.sent, v.unpacked = nil, 0

	v.enter(c7, 2)
	v.flush()
	if placed := v.placed(); len(placed) != 2 || placed[0].wire != a || placed[1].wire != b || placed[0].From != (Position{}) {
		t.Errorf("it has placed %v", placed)
	}
	for _, m := range v.take(isBatch) {
		if whole := m.Body.GetLane().GetBatch().Batch != nil; whole != slices.Equal(m.To, []ident.Member{c6}) {
			t.Errorf("%v got a batch whole: %t", m.To, whole)
		}
	}
	for _, b := range theirs {
		v.hear(BatchMessage(1, 2, b.ID, nil), c2)
	}
	if v.ackedPrefix(theirs) != 2 || v.unpacked != 0 || len(v.take(isFetch)) != 1 {
		t.Error("it must know the two that it held, the final one too, and ask for the third")
	}
	if v.beats(heirloomLife); len(v.inherited) != 0 {
		t.Error("it keeps the old term's batches for ever")
	}
}

func TestANewTermSendsNoBatchTwiceWhileItsAcksMayBeOnTheirWay(t *testing.T) {
	v, _ := opened(t)
	b := makeBatch(c7, Position{}, 100, "a").wire
	v.Offer(v.time, b, 100, b)
	v.sent = v.Flush(v.time, false).Send // Only the leader has it so far.
	v.enter(c7, 2)
	v.flush()
	var whole []ident.Member
	for _, m := range v.take(isBatch) {
		if m.Body.GetLane().GetBatch().Batch != nil {
			whole = append(whole, m.To...)
		}
	}
	if slices.Sort(whole); !slices.Equal(whole, []ident.Member{c1, c2, c3, c4, c5, c6}) {
		t.Errorf("it went to %v", whole)
	}
}

func TestAcksOfAnotherTermDoNotCount(t *testing.T) {
	v, lane := newVoter(t, c7), chain(c2, 1, 100, "a")
	v.hear(AcksMessage(1, 2, idsOf(lane...), nil, false), c1, c2, c3)
	if v.hear(AcksMessage(2, 1, idsOf(lane...), nil, false), c1, c2, c3); len(v.sent) != 0 {
		t.Errorf("it sent %v", v.sent)
	}
}

func TestAMissingBatchIsFetchedFromThreeHoldersOnceACutNamesIt(t *testing.T) {
	v, first := opened(t)
	lane := chain(c2, 1, 100, "a")
	v.acked(lane, c2, c3, c4, c5)
	v.hear(AcksMessage(1, 1, nil, idsOf(lane...), false), c1)
	if v.wait(limits.Tick); len(v.take(isFetch)) != 0 {
		t.Error("it fetched a batch that no cut names")
	}
	cut := first.child(lane...)
	v.hear(cut.message, c1)
	if _, ready := v.Ready(cut.Wire.Height); ready || len(v.take(isFetch)) != 0 {
		t.Error("it must wait a tick for the batch")
	}
	v.wait(limits.Heartbeat)
	if asked := v.take(isFetch); len(asked) != 3 || asked[0].To[0] == c1 {
		t.Errorf("it asked %v", asked)
	}
	if v.wait(limits.Tick); len(v.take(isFetch)) != 3 {
		t.Error("it did not ask again")
	}
	v.hear(BatchMessage(1, 1, lane[0].ID, lane[0].wire), c4)
	if got, ready := v.Ready(cut.Wire.Height); !ready || len(got.Records) != 1 || v.ReadyThrough(openingHeight-1, openingHeight+9) != cut.Wire.Height {
		t.Error("the cut is not ready")
	}
}

func TestAPeerIsServedABatchOnceInAHeartbeat(t *testing.T) {
	v, lane := newVoter(t, c7), chain(c2, 1, 100, "a")
	v.give(lane...)
	ask := FetchMessage(1, 1, idsOf(lane[0], lane[0]))
	if v.hear(ask, c3, c3, c4); len(v.take(isBatch)) != 2 {
		t.Error("each of two peers must get it once")
	}
	v.beats(1)
	if v.hear(ask, c3); len(v.take(isBatch)) != 1 {
		t.Error("it was not served again")
	}
}

func TestAPeerIsServedOnlyWhatIsAckedAndOnlySoMuchInAHeartbeat(t *testing.T) {
	const most = int(2 * Reach / 4 / BlockLength)
	v, all := newVoter(t, c7), chain(c2, most+4, BlockLength, "a")
	v.give(all...)
	if v.hear(FetchMessage(1, 1, idsOf(all...)), c4); len(v.take(isBatch)) != 2 {
		t.Error("it was served past the window")
	}
	v.acked(all, c2, c5, c6)
	if v.hear(FetchMessage(1, 1, idsOf(all...)), c3); len(v.take(isBatch)) != most {
		t.Error("it was not served a share for each liar that there may be")
	}
	v.beats(1)
	if v.hear(FetchMessage(1, 1, idsOf(all[most:]...)), c3); len(v.take(isBatch)) != 4 {
		t.Error("it was not served the rest")
	}
}

func TestNothingUnsignedIsPassedOn(t *testing.T) {
	v, lane, cut := newVoter(t, c7), chain(c2, 1, 100, "a"), opening()
	padding := append([]byte{0xfa, 0x01, 100}, make([]byte, 100)...)
	lane[0].wire.ProtoReflect().SetUnknown(padding)
	cut.message.GetLane().GetCut().ProtoReflect().SetUnknown(padding)
	v.give(lane...)
	v.hear(cut.message, c1)
	v.hear(FetchMessage(1, 1, idsOf(lane...)), c3)
	for _, m := range v.sent {
		if l := m.Body.GetLane(); len(l.GetCut().ProtoReflect().GetUnknown())+len(l.GetBatch().GetBatch().ProtoReflect().GetUnknown()) > 0 {
			t.Errorf("it sent %v", m.Body)
		}
	}
}

// Those that acked a batch may restart and forget it. Too few are then left for an echo, although it is due at its owner.
func TestADueBatchThatItsHoldersForgotIsOfferedAgain(t *testing.T) {
	owner := newVoter(t, c2)
	owner.offer(100, "a")
	sent := owner.placed()
	owner.acked(sent, c3, c4, c5, c7)
	owner.sent = nil
	owner.beats(5)
	offers := owner.take(isBatch)
	if len(offers) != 1 || len(offers[0].To) != 6 || offers[0].Body.GetLane().GetBatch().Batch != nil {
		t.Fatalf("it sent %v, not the bare id to everyone", offers)
	}
	restarted := newVoter(t, c7)
	restarted.hear(offers[0].Body, c2)
	for _, m := range restarted.take(isFetch) {
		owner.hear(m.Body, c7)
	}
	for _, m := range owner.take(isBatch) {
		restarted.hear(m.Body, c2)
	}
	if restarted.ackedPrefix(sent) != 1 {
		t.Error("the restarted controller does not ack it again")
	}
}
