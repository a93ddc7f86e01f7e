package wan

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
)

// synRetry is how long TCP waits before it asks again for a connection.
const synRetry = time.Second

// Host is the transport.Network of one controller. Its peers must be Hosts too: each connection
// between them starts with the caller's peer address, so that a cut can tell callers apart.
type Host struct {
	sites Map
	self  string
	// peerListen is where this host listens for its peers.
	peerListen string
	group      atomic.Pointer[[]string]
	// routes has the route to each netip.AddrPort that has been dialled.
	routes sync.Map
	// outside holds the sockets for switches and readers.
	outside Blackhole
}

// Host returns the network of the controller that has the peer address self. It listens for its
// peers on listen, which is usually the same address.
func (m Map) Host(self, listen string) *Host { return &Host{sites: m, self: self, peerListen: listen} }

// Isolate cuts the host off from everyone but the controllers with these peer addresses.
func (h *Host) Isolate(group []string) {
	h.group.Store(&group)
	h.outside.Set(true)
}

// Heal ends the isolation. Connections that lost packets resume when TCP's backoff would let them.
func (h *Host) Heal() {
	h.group.Store(nil)
	h.outside.Set(false)
}

func (h *Host) cutFrom(addr string) func() bool {
	return func() bool { return h.isCutFrom(addr) }
}

func (h *Host) isCutFrom(addr string) bool {
	group := h.group.Load()
	return group != nil && !slices.Contains(*group, addr)
}

// Dial connects to a peer.
func (h *Host) Dial(ctx context.Context, addr string) (net.Conn, error) {
	cut := h.cutFrom(addr)
	for wait := synRetry; cut(); wait *= 2 {
		if err := clock.Sleep(ctx, wait); err != nil {
			return nil, err
		}
	}
	raw, delay, err := h.sites.connect(ctx, h.sites.SiteOf(h.self), addr)
	if err != nil {
		return nil, err
	}
	if _, err := raw.Write(transport.AppendFrame(nil, []byte(h.self))); err != nil {
		return nil, errors.Join(err, raw.Close())
	}
	h.routes.Store(raw.RemoteAddr().(*net.TCPAddr).AddrPort(), route{addr, delay})
	return newConn(raw, delay, cut), nil
}

// Listen listens for peers, switches or readers.
func (h *Host) Listen(addr string) (net.Listener, error) {
	raw, err := transport.TCP{}.Listen(addr)
	if err != nil {
		return nil, err
	}
	ignoreTheVanished(raw)
	ctx, stop := context.WithCancel(context.Background())
	l := &listener{Listener: raw, admitted: make(chan net.Conn), done: ctx.Done(), stop: stop}
	if addr == h.peerListen {
		go transport.Accept(ctx, raw, func(raw net.Conn) { go h.admit(l, raw) })
		return l, nil
	}
	h.outside.Add(raw)
	go transport.Accept(ctx, raw, func(raw net.Conn) {
		c := newConn(raw, 0, h.cutFrom(""))
		h.outside.Add(raw)
		c.released = func() { h.outside.Remove(raw) }
		l.pass(c)
	})
	return l, nil
}

// admit passes on a peer's connection, once it is known who calls.
func (h *Host) admit(l *listener, raw net.Conn) {
	caller, err := transport.ReadFrame(raw, 255)
	if err != nil {
		_ = raw.Close()
		return
	}
	cut := h.cutFrom(string(caller))
	if !cut() {
		l.pass(newConn(raw, 0, cut))
		return
	}
	// The kernel has accepted a connection that should not exist. It stays silent while the cut lasts.
	defer raw.Close()
	for cut() {
		_ = raw.SetReadDeadline(time.Now().Add(synRetry))
		if _, err := io.Copy(io.Discard, raw); !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}

type listener struct {
	net.Listener
	admitted chan net.Conn
	done     <-chan struct{}
	stop     func()
}

func (l *listener) pass(c net.Conn) {
	select {
	case l.admitted <- c:
	case <-l.done:
		_ = c.Close()
	}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.admitted:
		return c, nil
	case <-l.done:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	defer l.stop()
	return l.Listener.Close()
}
