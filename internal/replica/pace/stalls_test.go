package pace

import (
	"testing"
	"time"
)

func TestOnlyTwoHonestPeersStallsCountAndOnlyForAWhile(t *testing.T) {
	var s Stalls
	common := func(second int) time.Duration { return s.Common(time.Duration(second)*time.Second, time.Second, 2) }
	s.Add(1, time.Hour)
	s.Add(2, time.Hour)
	s.Add(4, time.Second)
	if got := common(0); got != 0 {
		t.Errorf("two liars and one honest peer make it %v", got)
	}
	if s.Add(3, time.Millisecond); common(0) != 0 {
		t.Error("the present period counts")
	}
	for second := 1; second < stallPeriods; second++ {
		if got := common(second); got != time.Millisecond {
			t.Errorf("after %d periods it is %v", second, got)
		}
	}
	if got := common(stallPeriods); got != 0 {
		t.Errorf("it stays at %v", got)
	}
}
