// Package trunk carries many streams in one socket, for networks whose switches would need more
// connections than a process may have open files. Each switch still has its own TLS session.
//
// No call but Read ever waits, and whatever has been written meanwhile goes in one system call. There is
// no flow control: both ends are the lab's, and an agent's window bounds what it sends.
package trunk

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
)

// Dialer returns a dial function whose connections to one address share a socket from dial.
func Dialer(dial transport.DialFunc) transport.DialFunc {
	var routes sync.Map
	return func(ctx context.Context, addr string) (net.Conn, error) {
		r, ok := routes.Load(addr)
		if !ok {
			r, _ = routes.LoadOrStore(addr, new(route))
		}
		a := r.(*route).attempt(dial, addr)
		select {
		case <-a.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if a.err != nil {
			return nil, a.err
		}
		return a.socket.open()
	}
}

// redialEvery is the time between attempts while a dial hangs.
const redialEvery = 250 * time.Millisecond

// route is the newest attempt at a socket to one address.
type route struct {
	mu     sync.Mutex
	newest *attempt
}

// attempt is a dial, whose result is set once done is closed.
type attempt struct {
	done   chan struct{}
	socket *socket
	err    error
}

func (a *attempt) failed() bool {
	select {
	case <-a.done:
		return a.err != nil || a.socket.ended()
	default:
		return false
	}
}

func (r *route) attempt(dial transport.DialFunc, addr string) *attempt {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.newest != nil && !r.newest.failed() {
		return r.newest
	}
	a := &attempt{done: make(chan struct{})}
	r.newest = a
	go func() {
		defer close(a.done)
		var raw net.Conn
		if raw, a.err = transport.Insist(context.Background(), dial, addr, func(ctx context.Context) { _ = clock.Sleep(ctx, redialEvery) }); a.err == nil {
			a.socket = newSocket(raw, nil)
		}
	}()
	return a
}

type listener struct {
	net.Listener
	streams chan net.Conn
	ctx     context.Context
	stop    func()
}

// backlog is how many streams may wait to be accepted. More are closed.
const backlog = 1 << 18

// listen returns a listener for the streams in the sockets that l accepts.
func listen(l net.Listener) net.Listener {
	shared := &listener{Listener: l, streams: make(chan net.Conn, backlog)}
	shared.ctx, shared.stop = context.WithCancel(context.Background())
	go transport.Accept(shared.ctx, l, func(raw net.Conn) {
		newSocket(raw, shared.streams)
		context.AfterFunc(shared.ctx, func() { _ = raw.Close() })
	})
	return shared
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case stream := <-l.streams:
		return stream, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	defer l.stop()
	return l.Listener.Close()
}
