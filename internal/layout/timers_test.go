package layout

import (
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Under the race detector, this crashes Go's runtime unless that has the mend in .ci/run.
func TestTimersThatAreDueTogetherOnAFakeClockAllFire(t *testing.T) {
	if os.Getenv("CAIRN_CI") == "" {
		t.Skip("only .ci/run mends the runtime")
	}
	synctest.Test(t, func(t *testing.T) {
		const goroutines, timers = 8, 20_000
		var all sync.WaitGroup
		var fired atomic.Int64
		for range goroutines {
			all.Go(func() {
				for range timers {
					<-time.After(0)
				}
				fired.Add(timers)
			})
		}
		if all.Wait(); fired.Load() != goroutines*timers {
			t.Errorf("%d fired", fired.Load())
		}
	})
}
