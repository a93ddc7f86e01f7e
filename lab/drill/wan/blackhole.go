package wan

import (
	"sync"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// Blackhole has the kernel drop every packet that arrives for some sockets, which needs no privilege.
// Their other ends then meet real TCP: no acknowledgements, retries that back off, and dials that
// hang. It does nothing on other systems than Linux. The zero value is ready, and drops nothing.
type Blackhole struct {
	mu      sync.Mutex
	on      bool
	sockets map[any]struct{}
}

// Add takes in a listener or connection, until Remove.
func (b *Blackhole) Add(socket any) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.sockets == nil {
		b.sockets = map[any]struct{}{}
	}
	b.sockets[socket] = struct{}{}
	b.apply(socket) // A connection inherits the state that its listener once had.
}

// Remove leaves a socket as it is from now on.
func (b *Blackhole) Remove(socket any) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.sockets, socket)
}

// Set begins or ends the dropping.
func (b *Blackhole) Set(on bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.on = on
	for socket := range b.sockets {
		b.apply(socket)
	}
}

func (b *Blackhole) apply(socket any) {
	transport.WithSocket(socket, func(fd int) { dropInput(fd, b.on) })
}
