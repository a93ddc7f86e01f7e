package lanes

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

func TestTheLeadersWaitFollowsTheLoadAndTheDistances(t *testing.T) {
	for name, c := range map[string]struct {
		rate, length    evidence.Work
		due             bool
		roundTrip, wait time.Duration
	}{
		"a quiet day":        {200, 100, false, 25 * ms, 15 * ms},
		"a busy day":         {3000, 100, false, 25 * ms, 8 * ms},
		"a high rate":        {20_000, 100, false, 25 * ms, limits.Interval},
		"far sites":          {200, 100, false, 60 * ms, limits.Interval},
		"a short one is due": {200, 100, true, 25 * ms, 15 * ms},
		"a long one is due":  {200, shortLength + 1, true, 25 * ms, limits.Interval},
		"a burst's onset":    {200, freeLength, true, 25 * ms, limits.Interval},
	} {
		v := leading(t)
		v.SetLimits(limits.Across(c.roundTrip))
		v.SetLoad(c.rate * evidence.ReportWork)
		v.acked(chain(c3, 1, 100, "first"), c2, c3, c4, c5)
		if b := chain(c2, 1, c.length, "a"); c.due {
			v.acked(b, c2, c3, c4, c5)
		} else {
			v.hear(SealedBatchMessage(1, 1, b[0].ID, b[0].wire, b[0].sealedBy(c2, 1).Seal), c2)
		}
		v.wait(c.wait - 1)
		early := len(v.cutsSent())
		if v.wait(1); early != 1 || len(v.cutsSent()) != 2 {
			t.Errorf("%s: there were %d cuts just before %v, and %d then", name, early, c.wait, len(v.cutsSent()))
		}
	}
}

func TestBatchesAreSpacedOutOnlyWhileCutsKeepComing(t *testing.T) {
	v, first := opened(t)
	v.SetLoad(0)
	lane := chain(c2, 1, 100, "a")
	v.due(lane...)
	v.confirmed(first.child(lane...))
	spaced := v.Spacing()
	if v.wait(longestWait + 2*limits.Tick); spaced != 2*limits.Tick || v.Spacing() != limits.Tick {
		t.Errorf("they are %v apart after a cut, and %v when the next is late", spaced, v.Spacing())
	}
}
