package remote

import "time"

// Estimate returns the round trip to a server, given the last estimate, or 0, and the time that a call took.
// Delays pass, so the estimate rises slowly.
func Estimate(last, took time.Duration) time.Duration {
	const inertia = 8
	if last == 0 {
		return max(took, 1)
	}
	return max(min(took, last+(took-last)/inertia), 1)
}
