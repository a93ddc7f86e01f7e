package api

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Readers ask for nine tenths of the one core that a controller has for small reads.
func TestSmallReadsKeepTheirDeadlinesWhileCommitsArePressed(t *testing.T) {
	const turn, reads = 2 * time.Millisecond, 5000
	failures := func(pressed bool) int {
		var failed atomic.Int64
		synctest.Test(t, func(t *testing.T) {
			s := newScheduler(1)
			s.pressed = func() bool { return pressed }
			s.meter = func(work func()) time.Duration {
				work()
				return turn
			}
			var reading sync.WaitGroup
			for i := range reads {
				reading.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), time.Second)
					defer cancel()
					r, err := s.admit(ctx, strconv.Itoa(i%16), 1)
					if err == nil {
						defer r.leave(1)
						err = r.run(ctx, s.quick, func() { time.Sleep(turn) })
					}
					if err != nil {
						failed.Add(1)
					}
				})
				time.Sleep(turn * 10 / 9)
			}
			reading.Wait()
		})
		return int(failed.Load())
	}
	if calm := failures(false); calm > 0 {
		t.Fatalf("%d reads failed in a calm", calm)
	}
	if pressed := failures(true); pressed > 0 {
		t.Errorf("%d reads missed their deadline", pressed)
	}
}
