package blocktime

import (
	"testing"
	"time"
)

const promise = 500 * time.Millisecond

var now = time.Unix(1_800_000_000, 0)

func at(d time.Duration) int64 { return now.Add(d).UnixMicro() }

func TestVoterAdmitsOnlyWhatIsNearItsClockOrNoWorseThanTheParent(t *testing.T) {
	const day = 24 * time.Hour
	for _, c := range []struct {
		parent, block time.Duration
		want          bool
	}{
		{0, MaxSkew, true}, {0, MaxSkew + time.Millisecond, false},
		{0, -MaxSkew, true}, {0, -MaxSkew - time.Millisecond, false},
		{day, day, true}, {day, day + time.Millisecond, false}, {day, 0, true}, {day, -time.Minute, false},
		{-day, -day, true}, {-day, -day - time.Millisecond, false}, {-day, 0, true},
	} {
		if got := Admits(now, at(c.parent), at(c.block)); got != c.want {
			t.Errorf("from %v to %v: admitted is %t", c.parent, c.block, got)
		}
	}
}

func TestOpeningGoesBackUnlessTheStepIsSmallOrTheLeaderWary(t *testing.T) {
	for _, c := range []struct {
		parent time.Duration
		wary   bool
		want   time.Duration
	}{
		{-time.Hour, false, 0}, {-time.Hour, true, 0},
		{100 * time.Millisecond, false, 100 * time.Millisecond},
		{time.Second, false, 0}, {time.Second, true, time.Second},
	} {
		if got := Opening(now, at(c.parent), promise, c.wary); got != at(c.want) {
			t.Errorf("%+v: got %v", c, time.UnixMicro(got).Sub(now))
		}
	}
}

func TestAMonitorFindsTimeThatDoesNotKeepPace(t *testing.T) {
	const never = time.Minute
	for name, c := range map[string]struct {
		dated func(passed time.Duration) time.Duration
		want  time.Duration
	}{
		"right":                 {func(d time.Duration) time.Duration { return d }, never},
		"waiting out a step":    {func(d time.Duration) time.Duration { return max(d, promise/4) }, never},
		"frozen":                {func(time.Duration) time.Duration { return 0 }, 550 * time.Millisecond},
		"frozen after a leap":   {func(d time.Duration) time.Duration { return min(d*100, 5*time.Second) }, 600 * time.Millisecond},
		"half speed":            {func(d time.Duration) time.Duration { return d / 2 }, 20050 * time.Millisecond},
		"at pace, an hour late": {func(d time.Duration) time.Duration { return d - time.Hour }, 1050 * time.Millisecond},
	} {
		var w Monitor
		passed := time.Duration(0)
		for ; passed < never; passed += 50 * time.Millisecond {
			if w.Observe(Arrival{passed, now.Add(passed)}, at(c.dated(passed))); w.Wrong(promise) {
				break
			}
		}
		if passed != c.want {
			t.Errorf("%s: found wrong after %v, not %v", name, passed, c.want)
		}
	}
}
