package bell

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestSetReplacesTheTimeAndTheBellRingsAgain(t *testing.T) {
	b := must.Get(New())
	defer b.Close()
	for range 3 {
		due := time.Now().Add(20 * time.Millisecond)
		b.Set(time.Now())
		b.Set(time.Now().Add(time.Hour))
		b.Set(due)
		for rang := false; !rang; {
			rang = b.Wait()
		}
		if early := time.Until(due); early > 0 {
			t.Fatalf("it rang %v early", early)
		}
	}
}

func TestNoCallIsLostOrTakenForARing(t *testing.T) {
	b := must.Get(New())
	defer b.Close()
	const rounds = 2000
	var asked atomic.Int64
	seen := make(chan int64)
	go func() {
		for last := int64(0); last < rounds; {
			if b.Wait() {
				t.Error("it rang")
			}
			if n := asked.Load(); n > last {
				last = n
				seen <- n
			}
		}
	}()
	for want := int64(1); want <= rounds; want++ {
		b.Call()
		asked.Store(want)
		b.Call()
		if got := <-seen; got != want {
			t.Fatalf("the waiter saw %d; want %d", got, want)
		}
	}
}
