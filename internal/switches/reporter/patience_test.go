package reporter_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/reporter"
)

// hedges plays four reports a second for a minute. Took gives the favourite's time for a report, given
// its head start, and the other homes take that of an honest one.
func hedges(honest time.Duration, took func(wait time.Duration) time.Duration) (count int, longest time.Duration) {
	var p reporter.Patience
	for i := range 240 {
		signed := time.Unix(1, 0).Add(time.Duration(i) * 250 * time.Millisecond)
		wait := p.Wait(signed)
		first := min(took(wait), wait+honest)
		if p.Answered(signed.Add(first), first, max(first-wait, 0)); first > wait {
			count++
		}
		longest = max(longest, wait)
	}
	return count, longest
}

func TestASlowClusterGetsFewCopies(t *testing.T) {
	for slow := 190 * time.Millisecond; slow < 400*time.Millisecond; slow += 10 * time.Millisecond {
		if count, _ := hedges(slow, func(time.Duration) time.Duration { return slow }); count > 240/15 {
			t.Errorf("at %v, %d of 240 reports were hedged", slow, count)
		}
	}
}

func TestALiarCannotStretchItsHeadStart(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for honest := time.Millisecond; honest < time.Second; honest += 7 * time.Millisecond {
		_, longest := hedges(honest, func(wait time.Duration) time.Duration {
			return wait + honest - time.Duration(random.Int64N(2*int64(honest)))
		})
		if limit := min(max(reporter.HedgeAfter, 3*honest), 400*time.Millisecond); longest > limit {
			t.Errorf("honest homes take %v, and the liar got %v", honest, longest)
		}
	}
}

func TestACrowdedClusterGetsCopiesOnlyOfReportsThatAreSlowerThanTheLast(t *testing.T) {
	var p reporter.Patience
	now := time.Unix(1, 0)
	p.SetCrowded(true)
	for took, want := range map[time.Duration]time.Duration{time.Millisecond: 400 * time.Millisecond, time.Second: 2 * time.Second, time.Minute: 4 * time.Second} {
		if p.Answered(now, took, 0); p.Wait(now) != want {
			t.Errorf("after a report that took %v, the wait is %v", took, p.Wait(now))
		}
	}
	if p.SetCrowded(false); p.Wait(now) != reporter.HedgeAfter {
		t.Errorf("once one home takes its word back, the wait is %v", p.Wait(now))
	}
}
