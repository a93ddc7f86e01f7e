package gateway

import (
	"net"
	"testing"
)

type fakeConn struct {
	net.Conn
	closed bool
	turn   chan struct{}
}

func (c *fakeConn) Close() error {
	c.closed = true
	return nil
}

func (h *handshakes) call(at standing) *fakeConn {
	c := &fakeConn{turn: make(chan struct{})}
	if c.closed = !h.enter(c); at != quiet {
		h.queue(c, c.turn)
	}
	return c
}

func (c *fakeConn) hasTurn() bool {
	select {
	case <-c.turn:
		return !c.closed
	default:
		return false
	}
}

func TestTheNewestCallerGoesFirst(t *testing.T) {
	h := newHandshakes(100)
	old, recent := h.call(pressing), h.call(pressing)
	for i, c := range []*fakeConn{recent, old} {
		if c.hasTurn() || !h.next() || !c.hasTurn() {
			t.Fatalf("turn %d went wrong", i)
		}
	}
}

func TestSilentStrangersCannotKeepASwitchOut(t *testing.T) {
	h := newHandshakes(16)
	c := h.call(pressing)
	for range 100 {
		h.call(quiet)
	}
	if h.next(); !c.hasTurn() || len(h.strangers) > 8 {
		t.Errorf("%d strangers are seated, or they have displaced a switch", len(h.strangers))
	}
}

func TestACrowdLeavesANewcomerTimeForItsHello(t *testing.T) {
	h := newHandshakes(16)
	for range 8 {
		h.call(pressing)
	}
	c := h.call(quiet)
	for range 100 {
		h.call(pressing)
	}
	if c.closed {
		t.Fatal("it was displaced")
	}
}

func TestNoMoreConnectionsAreOpenThanTheLimit(t *testing.T) {
	h := newHandshakes(4)
	var last *fakeConn
	for range 4 {
		last = h.call(quiet)
		h.shaken(last)
	}
	refused := h.call(quiet).closed
	if h.leave(last); !refused || h.call(quiet).closed {
		t.Fatal("a fifth is let in, or a fourth is not")
	}
}
