package workers_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/workers"
)

func TestEachQueueMakesItsCallsInOrderAndOneAtATime(t *testing.T) {
	const calls = 2000
	var done sync.WaitGroup
	for _, q := range workers.Start(t.Context(), 8).Queues {
		done.Add(calls)
		go func() {
			next := 0 // The race detector watches it.
			for i := range calls {
				q.Do(func() {
					if next++; next != i+1 {
						t.Errorf("call %d came in place %d", i+1, next)
					}
					done.Done()
				})
				if i%100 == 0 {
					time.Sleep(time.Millisecond) // The workers most likely sleep.
				}
			}
		}()
	}
	done.Wait()
}

func TestTimersRingOnceInOrderAndNeverEarly(t *testing.T) {
	for _, queues := range []int{1, 4} {
		q, random := workers.Start(t.Context(), queues).Queues[0], rand.New(rand.NewPCG(1, 2))
		var rung []time.Time
		var done sync.WaitGroup
		done.Add(500)
		q.Do(func() {
			for began := time.Now(); len(rung) < 500; rung = append(rung, began) {
				timer, due := q.NewTimer(), began.Add(time.Duration(random.IntN(50_000))*time.Microsecond)
				for _, replaced := range []time.Duration{-time.Hour, time.Hour} {
					timer.Set(due.Add(replaced), func() { t.Error("a timer rang for a time that was replaced") })
				}
				timer.Set(due, func() {
					if rung = append(rung, due); time.Now().Before(due) {
						t.Errorf("a timer rang %v early", time.Until(due))
					}
					done.Done()
				})
			}
		})
		if done.Wait(); !slices.IsSortedFunc(rung, time.Time.Compare) {
			t.Error("the timers rang out of order")
		}
	}
}

func TestAStuckCallHoldsUpNoOtherQueue(t *testing.T) {
	p, freed, done := workers.Start(t.Context(), 2), make(chan struct{}), make(chan struct{})
	p.Queues[0].Do(func() {
		p.Queues[1].NewTimer().Set(time.Now().Add(10*time.Millisecond), func() { close(freed) })
		<-freed
		close(done)
	})
	<-done
}

func TestAPromptTimerWaitsForNoBacklogOfCalls(t *testing.T) {
	p, done := workers.Start(t.Context(), 1), make(chan struct{})
	q, rung := p.Queues[0], false
	q.NewTimer().Set(time.Now(), func() {
		p.Prompt[0].NewTimer().Set(time.Now(), func() { rung = true })
		for !rung { // The only worker stays in this queue.
			q.Do(func() {})
			q.Drain()
		}
		close(done)
	})
	<-done
}
