package backoff

import (
	"math"
	"testing"
	"time"
)

func TestAWaitDoublesUpToItsLimit(t *testing.T) {
	d, wait := Doubling{First: 3, Longest: 20}, time.Duration(0)
	for n, want := range []time.Duration{3, 6, 12, 20, 20} {
		if wait = d.Next(wait); wait != want || d.After(n) != want {
			t.Errorf("wait %d is %d by steps and %d at once, want %d", n, wait, d.After(n), want)
		}
	}
	if first, last := d.After(-1), d.After(math.MaxInt); first != 3 || last != 20 {
		t.Errorf("the waits run from %d to %d", first, last)
	}
}
