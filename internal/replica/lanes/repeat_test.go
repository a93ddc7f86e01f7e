package lanes

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/replica/lag"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// stuck returns a voter with a batch and a cut that get no further, and that has sent them once.
func stuck(t *testing.T, lags lag.Lags) *voter {
	v, first := opened(t)
	v.offer(BatchLength, "a")
	v.hear(first.child().message, c1)
	v.wait(limits.Interval)
	v.sent, v.lags = nil, lags
	return v
}

// kindsTo counts the kinds of repeat that a peer has been sent: batches, acks and cuts.
func (v *voter) kindsTo(peer ident.Member) (kinds int) {
	for _, is := range []func(*pb.LaneMessage) bool{
		isBatch, func(m *pb.LaneMessage) bool { return m.GetAcks() != nil }, func(m *pb.LaneMessage) bool { return m.GetCut() != nil },
	} {
		if slices.ContainsFunc(v.sent, func(m Message) bool { return is(m.Body.GetLane()) && slices.Contains(m.To, peer) }) {
			kinds++
		}
	}
	return kinds
}

func TestNothingIsRepeatedToAPeerUntilItsLagAllows(t *testing.T) {
	v := stuck(t, lag.Lags{c1: 0, c2: 0, c3: 0, c4: 0, c5: 2, c6: lag.Most})
	if v.beats(2); v.kindsTo(c1) != 3 {
		t.Error("a peer that answers at once had to wait")
	}
	if v.beats(lag.Lag(2).Patience() - 2); v.kindsTo(c5) != 0 {
		t.Error("a peer was sent what may be on its way")
	}
	if v.beats(1); v.kindsTo(c5) != 3 || v.kindsTo(c6) != 0 {
		t.Errorf("the two that lag were sent %d and %d kinds", v.kindsTo(c5), v.kindsTo(c6))
	}
	if v.beats(lag.Most.Patience()); v.kindsTo(c6) != 3 {
		t.Error("a peer whose answers are lost is never sent anything again")
	}
}

func TestNothingIsRepeatedSoonerThanAQuorumsLagAllows(t *testing.T) {
	v := stuck(t, lag.Lags{c1: 0, c2: 0, c3: 0, c4: 2, c5: 2, c6: 2})
	if v.beats(lag.Lag(2).Patience()); len(v.sent) != 0 {
		t.Errorf("it sent %v", v.sent)
	}
}

func TestANewTermSendsAPeerThatLagsOnlyTheIDBehindTheBatch(t *testing.T) {
	v := stuck(t, lag.Lags{c6: 1})
	v.beats(1)
	v.enter(c7, 2)
	v.flush()
	sent := slices.DeleteFunc(v.take(isBatch), func(m Message) bool { return !slices.Contains(m.To, c6) })
	if len(sent) != 1 || sent[0].Body.GetLane().GetBatch().Batch != nil || !sent[0].Bulk {
		t.Errorf("it sent %v", sent)
	}
}

func TestAReachOfBatchesThatComeATermLateIsKept(t *testing.T) {
	v, lane := newVoter(t, c7), chain(c2, int(Reach/BlockLength)+1, BlockLength, "a")
	v.enter(c7, 2)
	if v.hear(BatchMessage(1, 1, lane[0].ID, lane[0].wire), c3); len(v.inherited) != 0 {
		t.Error("it kept a batch that did not come from its owner")
	}
	for _, b := range lane {
		v.hear(BatchMessage(1, 1, b.ID, b.wire), c2)
	}
	v.lags = lag.Lags{c2: 5}
	v.beats(heirloomLife)
	for _, b := range lane {
		v.hear(BatchMessage(1, 2, b.ID, nil), c2)
	}
	if v.ackedPrefix(lane) != 2 || len(v.take(isFetch)) != 1 {
		t.Error("it must ack a window of them, and ask only for the last")
	}
}

func TestAPeerThatLagsIsNotServedWhatIsOnItsWay(t *testing.T) {
	v, lane := newVoter(t, c7), chain(c2, 1, 100, "a")
	v.give(lane...)
	v.lags = lag.Lags{c3: 1}
	for range 2 * lag.Lag(1).Patience() {
		v.beats(1)
		v.hear(FetchMessage(1, 1, idsOf(lane...)), c3)
	}
	if served := len(v.take(isBatch)); served != 2 {
		t.Errorf("it was served %d times", served)
	}
}
