package gateway

import "time"

const (
	// A cluster is crowded from when it has committed crowdedAt seconds' worth of the promised load, beyond
	// crowdRate times that load, until it is back within that rate. A burst on top of a stall is too little.
	// No more than crowdMemory seconds' worth is remembered.
	crowdRate, crowdedAt, crowdMemory = 2, 1.5, 2
	// crowdNewsRate is how many switches a second are told when that changes.
	crowdNewsRate, crowdNewsBurst = 20_000, 256
)

// crowd is a leaky bucket of committed reports, in seconds of the promised load.
type crowd struct {
	level   float64
	at      time.Time
	crowded bool
	// congested is when reports last waited long at this home's gate.
	congested time.Time
}

// commit counts some reports, and reports whether the cluster is now crowded. It is so too, for a second, when
// reports wait at the gate for as long as a whole commit may take: a cluster that is short of capacity never
// commits at the rate that would show it.
func (c *crowd) commit(now time.Time, reports int, gateDelay, promise time.Duration, promisedRate int) bool {
	if gateDelay > promise {
		c.congested = now
	}
	c.level, c.at = max(c.level-crowdRate*now.Sub(c.at).Seconds(), 0), now
	c.crowded = c.crowded && c.level > 0
	c.level = min(c.level+float64(reports)/float64(promisedRate), crowdMemory)
	c.crowded = c.crowded || c.level > crowdedAt
	return c.crowded || now.Sub(c.congested) < time.Second
}
