package alarm

import (
	"sync/atomic"
	"testing"
	"time"
)

func open(t *testing.T) *Alarm {
	a, err := New()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(a.Close)
	return a
}

func TestSetReplacesAndByOnlyAdvances(t *testing.T) {
	a, now := open(t), time.Now()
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
	const rounds = 2000
	a := open(t)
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

func TestAClosedAlarmIgnoresCalls(t *testing.T) {
	a := open(t)
	a.Close()
	if a.Ring(); !a.due.IsZero() {
		t.Fatal("a closed alarm was set")
	}
}
