package blocktime

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// A drain that ends early sends traffic to a link that is being worked on, and one that ends late costs little.
// So while drains are in force, neither a leader's skew nor a step of the clocks may bring their ends nearer.
//
// A controller that starts cannot tell how long it was down, but by a clock that may not have been set yet. So the drains that it
// finds hold no step back until that clock has looked right for a while.

const (
	// SettingTime is how long a clock may take to be set, after a start.
	SettingTime = 10 * time.Minute
	// longestDrain is more than any drain lasts, so a clock that is further than that from a drain's end is behind.
	longestDrain = plan.MaxDrain + time.Hour
)

// Clock is a controller's time of day, and the ends of the drains in its plan.
type Clock struct {
	// ends is sorted. So is over, which has those that the time has passed: clocks that go back must not be held behind them again.
	// And so is found, which has those that the controller did not see begin, until its clock counts as set.
	ends, over, found []int64
	// The time was steady at since, which is a reading of a clock that is never set.
	steady int64
	since  time.Time
	// A clock that shows less than earliest is plainly behind. It last did so at wrong, or else that is the start.
	earliest int64
	wrong    time.Time
}

// SetEnds takes the ends of the drains as of a block, and keeps the slice. The controller may have watched that block being made.
func (c *Clock) SetEnds(ends []int64, block int64, watched bool) {
	slices.Sort(ends)
	if c.ends = ends; !watched && len(ends) > 0 {
		c.found, c.earliest = ends, max(block, ends[len(ends)-1]-longestDrain.Microseconds())
	}
}

// Read returns the wall clock's time. But until the last drain has ended, that runs no faster than now does, or
// than the time of the newest final block: a controller whose clock was behind must not stay behind the others.
func (c *Clock) Read(now, wall time.Time, final int64) time.Time {
	if c.since.IsZero() {
		c.steady, c.since, c.wrong = wall.UnixMicro(), now, now
	}
	if now.Sub(c.wrong) > SettingTime {
		c.found = nil
	} else if len(c.found) > 0 && wall.Add(MaxSkew).UnixMicro() < c.earliest {
		c.wrong = now
	}
	steady := c.steady + now.Sub(c.since).Microseconds()
	if !c.holds(max(steady, final)) {
		steady = wall.UnixMicro()
		c.steady, c.since = steady, now
	}
	if steady < final {
		steady, c.steady, c.since = final, final, now
	}
	if steady < wall.UnixMicro() {
		return time.UnixMicro(steady)
	}
	return wall
}

// holds reports whether the last drain that counts has yet to end, given the time.
func (c *Clock) holds(now int64) bool {
	if len(c.ends) > 0 && now >= c.ends[len(c.ends)-1] {
		c.over = c.ends
	}
	for _, end := range slices.Backward(c.ends) {
		if _, found := slices.BinarySearch(c.found, end); !found {
			_, ended := slices.BinarySearch(c.over, end)
			return now < end && !ended
		}
	}
	return false
}

// Early reports whether a block of that time would end a drain that has not ended by the voter's clock, which shows now.
func (c *Clock) Early(now time.Time, parent, block int64) bool {
	next, _ := slices.BinarySearch(c.ends, max(parent, now.UnixMicro())+1)
	return next < len(c.ends) && c.ends[next] <= block
}
