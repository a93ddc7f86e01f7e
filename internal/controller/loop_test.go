package controller

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func startLoop(t *testing.T, turn func() (time.Time, error)) (*loop, func() error) {
	l := newLoop(turn)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- l.run(ctx) }()
	return l, func() error {
		cancel()
		return <-ended
	}
}

func TestEveryInputGetsATurnAndTurnsNeverOverlap(t *testing.T) {
	var inputs mailbox[chan struct{}]
	var turning atomic.Bool
	l, stop := startLoop(t, func() (time.Time, error) {
		if turning.Swap(true) {
			return time.Time{}, errors.New("two turns overlap")
		}
		defer turning.Store(false)
		for _, taken := range inputs.take() {
			close(taken)
		}
		return time.Now().Add(time.Hour), nil
	})
	// Each round ends in silence, so no later input can make up for a lost call.
	for range 300 {
		var round sync.WaitGroup
		for _, call := range []func(){l.help, l.help, l.wake, l.soon} {
			round.Go(func() {
				taken := make(chan struct{})
				inputs.post(taken)
				call()
				<-taken
			})
		}
		round.Wait()
	}
	if err := stop(); err != nil {
		t.Fatal(err)
	}
	turning.Store(true)
	if l.help(); l.err != nil {
		t.Fatal("a turn was taken after the loop had ended")
	}
}

func TestAFailedTurnEndsTheLoopWhoeverTookIt(t *testing.T) {
	failure := errors.New("the turn failed")
	var fail atomic.Bool
	var failed atomic.Int32
	l, stop := startLoop(t, func() (time.Time, error) {
		if fail.Load() {
			failed.Add(1)
			return time.Time{}, failure
		}
		return time.Now().Add(time.Hour), nil
	})
	for fail.Store(true); failed.Load() == 0; time.Sleep(time.Millisecond) {
		l.help()
	}
	if l.help(); !errors.Is(stop(), failure) || failed.Load() != 1 {
		t.Fatalf("the loop ended with %v, after %d failed turns", l.err, failed.Load())
	}
}
