package standin

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// Simulate runs a test against the Sample network, on a clock that moves only while everything waits.
// So a busy machine cannot make an honest controller look late. Readers must connect through Dial.
func Simulate(t *testing.T, test func(*testing.T, *Cluster)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Calls that were abandoned run out.
		servers := pipes{}
		test(t, start(t, Sample(), servers.dial, servers.add))
	})
}

// pipes is a network in memory: its listeners, by address.
type pipes map[string]*pipeListener

func (p pipes) add(handler http.Handler) *httptest.Server {
	closed := make(chan struct{})
	l := &pipeListener{
		addr:     &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1 + len(p)},
		incoming: make(chan net.Conn),
		closed:   closed,
		close:    sync.OnceFunc(func() { close(closed) }),
	}
	p[l.addr.String()] = l
	return &httptest.Server{Listener: l, Config: &http.Server{Handler: handler}}
}

func (p pipes) dial(_ context.Context, addr string) (net.Conn, error) {
	near, nearInside := net.Pipe()
	far, farInside := net.Pipe()
	select {
	case p[addr].incoming <- far:
		go relay(farInside, nearInside)
		go relay(nearInside, farInside)
		return near, nil
	case <-p[addr].closed:
		return nil, net.ErrClosed
	}
}

// relay gives pipes a socket's buffer. Without one, net/http can wait under a lock for a sleeping peer to
// read the end of a connection. The clock stands still while another waits for that lock, so nobody wakes.
func relay(to, from net.Conn) {
	const writes, longest = 256, 32 << 10
	held := make(chan []byte, writes)
	go func() {
		defer close(held)
		buffer := make([]byte, longest)
		for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
			held <- bytes.Clone(buffer[:n])
		}
	}()
	for written := range held {
		_, _ = to.Write(written)
	}
	_ = to.Close()
}

type pipeListener struct {
	addr     net.Addr
	incoming chan net.Conn
	closed   <-chan struct{}
	close    func()
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.incoming:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.close()
	return nil
}

func (l *pipeListener) Addr() net.Addr { return l.addr }
