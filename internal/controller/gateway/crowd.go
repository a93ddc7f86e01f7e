package gateway

import (
	"sync/atomic"
	"time"
)

// crowdNewsRate is how many switches a second are told when the cluster becomes crowded, or no longer is.
const crowdNewsRate, crowdNewsBurst = 20_000, 512

// crowd tells when copies of reports would only feed an overload.
type crowd struct {
	surge atomic.Bool
	// congested is when reports last waited long at this home's gate.
	congested time.Time
}

// Surge says whether the switches are sending far more than the promised rate.
func (g *Gateway) Surge(on bool) {
	g.crowd.surge.Store(on)
	g.gate.setSurge(on)
}

// crowded is true in a surge. It is so too, for a second, when reports wait at the gate for as long as a whole
// commit may take: a cluster that is short of capacity never lets in the rate that would show it.
func (c *crowd) crowded(now time.Time, gateDelay, promise time.Duration) bool {
	if gateDelay > promise {
		c.congested = now
	}
	return c.surge.Load() || now.Sub(c.congested) < time.Second
}
