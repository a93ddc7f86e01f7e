package coalesce

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestARunIsSharedOnlyByThoseWhoAskedBeforeItBegan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			g       Group[time.Time]
			runs    atomic.Int64
			callers sync.WaitGroup
		)
		rng := rand.New(rand.NewPCG(1, 1))
		for range 1000 {
			delay := time.Duration(rng.IntN(100)) * window / 10
			callers.Go(func() {
				time.Sleep(delay)
				asked := time.Now()
				began, err := g.Do(t.Context(), func() (time.Time, error) {
					defer time.Sleep(5 * window)
					runs.Add(1)
					return time.Now(), nil
				})
				if err != nil || !began.After(asked) {
					t.Errorf("asked at %v, and got the run of %v: %v", asked, began, err)
				}
			})
		}
		if callers.Wait(); runs.Load() > 11 {
			t.Errorf("the job ran %d times", runs.Load())
		}
	})
}
