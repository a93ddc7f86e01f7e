package web

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// strangerPause follows each displacement of a stranger. One that calls again at once displaces the next, and without
// a pause a newcomer's turn would come before it could show its key.
const strangerPause = time.Millisecond

// ration keeps a server to so many connections. Past that, a newcomer displaces one of whoever has the
// most: the one that has been idle longest, or else the one that has been busy longest. A caller is a TLS
// key or one that is [Admitted], and all others count as one. So neither strangers nor a greedy key can keep a reader
// out, as they could if newcomers had to wait.
type ration struct {
	limit int

	mu      sync.Mutex
	seats   map[net.Conn]seat
	callers map[transport.Key]*held
}

// held lists one caller's connections, by when they came, or last turned idle or busy.
type held struct{ fresh, idle, busy list.List }

func (h *held) count() int { return h.fresh.Len() + h.idle.Len() + h.busy.Len() }

func (h *held) in(state http.ConnState) *list.List {
	switch state {
	case http.StateNew:
		return &h.fresh
	case http.StateActive:
		return &h.busy
	}
	return &h.idle
}

type seat struct {
	caller transport.Key
	state  http.ConnState
	place  *list.Element
}

// stranger stands for those that have shown no key. No plan can list it.
var stranger transport.Key

func newRation(connections int) *ration {
	return &ration{limit: connections, seats: map[net.Conn]seat{}, callers: map[transport.Key]*held{}}
}

type connKey struct{}

// attach is a server's ConnContext.
func (r *ration) attach(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, func(caller transport.Key) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if s, seated := r.seats[conn]; seated && s.caller != caller {
			r.leave(conn)
			r.sit(conn, caller, s.state)
		}
	})
}

// Admitted counts a request's connection as a caller's. It is for a server whose handshake does not check who may call.
func Admitted(r *http.Request, caller transport.Key) {
	if seat, ok := r.Context().Value(connKey{}).(func(transport.Key)); ok {
		seat(caller)
	}
}

func (r *ration) follow(conn net.Conn, state http.ConnState) {
	time.Sleep(r.move(conn, state)) // A new connection is followed by the loop that accepts them.
}

func (r *ration) move(conn net.Conn, state http.ConnState) (pause time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, seated := r.seats[conn]
	r.leave(conn)
	switch {
	case state == http.StateNew:
		if len(r.seats) >= r.limit && r.displace() == stranger {
			pause = strangerPause
		}
		r.sit(conn, stranger, state)
	case seated && state == http.StateActive:
		if secure, ok := conn.(*tls.Conn); ok && s.caller == stranger {
			s.caller, _ = transport.PeerKey(secure.ConnectionState()) // The handshake has checked it.
		}
		r.sit(conn, s.caller, state)
	case seated && state == http.StateIdle:
		r.sit(conn, s.caller, state)
	}
	return pause
}

func (r *ration) sit(conn net.Conn, caller transport.Key, state http.ConnState) {
	if r.callers[caller] == nil {
		r.callers[caller] = new(held)
	}
	r.seats[conn] = seat{caller, state, r.callers[caller].in(state).PushBack(conn)}
}

func (r *ration) leave(conn net.Conn) {
	s, ok := r.seats[conn]
	if !ok {
		return
	}
	delete(r.seats, conn)
	if r.callers[s.caller].in(s.state).Remove(s.place); r.callers[s.caller].count() == 0 {
		delete(r.callers, s.caller)
	}
}

// displace closes a connection, and returns whose it was.
func (r *ration) displace() (from transport.Key) {
	var most *held
	for caller, h := range r.callers {
		if most == nil || h.count() > most.count() {
			from, most = caller, h
		}
	}
	first := cmp.Or(most.idle.Front(), most.busy.Front())
	if from == stranger { // Every reader begins as one, so no state may shelter a crowd.
		first = slices.MaxFunc([]*list.List{&most.idle, &most.fresh, &most.busy}, func(a, b *list.List) int { return a.Len() - b.Len() }).Front()
	}
	conn := first.Value.(net.Conn)
	r.leave(conn)
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn() // TLS's farewell could block.
	}
	_ = conn.Close()
	return from
}
