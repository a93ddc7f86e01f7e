package lanes

import (
	"testing"
	"time"
)

func TestTheShortClockRunsOnlyOnceAllButTheLeaderHaveAcked(t *testing.T) {
	v, first := opened(t)
	lane := chain(c2, 1, 100, "a")
	if v.due(lane...); v.Ignored() != Never {
		t.Fatal("two of five acks may be liars', which the leader never got")
	}
	v.wait(ms)
	v.acked(lane, c6)
	v.wait(ms)
	empty := v.confirmed(first.child())
	if v.Ignored() != ms {
		t.Fatalf("after an empty cut it runs from %v", v.Ignored())
	}
	if v.hear(empty.child(lane...).message, c1); v.Ignored() != Never {
		t.Error("the cut's arrival did not stop it")
	}
}

func TestTheLastLeadersAckIsNotWaitedForEarlyInATerm(t *testing.T) {
	for beats, runs := range map[int]bool{0: true, lingering + 1: false} {
		v, _ := opened(t)
		v.enter(c7, 2)
		v.beats(beats)
		lane := chain(c3, 1, 100, "a")
		v.give(lane...)
		if v.acked(lane, c3, c4, c5, c6); v.Ignored() != Never != runs {
			t.Errorf("after %d heartbeats it runs from %v", beats, v.Ignored())
		}
	}
}

func TestAMemberShirksOnceItsEchoIsOverdue(t *testing.T) {
	v, _ := opened(t)
	lane := chain(c2, 1, 100, "a")
	v.give(lane...)
	v.acked(lane, c2, c3, c4, c5)
	if v.wait(v.limits.RoundTrip); v.Shirks(c6) {
		t.Error("its echo may be on its way")
	}
	if v.wait(v.limits.Deadline); !v.Shirks(c6) || v.Shirks(c5) {
		t.Errorf("c6 has not acked, and c5 has; they shirk: %t, %t", v.Shirks(c6), v.Shirks(c5))
	}
}

func TestAnOwnBatchIsTimedFromItsSendingButByOneLongHopAtMost(t *testing.T) {
	for _, c := range []struct{ roundTrip, acks, owed time.Duration }{{60 * ms, 20 * ms, 0}, {60 * ms, 50 * ms, 20 * ms}, {limits.RoundTrip, 20 * ms, 20 * ms}} {
		v, _ := opened(t)
		v.SetLimits(limits.Across(c.roundTrip))
		v.offer(shortLength+1, "long")
		v.wait(c.acks)
		if v.acked(v.placed(), c2, c3, c4, c5); v.Owed() != c.owed {
			t.Errorf("%+v: a cut is owed from %v", c, v.Owed())
		}
	}
}
