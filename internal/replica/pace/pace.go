// Package pace decides when a leader is late or far from a quorum, when the load is a surge, and when a
// controller's answers are fresh. It is pure: time is passed in. Safety never depends on it.
package pace

import "time"

// Clock measures the time that a controller was awake to see. A controller that was paused or
// starved cannot tell whether the leader was late meanwhile, so a long gap counts as a short one.
type Clock struct {
	last    time.Time
	elapsed time.Duration
}

// Advance moves the clock to now, by at most limit, and returns its reading.
func (c *Clock) Advance(now time.Time, limit time.Duration) time.Duration {
	if !c.last.IsZero() {
		c.elapsed += min(max(now.Sub(c.last), 0), limit)
	}
	c.last = now
	return c.elapsed
}
