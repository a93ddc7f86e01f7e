package blocktime

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// Ages tells whether a change of the plan has run out. After an outage a leader may date a block at its parent's time, so the block's
// own time does not settle that. Nor does the voter's clock, which may be ahead. But a reader dates a change by a certified block,
// so the change is no older than that block is to those who made it. Any later quorum has an honest one of them.
type Ages struct {
	// doubted is the latest time of the blocks that may be older than a change lasts.
	doubted int64
	// recent has the others, oldest first.
	recent []sighting
}

// sighting stands for the blocks that came within half of MaxSkew after a moment.
type sighting struct {
	now, wall time.Time
	latest    int64
}

// age goes by whichever clock has moved more, since the monotonic one stands still while a machine is suspended.
func (s sighting) age(now, wall time.Time) time.Duration {
	return max(now.Sub(s.now), wall.Round(0).Sub(s.wall.Round(0)))
}

// Saw takes the time of a block that has just been made.
func (a *Ages) Saw(now, wall time.Time, block int64) {
	a.expire(now, wall)
	a.doubted = min(a.doubted, wall.UnixMicro()) // Block time may have run ahead and come back.
	if n := len(a.recent); n > 0 && a.recent[n-1].age(now, wall) < MaxSkew/2 {
		a.recent[n-1].latest = max(a.recent[n-1].latest, block)
	} else {
		a.recent = append(a.recent, sighting{now, wall, block})
	}
}

// Missed takes the time of a block of unknown age, such as one from before a restart.
func (a *Ages) Missed(block int64) { a.doubted = max(a.doubted, block) }

// Young reports whether every block of that time is known to be recent.
func (a *Ages) Young(block int64) bool { return block > a.doubted }

// Overdue reports whether a change that lasts until a block time has run out by the voter's clock, and its age does not show otherwise.
func (a *Ages) Overdue(now, wall time.Time, until int64) bool {
	a.expire(now, wall)
	return until < wall.Add(-MaxSkew).UnixMicro() && !a.Young(until-plan.SubmissionLife.Microseconds())
}

func (a *Ages) expire(now, wall time.Time) {
	for len(a.recent) > 0 && a.recent[0].age(now, wall) > plan.SubmissionLife+MaxSkew {
		a.Missed(a.recent[0].latest)
		a.recent = a.recent[1:]
	}
}
