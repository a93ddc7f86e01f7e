package blocktime

import (
	"testing"
	"time"
)

func TestClocksThatWentBackAreNotHeldBehindADrainThatHadEnded(t *testing.T) {
	var c Clock
	ends := func() []int64 { return []int64{at(2 * time.Second)} }
	c.SetEnds(ends(), at(0), true)
	final := at(0)
	for second, skew := range []time.Duration{0, 0, 0, 0, -24 * time.Hour, -24 * time.Hour, 0} {
		passed := now.Add(time.Duration(second) * time.Second)
		if final = c.Read(passed, passed.Add(skew), final).UnixMicro(); final != passed.Add(skew).UnixMicro() {
			t.Errorf("after %d s the time is %v from the wall clock's", second, time.UnixMicro(final).Sub(passed.Add(skew)))
		}
		c.SetEnds(ends(), final, true) // As after any change of the plan.
	}
}

func TestAStepCountsOnlyWhileAClockMayBeUnset(t *testing.T) {
	const year, step = 365 * 24 * time.Hour, time.Hour
	for name, c := range map[string]struct {
		// The last block and the clock at the start are that far from the drain's beginning, and the step comes after a time.
		block, boot, after time.Duration
		watched, counts    bool
	}{
		"the clock began years behind":           {0, -3 * year, time.Second, false, true},
		"and the time server came late":          {0, -3 * year, 5 * SettingTime, false, true},
		"and blocks were made by it":             {-3 * year, -3 * year, 5 * SettingTime, false, true},
		"the clock began where it had stopped":   {0, 0, SettingTime / 2, false, true},
		"the clock has looked right for a while": {0, 0, 2 * SettingTime, false, false},
		"the controller saw the drain begin":     {0, 0, time.Second, true, false},
	} {
		var clock Clock
		clock.SetEnds([]int64{at(24 * time.Hour)}, at(c.block), c.watched)
		final := at(c.block)
		for passed := time.Duration(0); passed <= c.after; passed += time.Second {
			final = clock.Read(now.Add(passed), now.Add(c.boot+passed), final).UnixMicro()
		}
		stepped := now.Add(c.after + step)
		if got := clock.Read(now.Add(c.after), stepped, final); got.Equal(stepped) != c.counts {
			t.Errorf("%s: the time is %v from the clock's", name, got.Sub(stepped))
		}
	}
}

func TestADrainThatBeginsOnAnUnsetClockLastsItsLengthAndNoLonger(t *testing.T) {
	const behind = 1000 * time.Hour
	var c Clock
	c.SetEnds([]int64{at(time.Hour)}, at(0), false)
	final := c.Read(now, now.Add(-behind), at(0)).UnixMicro()
	c.Read(now, now.Add(-behind), final)
	c.SetEnds([]int64{at(time.Hour), at(time.Minute - behind)}, final, true)
	for passed, want := time.Duration(0), -behind; passed < 2*time.Minute; passed += time.Second {
		if passed >= time.Minute {
			want = 0
		}
		if final = c.Read(now.Add(passed), now.Add(passed), final).UnixMicro(); final != at(passed+want) {
			t.Fatalf("after %v the time is %v from the clock's", passed, time.UnixMicro(final).Sub(now.Add(passed)))
		}
	}
}
