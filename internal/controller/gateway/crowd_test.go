package gateway

import (
	"testing"
	"time"
)

func TestALongWaitAtTheGateCountsAsCrowdedForASecond(t *testing.T) {
	var c crowd
	if c.crowded(start, promise/2, promise) || !c.crowded(start, 2*promise, promise) ||
		!c.crowded(start.Add(promise), 0, promise) || c.crowded(start.Add(time.Second), 0, promise) {
		t.Error("it is crowded at the wrong times")
	}
}
