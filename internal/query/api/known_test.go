package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/kit/known"
)

// Each read needs next to no CPU, and loses its core for 5 ms, as on a machine that is short of them.
func TestAReadIsNotChargedForItsWaitForACore(t *testing.T) {
	var rested time.Duration
	synctest.Test(t, func(t *testing.T) {
		const reads, descheduled = 100, 5 * time.Millisecond
		s := newScheduler(1)
		s.pressed = func() bool { return true }
		r, start := admit(t, s, "a"), time.Now()
		for range reads {
			_ = r.run(t.Context(), s.bulk, func() { time.Sleep(descheduled) })
		}
		rested = time.Since(start) - reads*descheduled
	})
	known.Bug(t, "reads-fail-in-overload", "the rest that 100 reads owe for using no CPU", rested.Round(time.Millisecond), 4500*time.Millisecond)
}

func TestTwoReadersLeaveAHoldForAThird(t *testing.T) {
	hs, height := holds{ring: versions.NewRing(nil, new(cert.Lineage))}, uint64(0)
	hold := func(reader string) error {
		height++
		return hs.add(reader, height, &versions.Version{Header: cert.Header{Height: height}})
	}
	for range maxHolds {
		_, _ = hold("a"), hold("b")
	}
	refused := 0
	if hold("c") != nil {
		refused++
	}
	known.Bug(t, "two-readers-take-all-holds", "readers that get no hold at all", refused, 1)
}

// A promise of a minute allows round trips of 3 s, and a barrier takes at least one.
func TestABarrierOutlastsARoundTripThatThePromiseAllows(t *testing.T) {
	const roundTrip = 2900 * time.Millisecond
	var waited time.Duration
	synctest.Test(t, func(t *testing.T) {
		s := &service{Config: Config{Barrier: func(ctx context.Context) error {
			select {
			case <-time.After(roundTrip):
			case <-ctx.Done():
			}
			return ctx.Err()
		}}}
		start := time.Now()
		_ = s.barrier(t.Context())
		waited = time.Since(start)
	})
	known.Bug(t, "long-latency-no-linearizable", "how much too soon it gives up", roundTrip-waited, 400*time.Millisecond)
}
