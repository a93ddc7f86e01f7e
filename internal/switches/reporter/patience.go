package reporter

import "time"

const (
	// HedgeAfter is how long the favourite home has a report to itself while the cluster keeps up, and
	// so the most that a lying one can then delay it. Copies cost most in a burst, and this outlasts one.
	HedgeAfter = 120 * time.Millisecond
	// In a cluster that is slow through every home, the wait is slowFactor times what the homes take,
	// up to hedgeLimit, which leaves time to keep the promise. It is tested again after slowFor.
	slowFactor, hedgeLimit, slowFor = 3, 400 * time.Millisecond, 5 * time.Second
	// In a crowded cluster, which owes no promise, it is twice what the last report took, from hedgeLimit up to crowdedLimit.
	crowdedLimit = 4 * time.Second
)

// Patience says how long to wait for the favourite home before sending a report to the others. Copies
// would only feed an overload, so it grows when two reports in a row were slow although an honest home
// held them. A liar cannot bring that about. The zero value is ready for use.
type Patience struct {
	last, wait, took time.Duration
	until            time.Time
	crowded          bool
}

// SetCrowded says whether f+1 homes, and so an honest one, say that the cluster is crowded. The wait is
// then long at once: learning it would triple the load when there is least to spare.
func (p *Patience) SetCrowded(crowded bool) { p.crowded = crowded }

// Wait returns the favourite's head start for a report that was signed at that time.
func (p *Patience) Wait(signed time.Time) time.Duration {
	switch {
	case p.crowded:
		return min(max(2*p.took, hedgeLimit), crowdedLimit)
	case signed.Before(p.until):
		return p.wait
	}
	return HedgeAfter
}

// Answered takes a report's first receipt. It came that long after the report was signed, and shared
// after the last of the homes was sent it. Shared is 0 if some never were.
func (p *Patience) Answered(now time.Time, took, shared time.Duration) {
	if p.took = took; shared == 0 && took >= HedgeAfter {
		return // The favourite alone may be slow.
	}
	if wait := min(slowFactor*min(shared, p.last), hedgeLimit); wait > p.Wait(now) {
		p.wait, p.until = wait, now.Add(slowFor)
	}
	p.last = shared
}
