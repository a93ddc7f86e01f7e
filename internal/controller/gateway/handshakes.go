package gateway

import (
	"container/list"
	"context"
	"net"
	"sync"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/wake"
)

// maxStrangers bounds the connections that have yet to show a key.
const maxStrangers = 8192

// standing is how far a stranger has come. The lowest give way first.
type standing int

const (
	// quiet callers are waited for: for their hello, or for the rest of their handshake. Pressing ones wait for their turns.
	quiet standing = iota
	pressing
	standings
)

// handshakes is the one limiter of connections. It bounds those that are open, and gives strangers turns to shake hands. The
// newest goes first: in a crowd the oldest are about to give up, and a switch that calls alone need not wait for the crowd.
// When there is no room the oldest is displaced, so strangers can neither use up the files nor keep a switch out.
type handshakes struct {
	limit int
	knock chan struct{}

	mu        sync.Mutex
	open      int
	strangers map[net.Conn]*stranger
	lines     [standings]list.List
}

type stranger struct {
	conn net.Conn
	standing
	place *list.Element
	// turn is closed when it comes, or never will.
	turn chan struct{}
}

func newHandshakes(limit int) *handshakes {
	return &handshakes{limit: limit, knock: make(chan struct{}, 1), strangers: map[net.Conn]*stranger{}}
}

// enter returns false if there is no room. Otherwise leave must follow.
func (h *handshakes) enter(conn net.Conn) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if seats := max(min(maxStrangers, h.limit/2), 1); (h.open >= h.limit || len(h.strangers) >= seats) && !h.displace(seats) {
		return false
	}
	s := &stranger{conn: conn}
	h.open, h.strangers[conn] = h.open+1, s
	h.move(s, quiet)
	return true
}

// displace leaves the quiet a part of the seats, since every caller is quiet at first.
func (h *handshakes) displace(seats int) bool {
	for at := range standings {
		if line := &h.lines[at]; line.Len() > 0 && (at != quiet || line.Len() > seats/4 || h.lines[pressing].Len() == 0) {
			s := line.Front().Value.(*stranger)
			_ = s.conn.Close()
			h.forget(s.conn)
			return true
		}
	}
	return false
}

func (h *handshakes) move(s *stranger, to standing) {
	h.unlist(s)
	s.standing, s.place = to, h.lines[to].PushBack(s)
}

func (h *handshakes) unlist(s *stranger) {
	if s.place != nil {
		h.lines[s.standing].Remove(s.place)
	}
	if s.turn != nil {
		close(s.turn)
	}
	s.place, s.turn = nil, nil
}

func (h *handshakes) forget(conn net.Conn) {
	if s := h.strangers[conn]; s != nil {
		h.unlist(s)
		delete(h.strangers, conn)
	}
}

// await returns nil once it is the turn of a caller whose hello has come.
func (h *handshakes) await(ctx context.Context, conn net.Conn) error {
	turn := make(chan struct{})
	if !h.queue(conn, turn) {
		return net.ErrClosed
	}
	select {
	case <-turn:
	case <-ctx.Done():
		return ctx.Err()
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.strangers[conn] == nil {
		return net.ErrClosed
	}
	return nil
}

func (h *handshakes) queue(conn net.Conn, turn chan struct{}) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := h.strangers[conn]
	if s != nil {
		h.move(s, pressing)
		s.turn = turn
		wake.Signal(h.knock)
	}
	return s != nil
}

// shaken says that a caller is no longer a stranger.
func (h *handshakes) shaken(conn net.Conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.forget(conn)
}

// leave closes a connection.
func (h *handshakes) leave(conn net.Conn) {
	_ = conn.Close()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.forget(conn)
	h.open--
}

// run gives so many turns a second, until ctx ends.
func (h *handshakes) run(ctx context.Context, perSecond int) {
	pace := rate.NewLimiter(rate.Limit(perSecond), max(perSecond/100, 1))
	for ctx.Err() == nil {
		if h.next() {
			_ = pace.Wait(ctx) // It fails only when ctx ends.
			continue
		}
		select {
		case <-h.knock:
		case <-ctx.Done():
		}
	}
}

// next gives a turn, unless nobody waits. A caller that has hung up gets none.
func (h *handshakes) next() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for {
		place := h.lines[pressing].Back()
		if place == nil {
			return false
		}
		s := place.Value.(*stranger)
		if !transport.HungUp(s.conn) {
			h.move(s, quiet)
			return true
		}
		h.forget(s.conn)
	}
}
