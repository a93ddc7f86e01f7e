package agent

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
)

var (
	errMorePressing = errors.New("the call became more pressing while it waited its turn")
	errLessPressing = errors.New("another home has saved all that the call was for")
)

// calls gives each of a switch's handshakes its errand, by which a busy home puts them in order.
//
// While a switch is pressed, all its calls say so: one as its first choice, and the rest as backups. Any home may be starting,
// paused or lying, so no call waits for another. It is the homes that put the backups off, for as long as they have a backlog.
type calls struct {
	mu   sync.Mutex
	need need
	// waiting has the handshakes that are under way.
	waiting []*call
}

// need is what a switch's errands depend on.
type need struct {
	// open counts the connections.
	open int
	// idle says that the switch has nothing to report.
	booted, idle, starved bool
}

// pressed reports whether the switch waits for a home that it lacks.
func (n need) pressed() bool { return n.starved || n.open == 0 && !n.idle }

// errand returns that of a new call. First says that the switch has no connection and no other first choice.
func (n need) errand(first bool) receipt.Errand {
	switch {
	case !n.pressed() && first:
		return receipt.Idle
	case !n.pressed():
		return receipt.Spare
	case !first:
		return receipt.Backup
	case n.booted:
		return receipt.Homeless
	}
	return receipt.Booting
}

// outdates returns why a call must be made again with another errand, or nil. One that was made beside a
// connection stays pressing, since in an overload a switch is starved at every report.
func (n need) outdates(c *call) error {
	switch {
	case n.pressed() && !c.pressing():
		return errMorePressing
	case n.idle && n.open > 0 && !n.starved && c.pressing() && c.alone:
		return errLessPressing
	}
	return nil
}

// call is one handshake.
type call struct {
	errand receipt.Errand
	cancel context.CancelCauseFunc
	// alone is set if the switch had no connection when it began.
	alone bool
}

func (c *call) pressing() bool { return c.errand < receipt.Idle }

func (c *call) firstChoice() bool { return c.errand != receipt.Backup && c.errand != receipt.Spare }

// change alters the calls or the need, and then ends the handshakes that are outdated.
func (cs *calls) change(alter func(*need)) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	alter(&cs.need)
	cs.waiting = slices.DeleteFunc(cs.waiting, func(c *call) bool {
		why := cs.need.outdates(c)
		if why != nil {
			c.cancel(why)
		}
		return why != nil
	})
}

// follow takes the switch's state.
func (cs *calls) follow(s Status) {
	cs.change(func(n *need) { n.booted, n.idle, n.starved = s.Booted, s.Settled && s.Unconfirmed == 0, s.Starved })
}

// begin notes a handshake, which cancel would end.
func (cs *calls) begin(cancel context.CancelCauseFunc) (c *call) {
	cs.change(func(n *need) {
		c = &call{n.errand(n.open == 0 && !slices.ContainsFunc(cs.waiting, (*call).firstChoice)), cancel, n.open == 0}
		cs.waiting = append(cs.waiting, c)
	})
	return c
}

// finish notes that a handshake has ended. If it opened a connection, closed must follow.
func (cs *calls) finish(c *call, opened bool) {
	cs.change(func(n *need) {
		if cs.waiting = slices.DeleteFunc(cs.waiting, func(o *call) bool { return o == c }); opened {
			n.open++
		}
	})
}

// closed notes that a connection has ended.
func (cs *calls) closed() { cs.change(func(n *need) { n.open-- }) }
