package pace

import (
	"slices"
	"time"
)

// samples is how many of a peer's round trips are kept. Their median rides out one slow answer or two.
const samples = 5

// Health is what a controller has measured of one member. The zero value is empty, and a time of 0 is unknown.
type Health struct {
	// Trip is the usual round trip, and trips are the last few.
	Trip  time.Duration
	trips []time.Duration
	// shortest is the least that Trip has been, which no load can lengthen, and claimed the member's word on its own to a quorum.
	shortest, claimed time.Duration
	// voted is by the clock of an Attendance.
	voted time.Duration
}

// Answered takes an answer to a ping. Its claim is 0 if it makes none.
func (h *Health) Answered(trip, claim time.Duration) {
	h.trips = append(h.trips[max(0, len(h.trips)+1-samples):], trip)
	h.Trip = slices.Sorted(slices.Values(h.trips))[len(h.trips)/2]
	lower(&h.shortest, h.Trip)
	lower(&h.claimed, claim) // A liar cannot take it back, to have the verdict swing.
}

func lower(known *time.Duration, to time.Duration) {
	if to > 0 && (*known == 0 || to < *known) {
		*known = to
	}
}

// Peers has the Health of all the other members.
type Peers []Health

// sorted returns one time of each peer, where that is known.
func (p Peers) sorted(of func(*Health) time.Duration) (times []time.Duration) {
	for i := range p {
		if d := of(&p[i]); d > 0 {
			times = append(times, d)
		}
	}
	slices.Sort(times)
	return times
}

func usual(h *Health) time.Duration    { return h.Trip }
func shortest(h *Health) time.Duration { return h.shortest }
func claimed(h *Health) time.Duration  { return h.claimed }

// nth counts from 1, and returns 0 if there is no such time.
func nth(times []time.Duration, n int) time.Duration {
	if n < 1 || n > len(times) {
		return 0
	}
	return times[n-1]
}

// Trip returns the time in which enough peers answer to make a quorum with this controller.
// With f liars among the peers it lies between two honest peers' times.
func (p Peers) Trip(quorum int) time.Duration {
	times := p.sorted(usual)
	return nth(times, min(quorum-1, len(times)))
}

// Claim returns the shortest that the round trip to a quorum can be, or 0 if that is unknown.
func (p Peers) Claim(quorum int) time.Duration { return nth(p.sorted(shortest), quorum-1) }

// Far reports whether some honest peer is nearer to a quorum by more than a margin, whatever f liars do. They can
// claim anything, so f+1 peers must say so. And they can answer late, so it counts f fewer of its own peers.
// The honest controller that is nearest to a quorum therefore never finds itself far.
func (p Peers) Far(quorum, f int, margin time.Duration) bool {
	theirs := nth(p.sorted(claimed), f+1)
	return theirs > 0 && nth(p.sorted(shortest), quorum-1-f) > theirs+margin
}
