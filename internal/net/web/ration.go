package web

import (
	"cmp"
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// ration keeps a server to so many connections. Past that, a newcomer displaces one of whoever has the
// most: the one that has been idle longest, or else the one that has been busy longest. A caller is a TLS
// key, and all that have shown none count as one. So neither strangers nor a greedy key can keep a reader
// out, as they could if newcomers had to wait.
type ration struct {
	limit int

	mu      sync.Mutex
	seats   map[net.Conn]seat
	callers map[transport.Key]*held
}

// held lists one caller's connections, by when they last turned idle or busy.
type held struct{ idle, busy list.List }

func (h *held) count() int { return h.idle.Len() + h.busy.Len() }

type seat struct {
	caller transport.Key
	in     *list.List
	place  *list.Element
}

// stranger stands for those that have shown no key. No plan can list it.
var stranger transport.Key

func newRation(connections int) *ration {
	return &ration{limit: connections, seats: map[net.Conn]seat{}, callers: map[transport.Key]*held{}}
}

func (r *ration) follow(conn net.Conn, state http.ConnState) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, seated := r.seats[conn]
	r.leave(conn)
	switch {
	case state == http.StateNew:
		if len(r.seats) >= r.limit {
			r.displace()
		}
		r.sit(conn, stranger, false)
	case seated && state == http.StateActive:
		if secure, ok := conn.(*tls.Conn); ok && s.caller == stranger {
			s.caller, _ = transport.PeerKey(secure.ConnectionState()) // The handshake has checked it.
		}
		r.sit(conn, s.caller, true)
	case seated && state == http.StateIdle:
		r.sit(conn, s.caller, false)
	}
}

func (r *ration) sit(conn net.Conn, caller transport.Key, busy bool) {
	if r.callers[caller] == nil {
		r.callers[caller] = new(held)
	}
	in := &r.callers[caller].idle
	if busy {
		in = &r.callers[caller].busy
	}
	r.seats[conn] = seat{caller, in, in.PushBack(conn)}
}

func (r *ration) leave(conn net.Conn) {
	s, ok := r.seats[conn]
	if !ok {
		return
	}
	delete(r.seats, conn)
	if s.in.Remove(s.place); r.callers[s.caller].count() == 0 {
		delete(r.callers, s.caller)
	}
}

func (r *ration) displace() {
	var most *held
	for _, h := range r.callers {
		if most == nil || h.count() > most.count() {
			most = h
		}
	}
	conn := cmp.Or(most.idle.Front(), most.busy.Front()).Value.(net.Conn)
	r.leave(conn)
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn() // TLS's farewell could block.
	}
	_ = conn.Close()
}
