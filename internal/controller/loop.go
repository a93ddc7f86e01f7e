package controller

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/alarm"
)

const (
	// submitWait is how long a report waits for a turn that something else brings about.
	submitWait = 500 * time.Microsecond
	// A goroutine with other duties begins no turn after helping for helpLimit, or after a turn of longTurn.
	helpLimit = 200 * time.Microsecond
	longTurn  = 2 * time.Millisecond
)

// loop decides who takes the next turn. Waking a thread costs more than most turns do, so whoever
// brings a message or a finished sync takes it, if nobody else is taking one. The loop's own
// goroutine takes the turns that are timed or left over, and all of them in a burst, when a socket
// or the disk would be left waiting.
type loop struct {
	// turn returns when the next one is due.
	turn  func() (time.Time, error)
	alarm *alarm.Alarm
	// wanted is set if input has come since the latest turn began.
	wanted atomic.Bool
	// patient is set instead if that input can wait for submitWait.
	patient atomic.Bool

	// turning is held through each turn, and whenever run is not running.
	turning sync.Mutex
	err     error
	took    time.Duration // by the latest turn
}

func newLoop(turn func() (time.Time, error)) *loop {
	l := &loop{turn: turn, alarm: alarm.New()}
	l.turning.Lock()
	return l
}

// run lets turns be taken until ctx ends or one fails.
func (l *loop) run(ctx context.Context) error {
	defer context.AfterFunc(ctx, l.wake)()
	for l.err == nil {
		if l.wanted.Store(false); ctx.Err() != nil {
			break
		}
		if !l.take() {
			l.leave()
			l.alarm.Wait()
			l.turning.Lock()
		}
	}
	return l.err
}

// help is for a goroutine that has queued input, holds no lock, and can spare the time for a turn.
func (l *loop) help() {
	l.wanted.Store(true)
	if !l.turning.TryLock() {
		return
	}
	for began := time.Now(); l.err == nil && l.took < longTurn && time.Since(began) < helpLimit && l.wanted.Swap(false); {
		if l.take() {
			l.wanted.Store(true)
		}
	}
	l.leave()
}

// wake is for any other goroutine that has queued input.
func (l *loop) wake() {
	l.wanted.Store(true)
	l.alarm.Ring()
}

// soon is for input that can wait a little, in the hope of sharing a turn.
func (l *loop) soon() {
	if !l.patient.Swap(true) {
		l.alarm.By(time.Now().Add(submitWait))
	}
}

// take takes a turn, and reports whether another is due already. If not, it sets the alarm.
func (l *loop) take() (again bool) {
	l.patient.Store(false)
	began := time.Now()
	due, err := l.turn()
	l.err, l.took = err, time.Since(began)
	if err != nil || l.wanted.Load() || due.Sub(began) <= l.took {
		return true
	}
	l.alarm.Set(due)
	return false
}

// leave gives up the lock. Input that came meanwhile found it taken, or had its ring undone.
func (l *loop) leave() {
	l.turning.Unlock()
	if l.wanted.Load() {
		l.alarm.Ring()
	} else if l.patient.Load() {
		l.alarm.By(time.Now().Add(submitWait))
	}
}
