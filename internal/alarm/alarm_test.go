package alarm

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/cores"
)

// spare gives the process that many threads to spare.
func spare(t *testing.T, n int) {
	cores.SetSpare(n)
	t.Cleanup(func() { cores.SetSpare(0) })
}

// eachKind runs a test with one of Go's timers, and with the kernel's.
func eachKind(t *testing.T, test func(*testing.T, *Alarm)) {
	for n := range 2 {
		t.Run(fmt.Sprint(n, " spare"), func(t *testing.T) {
			spare(t, n)
			a := New()
			defer a.Close()
			test(t, a)
		})
	}
}

func TestOnlySpareThreadsSleepInTheKernel(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has the timer")
	}
	spare(t, 1)
	inKernel := func(a *Alarm) bool {
		_, ok := a.timer.(counted)
		return ok
	}
	first, second := New(), New()
	first.Close()
	second.Close()
	third := New()
	defer third.Close()
	if !inKernel(first) || inKernel(second) || !inKernel(third) {
		t.Errorf("the timers are %T, %T and %T", first.timer, second.timer, third.timer)
	}
}

func TestSetReplacesAndByOnlyAdvances(t *testing.T) { eachKind(t, setAndAdvance) }

func setAndAdvance(t *testing.T, a *Alarm) {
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

func TestNoRingIsLost(t *testing.T) { eachKind(t, ringOften) }

func ringOften(t *testing.T, a *Alarm) {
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

func TestAClosedAlarmIgnoresCalls(t *testing.T) {
	a := New()
	a.Close()
	if a.Ring(); !a.due.IsZero() {
		t.Fatal("a closed alarm was set")
	}
}
