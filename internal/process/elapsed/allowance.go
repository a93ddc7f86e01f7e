package elapsed

import "time"

// Allowance is a token bucket, kept as the time at which it will be full again. The zero value is full.
type Allowance struct{ fullAt time.Time }

// Spend takes tokens, which come back at that rate.
func (a *Allowance) Spend(now time.Time, tokens, perSecond int) {
	a.fullAt = now.Add(a.Ahead(now) + time.Duration(tokens)*time.Second/time.Duration(perSecond))
}

// Ahead returns how long all that has been spent takes to come back.
func (a Allowance) Ahead(now time.Time) time.Duration {
	if !a.fullAt.After(now) {
		return 0
	}
	return a.fullAt.Sub(now)
}
