package controller

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
)

// startLoop runs a loop of width 3, and returns the way to stop it. The turn may call the loop.
func startLoop(t *testing.T, turn func(*loop) error, sync func() error, done func(replica.Event)) (*loop, func() error) {
	l := new(loop)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() {
		ended <- l.run(ctx, duties{turn: func() (time.Time, error) { return time.Now().Add(time.Hour), turn(l) }, sync: sync, done: done, width: 3})
	}()
	return l, func() error {
		cancel()
		return <-ended
	}
}

func TestEveryInputGetsATurnAndTurnsNeverOverlap(t *testing.T) {
	var inputs, toSync, toWork mailbox[chan struct{}]
	var turning, syncing atomic.Bool
	errOverlap := errors.New("two turns or two syncs overlap")
	var synced mailbox[chan struct{}]
	l, stop := startLoop(t, func(l *loop) error {
		if turning.Swap(true) {
			return errOverlap
		}
		defer turning.Store(false)
		for _, taken := range inputs.take() {
			close(taken)
		}
		for _, taken := range toSync.take() {
			synced.post(taken)
			l.ask(true, nil)
		}
		for _, taken := range toWork.take() {
			l.ask(false, []replica.Job{{Run: func() replica.Event { inputs.post(taken); return nil }}})
		}
		return nil
	}, func() error {
		if syncing.Swap(true) {
			return errOverlap
		}
		defer syncing.Store(false)
		for _, taken := range synced.take() {
			inputs.post(taken)
		}
		return nil
	}, func(replica.Event) {})
	// Each round ends in silence, so no later input can make up for a lost call.
	for i := range 1000 {
		var round sync.WaitGroup
		for _, box := range []*mailbox[chan struct{}]{&inputs, &inputs, &toSync, &toWork, &toWork}[i%5:] {
			round.Go(func() {
				taken := make(chan struct{})
				box.post(taken)
				l.wake()
				<-taken
			})
		}
		round.Wait()
	}
	if err := stop(); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	l.wake()
}

// A loop this quick seldom meets that by chance.
func TestInputThatComesDuringATurnGetsAnother(t *testing.T) {
	const want = 100
	turns, enough := 0, make(chan struct{})
	_, stop := startLoop(t, func(l *loop) error {
		if turns++; turns < want {
			l.wake()
		} else if turns == want {
			close(enough)
		}
		return nil
	}, func() error { return nil }, func(replica.Event) {})
	<-enough
	_ = stop() // It is the cancellation.
}

func TestAFailedTurnOrSyncEndsTheLoop(t *testing.T) {
	failure := errors.New("it failed")
	for _, inTurn := range []bool{true, false} {
		var failed atomic.Int32
		fail := func(now bool) error {
			if !now {
				return nil
			}
			failed.Add(1)
			return failure
		}
		l := new(loop)
		err := l.run(t.Context(), duties{
			turn: func() (time.Time, error) { l.ask(true, nil); return time.Now(), fail(inTurn) },
			sync: func() error { return fail(!inTurn) },
		})
		if !errors.Is(err, failure) || failed.Load() != 1 {
			t.Errorf("the loop ended with %v, after %d failures", err, failed.Load())
		}
	}
}

func TestNoKindOfJobWaitsForAnotherOrForTheDisk(t *testing.T) {
	for _, c := range []struct {
		slow    []replica.Priority
		running int
		quick   replica.Priority
	}{
		{[]replica.Priority{replica.Normal}, 3, replica.Urgent},
		{[]replica.Priority{replica.Urgent}, 3, replica.Normal},
		{[]replica.Priority{replica.Normal, replica.Urgent}, 4, replica.Serial},
	} {
		var asked mailbox[replica.Job]
		begun, done, release := make(chan struct{}, 20), make(chan replica.Event, 21), make(chan struct{})
		for _, priority := range c.slow {
			for range 10 {
				asked.post(replica.Job{Priority: priority, Run: func() replica.Event {
					begun <- struct{}{}
					<-release
					return replica.CheckpointDue{}
				}})
			}
		}
		l, stop := startLoop(t, func(l *loop) error { l.ask(false, asked.take()); return nil }, func() error { <-release; return nil }, func(e replica.Event) { done <- e })
		for range c.running {
			<-begun
		}
		asked.post(replica.Job{Priority: c.quick, Run: func() replica.Event { return replica.Synced{} }})
		l.wake()
		if got := <-done; got != (replica.Synced{}) || len(begun) > 0 {
			t.Errorf("while %d slow jobs ran, it finished %v", c.running+len(begun), got)
		}
		close(release)
		for range 10 * len(c.slow) {
			<-done
		}
		_ = stop() // It is the cancellation.
	}
}

func TestAWidthOfJobsRunsAtOnceAndUrgentOnesFirst(t *testing.T) {
	j := jobs{width: 3}
	j.add(slices.Repeat([]replica.Job{{Priority: replica.Normal}, {Priority: replica.Urgent}}, 10))
	var got []replica.Priority
	for priority, ready := j.next(); ready; priority, ready = j.next() {
		j.begin(priority)
		got = append(got, priority)
	}
	if want := []replica.Priority{replica.Urgent, replica.Urgent, replica.Urgent, replica.Normal}; !slices.Equal(got, want) {
		t.Errorf("it started jobs of the priorities %v, not %v", got, want)
	}
}
