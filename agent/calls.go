package agent

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
)

// spareGrace is how long a spare or idle handshake may take once the switch depends on it.
const spareGrace = 100 * time.Millisecond

var errMorePressing = errors.New("the call became more pressing while it waited its turn")

// calls decides the errand of each of a switch's handshakes. One at a time is pressing, and only while the switch
// has no home. The nearest home tends to answer a dial first, and so gets that one.
type calls struct {
	mu sync.Mutex
	// leads counts the open connections, and the pressing handshake if there is one.
	leads int
	// spares has the other handshakes that are under way.
	spares []*call
	// idle is the pressing handshake, if it began while the switch had nothing to report, as settled says.
	idle    *call
	settled bool
}

// call is one handshake, and then its connection.
type call struct {
	errand receipt.Errand
	cancel context.CancelCauseFunc
	began  time.Time
}

// begin notes a handshake, which cancel would end.
func (cs *calls) begin(booted bool, cancel context.CancelCauseFunc) *call {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c := &call{receipt.Booting, cancel, time.Now()}
	if cs.leads > 0 {
		c.errand, cs.spares = receipt.Spare, append(cs.spares, c)
		return c
	}
	if cs.leads++; cs.settled {
		c.errand, cs.idle = receipt.Idle, c
	} else if booted {
		c.errand = receipt.Homeless
	}
	return c
}

// setSettled notes whether the switch has nothing to report. When controllers fail, far more switches lose
// their last home than have changes, so one that gets a change gives up its place among the idle.
func (cs *calls) setSettled(settled bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	was := cs.settled
	if cs.settled = settled; was {
		cs.hurry()
	}
}

// hurry gives up a handshake that a busy home may keep waiting for long, if the switch has a change and
// depends on that one. It is then made again as a pressing one. It needs the lock.
func (cs *calls) hurry() {
	c := cs.waitingInVain()
	if c == nil {
		return
	}
	time.AfterFunc(spareGrace-time.Since(c.began), func() {
		cs.mu.Lock()
		defer cs.mu.Unlock()
		if c := cs.waitingInVain(); c != nil {
			c.cancel(errMorePressing)
		}
	})
}

// waitingInVain returns the spare or idle handshake on which a switch with a change depends, if there is one.
func (cs *calls) waitingInVain() *call {
	switch {
	case cs.settled:
		return nil
	case cs.leads == 0 && len(cs.spares) > 0:
		return cs.spares[0]
	}
	return cs.idle
}

// opened notes that a handshake has succeeded.
func (cs *calls) opened(c *call) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.dropSpare(c) {
		cs.leads++
	}
	if c == cs.idle {
		cs.idle = nil
	}
}

// end notes that a handshake has failed, or a connection ended.
func (cs *calls) end(c *call) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if !cs.dropSpare(c) {
		cs.leads--
	}
	if c == cs.idle {
		cs.idle = nil
	}
	cs.hurry()
}

func (cs *calls) dropSpare(c *call) bool {
	before := len(cs.spares)
	cs.spares = slices.DeleteFunc(cs.spares, func(o *call) bool { return o == c })
	return len(cs.spares) < before
}
