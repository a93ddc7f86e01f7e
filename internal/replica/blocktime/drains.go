package blocktime

import (
	"slices"
	"time"
)

// A drain that ends early sends traffic to a link that is being worked on, and one that ends late costs little.
// So while drains are in force, neither a leader's skew nor a step of the clocks may bring their ends nearer.

// Clock is a controller's time of day, and the ends of the drains in its plan.
type Clock struct {
	// ends is sorted. So is over, which has those that the time has passed: clocks that go back must not be held behind them again.
	ends, over []int64
	// The time was steady at since, which is a reading of a clock that is never set.
	steady int64
	since  time.Time
}

// SetEnds takes the ends of the drains, and keeps the slice.
func (c *Clock) SetEnds(ends []int64) {
	slices.Sort(ends)
	c.ends = ends
}

// Read returns the wall clock's time. But until the last drain has ended, that runs no faster than now does, or
// than the time of the newest final block: a controller whose clock was behind must not stay behind the others.
func (c *Clock) Read(now, wall time.Time, final int64) time.Time {
	steady := c.steady + now.Sub(c.since).Microseconds()
	if c.since.IsZero() {
		steady = wall.UnixMicro()
	}
	if !c.holds(max(steady, final)) || c.since.IsZero() {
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

// holds reports whether the last drain has yet to end, given the time.
func (c *Clock) holds(now int64) bool {
	if len(c.ends) == 0 {
		return false
	}
	last := c.ends[len(c.ends)-1]
	if now >= last {
		c.over = c.ends
	}
	_, ended := slices.BinarySearch(c.over, last)
	return !ended
}

// Early reports whether a block of that time would end a drain that has not ended by the voter's clock, which shows now.
func (c *Clock) Early(now time.Time, parent, block int64) bool {
	next, _ := slices.BinarySearch(c.ends, max(parent, now.UnixMicro())+1)
	return next < len(c.ends) && c.ends[next] <= block
}
