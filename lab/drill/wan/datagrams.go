package wan

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
)

const (
	// lineLength is how many datagrams may be on their way with one delay. More are lost.
	lineLength = 1 << 14
	// overtakenBy is how much longer a datagram takes that is reordered.
	overtakenBy = 10 * time.Millisecond
	// maxPayload is what an MTU of 1,500 leaves under IPv6. A larger datagram is lost.
	maxPayload = 1500 - 40 - 8
)

// ListenUDP opens sockets that neither take nor send anything while the host is cut off or has vanished.
func (h *Host) ListenUDP(addr string) ([]transport.UDPConn, error) {
	conns, err := transport.TCP{}.ListenUDP(addr)
	for i, c := range conns {
		h.outside.Add(c)
		conns[i] = hostSocket{c, h.cutFrom("")}
	}
	return conns, err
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
	Map  Map
	Site string
	// Loss is the chance that a datagram is lost. As many are repeated, and as many are overtaken.
	Loss float64

	// delays has the one-way delay to each address that was dialled, as a switch does for its keys before it sends a datagram.
	delays sync.Map
	// overheard is the last datagram that a switch sent.
	overheard atomic.Pointer[datagram]
}

// Dial connects to a controller.
func (a *Access) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := a.Map.Dialer(a.Site)(ctx, addr)
	if err == nil {
		a.delays.Store(unmapped(c.RemoteAddr().(*net.TCPAddr).AddrPort()), a.Map.RoundTrips.Between(a.Site, a.Map.SiteOf(addr))/2)
	}
	return c, err
}

func unmapped(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }

// Socket is a switches' UDP socket, which delays both directions.
type Socket struct {
	access  *Access
	ctx     context.Context
	raw     *net.UDPConn
	arrived chan datagram
	// lines has the datagrams that are on their way, either way, by their delay. It is only read.
	lines map[time.Duration]chan datagram
}

type datagram struct {
	data     []byte
	peer     netip.AddrPort
	outgoing bool
	due      time.Time
}

// Open returns a socket that is closed when ctx ends.
func (a *Access) Open(ctx context.Context) (*Socket, error) {
	raw, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	s := &Socket{a, ctx, raw, make(chan datagram, lineLength), map[time.Duration]chan datagram{}}
	for _, site := range Sites {
		usual := a.Map.RoundTrips.Between(a.Site, site) / 2
		for _, delay := range []time.Duration{usual, usual + overtakenBy} {
			if delay > 0 && s.lines[delay] == nil && (delay == usual || a.Loss > 0) {
				s.lines[delay] = make(chan datagram, lineLength)
				go s.convey(s.lines[delay])
			}
		}
	}
	go s.receive()
	return s, raw.SetReadBuffer(4 << 20)
}

func (s *Socket) receive() {
	for buffer := make([]byte, 2048); ; {
		n, from, err := s.raw.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		s.launch(datagram{data: bytes.Clone(buffer[:n]), peer: from})
	}
}

// ReadFromUDPAddrPort returns the next datagram that has come the whole way.
func (s *Socket) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	select {
	case d := <-s.arrived:
		return copy(b, d.data), d.peer, nil
	case <-s.ctx.Done():
		return 0, netip.AddrPort{}, net.ErrClosed
	}
}

// WriteToUDPAddrPort sends a datagram on its way.
func (s *Socket) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	d := datagram{data: bytes.Clone(b), peer: to, outgoing: true}
	s.access.overheard.Store(&d)
	s.launch(d)
	return len(b), nil
}

func (s *Socket) launch(d datagram) {
	known, _ := s.access.delays.Load(unmapped(d.peer))
	delay, _ := known.(time.Duration)
	switch luck, loss := rand.Float64(), s.access.Loss; {
	case luck < loss || len(d.data) > maxPayload:
	case luck < 2*loss:
		s.delay(d, delay+overtakenBy)
	case luck < 3*loss:
		s.delay(d, delay)
		fallthrough
	default:
		s.delay(d, delay)
	}
}

func (s *Socket) delay(d datagram, by time.Duration) {
	if by == 0 {
		s.land(d)
		return
	}
	d.due = time.Now().Add(by)
	offer(s.lines[by], d)
}

func (s *Socket) convey(line <-chan datagram) {
	for {
		select {
		case d := <-line:
			if wait := time.Until(d.due); wait > 0 {
				clock.WakeIn(wait)
				time.Sleep(wait)
			}
			s.land(d)
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *Socket) land(d datagram) {
	if d.outgoing {
		_, _ = s.raw.WriteToUDPAddrPort(d.data, d.peer) // Any datagram may be lost.
	} else {
		offer(s.arrived, d)
	}
}

func offer(queue chan<- datagram, d datagram) {
	select {
	case queue <- d:
	default:
	}
}
