package wan

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/kit/workers"
)

// maxLines is enough to spread the switches over each controller's sockets, and a burst over the workers.
const maxLines, switchesPerLine = 64, 60

// ListenUDP opens sockets that neither take nor send anything while the host is cut off or has vanished.
func (h *Host) ListenUDP(addr string) (transport.UDPConn, error) {
	conn, err := transport.TCP{}.ListenUDP(addr)
	if err != nil {
		return nil, err
	}
	h.outside.Add(conn)
	return hostSocket{conn, h.cutFrom("")}, nil
}

type hostSocket struct {
	transport.UDPConn
	cut func() bool
}

func (s hostSocket) Send(b []byte, ends transport.Ends) {
	if !s.cut() {
		s.UDPConn.Send(b, ends)
	}
}

// Access is the network of some switches in one site.
type Access struct {
	Controllers func() []cert.Member
	RoundTrips  RoundTrips
	Site        string
	// Loss is the chance that a datagram is lost. As many are repeated, and as many are overtaken.
	Loss float64

	// delays has the one-way delay to each address that has been used. It is replaced, and never changed.
	delays atomic.Pointer[map[netip.AddrPort]time.Duration]
	// overheard is a datagram that a switch has sent since Flood last took one.
	overheard atomic.Pointer[datagram]
}

func unmapped(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }

func (a *Access) delayTo(peer netip.AddrPort) (delay time.Duration) {
	var delays map[netip.AddrPort]time.Duration
	if known := a.delays.Load(); known != nil {
		delays = *known
	}
	if delay, ok := delays[peer]; ok {
		return delay
	}
	for _, m := range a.Controllers() {
		if at, err := net.ResolveUDPAddr("udp", m.SwitchAddress); err == nil && unmapped(at.AddrPort()) == peer {
			delay = a.RoundTrips.Between(a.Site, m.Site) / 2
		}
	}
	more := map[netip.AddrPort]time.Duration{peer: delay}
	maps.Copy(more, delays)
	a.delays.Store(&more)
	return delay
}

// Socket is some lines, and also a transport.UDPConn that uses them all.
type Socket struct {
	Lines  []*Line
	access *Access
	conn   transport.UDPConn
	// err is why conn is no longer read, once closed is closed.
	closed chan struct{}
	err    error
}

// Open returns the socket of so many switches, which is closed when ctx ends.
func (a *Access) Open(ctx context.Context, switches int) (*Socket, error) {
	lines := min(1+switches/switchesPerLine, maxLines)
	if runtime.GOOS != "linux" { // BusyUDP has one socket there.
		lines = 1
	}
	conn, err := transport.BusyUDP(":0", lines, 0)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	s := a.over(ctx, conn, lines)
	go func() {
		defer close(s.closed)
		s.err = conn.Serve(func(b []byte, from transport.Ends) { s.line(from).launch(b, from, false) })
	}()
	return s, nil
}

func (a *Access) over(ctx context.Context, conn transport.UDPConn, lines int) *Socket {
	s := &Socket{access: a, conn: conn, closed: make(chan struct{})}
	pool := workers.Start(ctx, lines)
	for i, q := range pool.Queues {
		s.Lines = append(s.Lines, newLine(s, i, q, pool.Prompt[i%len(pool.Prompt)]))
	}
	return s
}

func (s *Socket) line(e transport.Ends) *Line { return s.Lines[int(e.Socket)%len(s.Lines)] }

// Serve serves every line.
func (s *Socket) Serve(take func([]byte, transport.Ends)) error {
	for _, l := range s.Lines {
		l.take.Store(&take)
	}
	<-s.closed
	return s.err
}

// Send sends by the line that to names.
func (s *Socket) Send(b []byte, to transport.Ends) { s.line(to).Send(b, to) }

// Close implements transport.UDPConn.
func (s *Socket) Close() error { return s.conn.Close() }
