package blocktime

import (
	"testing"
	"time"
)

func TestClocksThatWentBackAreNotHeldBehindADrainThatHadEnded(t *testing.T) {
	var c Clock
	ends := func() []int64 { return []int64{at(2 * time.Second)} }
	c.SetEnds(ends())
	final := at(0)
	for second, skew := range []time.Duration{0, 0, 0, 0, -24 * time.Hour, -24 * time.Hour, 0} {
		passed := now.Add(time.Duration(second) * time.Second)
		if final = c.Read(passed, passed.Add(skew), final).UnixMicro(); final != passed.Add(skew).UnixMicro() {
			t.Errorf("after %d s the time is %v from the wall clock's", second, time.UnixMicro(final).Sub(passed.Add(skew)))
		}
		c.SetEnds(ends()) // As after any change of the plan.
	}
}
