package agent

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
)

const (
	// A switch gives a handshake callGrace before it relies on another, or bootGrace while it boots, when thousands may wait.
	callGrace, bootGrace = 100 * time.Millisecond, time.Second
	// One that had already waited for longer gives it that long again, up to longestGrace. After an outage every switch
	// has waited, and pressing all their homes would triple the handshakes that the backlog waits for.
	longestGrace = 4 * time.Second
	// A wait is over once the switch has not been pressed for relief.
	relief = time.Second
)

var (
	errMorePressing = errors.New("the call became more pressing while it waited its turn")
	errLessPressing = errors.New("another home answered first")
)

// calls decides the errand of each of a switch's handshakes, by which a busy home puts them in order.
//
// A switch that has no home makes one call that is not spare. The nearest home tends to answer a dial first, and so gets
// that one. But any home may be starting, paused or lying. So for as long as the switch has something to report that no
// home saves, it makes one more of its calls again as a pressing one after each grace.
type calls struct {
	mu   sync.Mutex
	need need
	// open counts the connections, and waiting has the handshakes that are under way, oldest first.
	open    int
	waiting []*call
	// movedAt is when a call was last made again for another errand, or the present wait had its first pressing call or its
	// first connection, which called and answered note. Later ones do not count, or one home could put the others off for ever.
	movedAt          time.Time
	called, answered bool
	// since is when the newest wait began, and easedAt when the switch last ceased to be pressed. That is zero while it is.
	since, easedAt time.Time
	timer          *time.Timer
}

// need is what a switch's errands depend on. Idle says that it has nothing to report.
type need struct{ booted, idle, starved bool }

// call is one handshake.
type call struct {
	errand receipt.Errand
	cancel context.CancelCauseFunc
	began  time.Time
	// first is set if the switch had no home when it began.
	first bool
}

func (c *call) pressing() bool { return c.errand < receipt.Idle }

// follow takes the switch's state.
func (cs *calls) follow(s Status) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if n := (need{s.Booted, s.Settled && s.Unconfirmed == 0, s.Starved}); n != cs.need {
		cs.need = n
		cs.review()
	}
}

// pressed reports whether the switch waits for a home that it lacks.
func (cs *calls) pressed() bool { return cs.need.starved || cs.open == 0 && !cs.need.idle }

// begin notes a handshake, which cancel would end. Hurried says that the one before it ended in errMorePressing.
func (cs *calls) begin(hurried bool, cancel context.CancelCauseFunc) *call {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c := &call{receipt.Spare, cancel, time.Now(), cs.open == 0}
	switch {
	case cs.pressed() && (hurried || !slices.ContainsFunc(cs.waiting, (*call).pressing)):
		// A home takes the booting more slowly as its backlog grows. That suits a starved switch, whose homes may only be overloaded.
		if c.errand = receipt.Booting; c.first && cs.need.booted {
			c.errand = receipt.Homeless
		}
		cs.move(&cs.called)
	case c.first && !slices.ContainsFunc(cs.waiting, func(o *call) bool { return o.errand != receipt.Spare }):
		c.errand = receipt.Idle
	}
	cs.waiting = append(cs.waiting, c)
	cs.review()
	return c
}

// finish notes that a handshake has ended. If it opened a connection, closed must follow.
func (cs *calls) finish(c *call, opened bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.drop(c); opened {
		cs.open++
		cs.move(&cs.answered)
	}
	cs.review()
}

// closed notes that a connection has ended.
func (cs *calls) closed() {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.open--
	cs.review()
}

// move notes progress of a kind that counts once in a wait.
func (cs *calls) move(counted *bool) {
	if !*counted {
		*counted, cs.movedAt = true, time.Now()
	}
}

func (cs *calls) drop(c *call) {
	cs.waiting = slices.DeleteFunc(cs.waiting, func(o *call) bool { return o == c })
}

// misplaced returns a handshake whose errand no longer fits, if there is one, and why.
func (cs *calls) misplaced() (*call, error) {
	for _, c := range cs.waiting {
		switch {
		case cs.pressed() && !c.pressing():
			return c, errMorePressing
		case !cs.pressed() && cs.open > 0 && c.first && c.pressing():
			return c, errLessPressing
		}
	}
	return nil, nil
}

// grace returns how long a handshake is left to wait, though it is misplaced for that reason.
func (cs *calls) grace(why error) time.Duration {
	if errors.Is(why, errLessPressing) {
		return callGrace
	}
	least := callGrace
	if !cs.need.booted && cs.open == 0 {
		least = bootGrace
	}
	return min(max(cs.movedAt.Sub(cs.since), least), longestGrace)
}

// noteWait keeps track of how long the switch has been pressed.
func (cs *calls) noteWait(now time.Time) {
	switch was := cs.easedAt.IsZero() && !cs.since.IsZero(); {
	case cs.pressed() && !was:
		if now.Sub(cs.easedAt) >= relief {
			cs.since, cs.called, cs.answered = now, false, false
		}
		cs.easedAt = time.Time{}
	case !cs.pressed() && was:
		cs.easedAt = now
	}
}

// review ends each misplaced handshake once it has had its grace, so that it is made again. It needs the lock.
func (cs *calls) review() {
	cs.noteWait(time.Now())
	for c, why := cs.misplaced(); c != nil; c, why = cs.misplaced() {
		if wait := cs.grace(why) - min(time.Since(c.began), time.Since(cs.movedAt)); wait > 0 {
			cs.reviewIn(wait)
			return
		}
		c.cancel(why)
		cs.drop(c)
		cs.movedAt = time.Now()
	}
}

func (cs *calls) reviewIn(d time.Duration) {
	if cs.timer != nil {
		cs.timer.Stop()
	}
	cs.timer = time.AfterFunc(d, func() {
		cs.mu.Lock()
		defer cs.mu.Unlock()
		cs.review()
	})
}
