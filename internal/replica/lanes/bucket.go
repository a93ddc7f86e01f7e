package lanes

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

// tokenBucket is a rate.Limiter that runs on the host's clock, and never goes into debt. The zero value is full.
type tokenBucket struct{ limiter *rate.Limiter }

// at gives the bucket its size and its rate a second, and returns the time as the limiter reads it.
func (b *tokenBucket) at(now time.Duration, size, perSecond evidence.Work) time.Time {
	t := time.Unix(0, int64(now))
	if b.limiter == nil {
		b.limiter = rate.NewLimiter(rate.Limit(perSecond), int(size))
	}
	b.limiter.SetLimitAt(t, rate.Limit(perSecond))
	b.limiter.SetBurstAt(t, int(size))
	return t
}

// readyAt returns when the bucket can pay a cost.
func (b *tokenBucket) readyAt(now time.Duration, cost, size, perSecond evidence.Work) time.Duration {
	t := b.at(now, size, perSecond)
	return now + time.Duration(max(float64(cost)-b.limiter.TokensAt(t), 0)/float64(perSecond)*float64(time.Second))
}

// spend takes a cost, which may be negative, or else all that is left.
func (b *tokenBucket) spend(now time.Duration, cost, size, perSecond evidence.Work) {
	t := b.at(now, size, perSecond)
	b.limiter.ReserveN(t, min(int(cost), int(b.limiter.TokensAt(t))))
}
