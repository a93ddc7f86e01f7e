package lanes

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

// tokenBucket limits a rate of work. The zero value is full.
type tokenBucket struct {
	// spent is how far it is from full, as of at.
	spent float64
	at    time.Duration
}

// refill brings it up to date, at so much a second.
func (b *tokenBucket) refill(now time.Duration, rate evidence.Work) {
	b.spent, b.at = max(b.spent-(now-b.at).Seconds()*float64(rate), 0), now
}

// readyAt returns when a bucket of that size can pay a cost.
func (b *tokenBucket) readyAt(now time.Duration, cost, size, rate evidence.Work) time.Duration {
	b.refill(now, rate)
	return now + time.Duration(max(b.spent+float64(cost-size), 0)/float64(rate)*float64(time.Second))
}

// spend takes a cost, which may be negative. It goes no further from full than limit.
func (b *tokenBucket) spend(now time.Duration, cost, limit, rate evidence.Work) {
	b.refill(now, rate)
	b.spent = min(max(b.spent+float64(cost), 0), float64(limit))
}
