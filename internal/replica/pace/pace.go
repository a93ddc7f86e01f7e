// Package pace decides when a leader is late or far from a quorum, when the load is a surge, and when a
// controller's answers are fresh. It is pure: time is passed in. Safety never depends on it.
package pace

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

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

// samples is how many of a peer's round trips are kept. Their median rides out one slow answer or two.
const samples = 5

// Trips holds the peers' recent round trips.
type Trips map[ident.Member][]time.Duration

// Add records a round trip.
func (t Trips) Add(peer ident.Member, d time.Duration) {
	t[peer] = append(t[peer][max(0, len(t[peer])+1-samples):], d)
}

// To returns the usual round trip to a peer, or 0 if it has never answered.
func (t Trips) To(peer ident.Member) time.Duration {
	if len(t[peer]) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(t[peer]))[len(t[peer])/2]
}

// Quorum returns the time in which enough peers answer to make a quorum with this controller.
// With f liars among the peers it lies between two honest peers' times.
func (t Trips) Quorum(peers []ident.Member, quorum int) time.Duration {
	var times []time.Duration
	for _, p := range peers {
		if len(t[p]) > 0 {
			times = append(times, t.To(p))
		}
	}
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[min(quorum-1, len(times))-1]
}
