package latch_test

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cairn-sdn/cairn/internal/process/latch"
)

// A waiter that nobody wakes would fail it as a deadlock.
func TestOneHoldsItAtATimeAndEveryWaiterGetsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const goroutines, turns = 16, 2000
		l, count := latch.New(), 0
		var all sync.WaitGroup
		for range goroutines {
			all.Go(func() {
				for turn := range turns {
					l.Lock()
					before := count
					if turn%8 == 0 {
						runtime.Gosched()
					}
					count = before + 1
					l.Unlock()
				}
			})
		}
		if all.Wait(); count != goroutines*turns {
			t.Errorf("it counts %d turns, not %d", count, goroutines*turns)
		}
	})
}
