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
	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

const (
	// overtakenBy is how much longer a datagram takes that is reordered.
	overtakenBy = 10 * time.Millisecond
	// Delayed datagrams land together every landEvery, so they are up to that late. A crowd of them is shared among porters.
	landEvery, crowd, porters = time.Millisecond, 64, 4
	// ports is enough to spread the switches over each controller's sockets.
	ports, switchesPerPort = 32, 125
)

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

	// delays has the one-way delay to each address that has been used.
	delays sync.Map
	// overheard is a datagram that a switch has sent since Flood last took one.
	overheard atomic.Pointer[datagram]
}

func unmapped(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }

func (a *Access) delayTo(peer netip.AddrPort) (delay time.Duration) {
	if known, ok := a.delays.Load(peer); ok {
		return known.(time.Duration)
	}
	for _, m := range a.Controllers() {
		if at, err := net.ResolveUDPAddr("udp", m.SwitchAddress); err == nil && unmapped(at.AddrPort()) == peer {
			delay = a.RoundTrips.Between(a.Site, m.Site) / 2
		}
	}
	a.delays.Store(peer, delay)
	return delay
}

// Socket is the switches' transport.UDPConn, which delays both directions.
type Socket struct {
	transport.UDPConn
	access *Access
	take   func([]byte, transport.Ends)

	mu sync.Mutex
	// lines has the datagrams that are on their way, either way, by their delay. A goroutine conveys them while there are any.
	lines map[time.Duration][]datagram
}

type datagram struct {
	data     []byte
	ends     transport.Ends
	outgoing bool
	due      time.Time
}

// Open returns the socket of so many switches, which is closed when ctx ends.
func (a *Access) Open(ctx context.Context, switches int) (*Socket, error) {
	conn, err := transport.BusyUDP(":0", min(1+switches/switchesPerPort, ports), 0)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	return &Socket{UDPConn: conn, access: a, lines: map[time.Duration][]datagram{}}, nil
}

// Serve gives each datagram once it has come the whole way.
func (s *Socket) Serve(take func([]byte, transport.Ends)) error {
	s.take = take
	return s.UDPConn.Serve(func(b []byte, from transport.Ends) { s.launch(datagram{data: b, ends: from}) })
}

// Send sends a datagram on its way, unless it would not fit the MTU.
func (s *Socket) Send(b []byte, to transport.Ends) {
	if len(b) > transport.MaxDatagram {
		return
	}
	if s.access.overheard.Load() == nil {
		s.access.overheard.Store(&datagram{data: bytes.Clone(b), ends: to})
	}
	s.launch(datagram{data: b, ends: to, outgoing: true})
}

func (s *Socket) launch(d datagram) {
	switch luck, loss, delay := rand.Float64(), s.access.Loss, s.access.delayTo(d.ends.Remote); {
	case luck < loss:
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
	d.data, d.due, d.ends.Arrived = bytes.Clone(d.data), time.Now().Add(by), d.ends.Arrived+int64(by)
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.lines) == 0 {
		go s.convey()
	}
	s.lines[by] = append(s.lines[by], d)
}

func (s *Socket) convey() {
	var due []datagram
	for next := time.Now(); !next.IsZero(); {
		time.Sleep(max(time.Until(next), landEvery))
		due, next = s.takeDue(due[:0])
		shares := min(1+len(due)/crowd, porters)
		landShare := func(share int) {
			for _, d := range due {
				if int(d.ends.Socket)%ports%shares == share {
					s.land(d)
				}
			}
		}
		var others sync.WaitGroup
		for share := 1; share < shares; share++ {
			others.Go(func() { landShare(share) })
		}
		landShare(0)
		others.Wait()
	}
}

// takeDue also returns when the next is due, or zero if none is left.
func (s *Socket) takeDue(due []datagram) (_ []datagram, next time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	for delay, line := range s.lines {
		for ; len(line) > 0 && passed(line[0].due, now); line = line[1:] {
			due = append(due, line[0])
		}
		if s.lines[delay] = line; len(line) == 0 {
			delete(s.lines, delay)
		} else if !passed(next, line[0].due) {
			next = line[0].due
		}
	}
	return due, next
}

func (s *Socket) land(d datagram) {
	if d.outgoing {
		s.UDPConn.Send(d.data, d.ends)
	} else {
		s.take(d.data, d.ends)
	}
}
