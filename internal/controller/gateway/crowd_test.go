package gateway

import (
	"testing"
	"time"
)

func TestOnlyALoadFarBeyondThePromiseCountsAsCrowded(t *testing.T) {
	var c crowd
	now := time.Unix(1, 0)
	// play commits every 10 ms, and returns how long the cluster counted as crowded.
	play := func(perSecond int, length time.Duration) (crowded time.Duration) {
		for end := now.Add(length); now.Before(end); {
			if now = now.Add(10 * time.Millisecond); c.commit(now, perSecond/100, 0, promise, 5000) {
				crowded += 10 * time.Millisecond
			}
		}
		return crowded
	}
	if got := play(5000, time.Second) + play(305_000, 20*time.Millisecond) + play(5000, time.Second); got != 0 {
		t.Errorf("a storm with a burst and a backlog was crowded for %v", got)
	}
	if got := play(30_000, 10*time.Second); got < 9600*time.Millisecond {
		t.Errorf("10 s of 30,000 a second were crowded for %v", got)
	}
	if got := play(5000, 10*time.Second); got > 2100*time.Millisecond {
		t.Errorf("the storm after that was crowded for %v", got)
	}
}

func TestALongWaitAtTheGateCountsAsCrowdedForASecond(t *testing.T) {
	var c crowd
	if c.commit(start, 1, promise/2, promise, 5000) || !c.commit(start, 1, 2*promise, promise, 5000) ||
		!c.commit(start.Add(promise), 1, 0, promise, 5000) || c.commit(start.Add(time.Second), 1, 0, promise, 5000) {
		t.Error("it is crowded at the wrong times")
	}
}
