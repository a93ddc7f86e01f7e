// Package backoff spaces out tries that keep failing. It reads no clock, so pure packages may use it.
package backoff

import "time"

// Doubling is a wait that starts at First, and doubles at each failure up to Longest.
type Doubling struct{ First, Longest time.Duration }

// Next returns the wait that follows one, or the first for 0.
func (d Doubling) Next(last time.Duration) time.Duration {
	return min(max(2*last, d.First), d.Longest)
}

// After returns the wait that so many doublings lead to.
func (d Doubling) After(doublings int) time.Duration {
	wait := d.Next(0)
	for ; doublings > 0 && 0 < wait && wait < d.Longest; doublings-- {
		wait = d.Next(wait)
	}
	return wait
}
