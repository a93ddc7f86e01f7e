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
		h.queue(c, at == spare, c.turn)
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

func TestCallersWithSomethingToSayGoFirstAndSpareOnesCostMore(t *testing.T) {
	h := newHandshakes(100)
	old, recent, later := h.call(pressing), h.call(pressing), h.call(spare)
	for i, c := range []*fakeConn{recent, old, later} {
		if c.hasTurn() || h.next() != []int{1, 1, spareCost}[i] || !c.hasTurn() {
			t.Fatalf("turn %d went wrong", i)
		}
	}
}

func TestSilentStrangersCannotKeepASwitchOut(t *testing.T) {
	for _, crowd := range []standing{spare, quiet} {
		h := newHandshakes(16)
		c := h.call(pressing)
		for range 100 {
			h.call(crowd)
		}
		if h.next(); !c.hasTurn() || len(h.strangers) > 8 {
			t.Errorf("%d strangers of standing %d are seated, or they have displaced a switch", len(h.strangers), crowd)
		}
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
