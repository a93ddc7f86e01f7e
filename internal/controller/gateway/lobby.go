package gateway

import (
	"container/list"
	"net"
	"sync"
)

// lobby holds the connections that have yet to show a key. When it is full a newcomer displaces the
// oldest, so strangers that say nothing can neither use up the files nor keep a switch out.
type lobby struct {
	seats int

	mu      sync.Mutex
	waiting list.List
}

func (l *lobby) seat(conn net.Conn) (leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting.Len() >= l.seats {
		_ = l.waiting.Remove(l.waiting.Front()).(net.Conn).Close()
	}
	seat := l.waiting.PushBack(conn)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.waiting.Remove(seat)
	}
}
