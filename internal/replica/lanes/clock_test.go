package lanes

import "testing"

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
