package blocktime

import (
	"slices"
	"time"
)

// A drain that ends early sends traffic to a link that is being worked on, and one that ends late costs little.
// So while drains are in force, neither a leader's skew nor a step of the clocks may bring their ends nearer.

// Clock is a controller's time of day, and the ends of the drains in its plan.
type Clock struct {
	// ends is sorted.
	ends []int64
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
	if c.since.IsZero() || len(c.ends) == 0 || steady >= c.ends[len(c.ends)-1] {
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

// Early reports whether a block of that time would end a drain that has not ended by the voter's clock, which shows now.
func (c *Clock) Early(now time.Time, parent, block int64) bool {
	next, _ := slices.BinarySearch(c.ends, max(parent, now.UnixMicro())+1)
	return next < len(c.ends) && c.ends[next] <= block
}
