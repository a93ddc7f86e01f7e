package web

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"github.com/cairn-sdn/cairn/internal/transport"
)

// Ration keeps a server of mutual TLS to so many connections. Past that, a newcomer displaces the oldest
// of whoever has the most, where all that have sent no request count as one caller. So neither
// strangers nor a greedy key can keep a reader out, as they could if newcomers had to wait.
func Ration(server *http.Server, connections int) {
	r := &ration{limit: connections, seats: map[*tls.Conn]seat{}, held: map[transport.Key]*list.List{}}
	server.ConnState = r.follow
}

type ration struct {
	limit int

	mu    sync.Mutex
	seats map[*tls.Conn]seat
	// held lists each caller's connections, oldest first.
	held map[transport.Key]*list.List
}

type seat struct {
	caller transport.Key
	place  *list.Element
}

// stranger stands for those that have shown no key. No plan can list it.
var stranger transport.Key

func (r *ration) follow(c net.Conn, state http.ConnState) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch conn := c.(*tls.Conn); state {
	case http.StateNew:
		if len(r.seats) >= r.limit {
			r.displace()
		}
		r.sit(conn, stranger)
	case http.StateActive:
		if s, ok := r.seats[conn]; ok && s.caller == stranger {
			key, _ := transport.PeerKey(conn.ConnectionState()) // The handshake has checked it.
			r.leave(conn)
			r.sit(conn, key)
		}
	case http.StateClosed:
		r.leave(conn)
	}
}

func (r *ration) sit(conn *tls.Conn, caller transport.Key) {
	if r.held[caller] == nil {
		r.held[caller] = list.New()
	}
	r.seats[conn] = seat{caller, r.held[caller].PushBack(conn)}
}

func (r *ration) leave(conn *tls.Conn) {
	s, ok := r.seats[conn]
	if !ok {
		return
	}
	delete(r.seats, conn)
	if r.held[s.caller].Remove(s.place); r.held[s.caller].Len() == 0 {
		delete(r.held, s.caller)
	}
}

func (r *ration) displace() {
	var most *list.List
	for _, held := range r.held {
		if most == nil || held.Len() > most.Len() {
			most = held
		}
	}
	oldest := most.Front().Value.(*tls.Conn)
	r.leave(oldest)
	_ = oldest.NetConn().Close() // TLS's farewell could block.
}
