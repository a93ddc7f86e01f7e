package gateway

import "time"

const (
	// A cluster is crowded from when it has committed crowdBurst reports beyond crowdRate a second, which
	// is twice the promised storm, until it is back within that rate. A fibre cut's burst is too small.
	crowdRate, crowdBurst = 10_000, 5_000
	// crowdNewsRate is how many switches a second are told when that changes.
	crowdNewsRate, crowdNewsBurst = 20_000, 256
)

// crowd is a leaky bucket of committed reports.
type crowd struct {
	level   float64
	at      time.Time
	crowded bool
}

// commit counts some reports, and reports whether the cluster is now crowded.
func (c *crowd) commit(now time.Time, reports int) bool {
	c.level, c.at = max(c.level-crowdRate*now.Sub(c.at).Seconds(), 0), now
	c.crowded = c.crowded && c.level > 0
	c.level = min(c.level+float64(reports), 2*crowdBurst)
	c.crowded = c.crowded || c.level > crowdBurst
	return c.crowded
}
