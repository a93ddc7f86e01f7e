package alarm

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestSetReplacesAndByOnlyAdvances(t *testing.T) {
	a := New()
	now := time.Now()
	due := now.Add(20 * time.Millisecond)
	a.Set(now)
	a.Set(now.Add(time.Hour))
	a.By(due)
	a.By(now.Add(time.Hour))
	if a.Wait(); time.Now().Before(due) {
		t.Fatalf("it rang %v early", time.Until(due))
	}
}

func TestNoRingIsLost(t *testing.T) {
	a := New()
	const rounds = 2000
	var asked atomic.Int64
	seen := make(chan int64)
	go func() {
		for last := int64(0); last < rounds; {
			a.Wait()
			if n := asked.Load(); n > last {
				last = n
				seen <- n
			}
		}
	}()
	for want := int64(1); want <= rounds; want++ {
		a.Ring()
		asked.Store(want)
		a.Ring()
		if got := <-seen; got != want {
			t.Fatalf("the waiter saw %d; want %d", got, want)
		}
	}
}
