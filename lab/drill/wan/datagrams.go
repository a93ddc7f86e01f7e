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
	"github.com/cairn-sdn/cairn/lab/kit/tray"
)

const (
	// overtakenBy is how much longer a datagram takes that is reordered.
	overtakenBy = 10 * time.Millisecond
	// Delayed datagrams land together every landEvery, so they are up to that late. A crowd of them is shared among porters.
	landEvery, crowd, porters = time.Millisecond, 64, 8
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
	// launched has the datagrams, of either direction, that convey has yet to see. The first of them wakes it.
	launched tray.Tray[*datagram]
	wake     chan struct{}
}

type datagram struct {
	data     []byte
	ends     transport.Ends
	outgoing bool
	delay    time.Duration
	due      time.Time
}

// Open returns the socket of so many switches, which is closed when ctx ends.
func (a *Access) Open(ctx context.Context, switches int) (*Socket, error) {
	conn, err := transport.BusyUDP(":0", min(1+switches/switchesPerPort, ports), 0)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	s := &Socket{UDPConn: conn, access: a, wake: make(chan struct{}, 1)}
	go s.convey(ctx)
	return s, nil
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
		s.land(&d)
		return
	}
	d.data, d.delay, d.due, d.ends.Arrived = bytes.Clone(d.data), by, time.Now().Add(by), d.ends.Arrived+int64(by)
	if s.launched.Put(&d) {
		select {
		case s.wake <- struct{}{}:
		default:
		}
	}
}

func (s *Socket) convey(ctx context.Context) {
	onTheirWay, due := lines{}, []*datagram(nil)
	for {
		select {
		case <-s.wake:
		case <-ctx.Done():
			return
		}
		for more := true; more; more = len(onTheirWay) > 0 {
			if len(due) < crowd { // Landing a crowd has taken long enough.
				time.Sleep(landEvery)
			}
			for d := range s.launched.Take() {
				onTheirWay[d.delay] = append(onTheirWay[d.delay], d)
			}
			due = onTheirWay.takeDue(due[:0])
			s.landAll(due)
		}
	}
}

// lines holds datagrams in order, by their delay.
type lines map[time.Duration][]*datagram

func (l lines) takeDue(due []*datagram) []*datagram {
	now := time.Now()
	for delay, line := range l {
		for ; len(line) > 0 && passed(line[0].due, now); line = line[1:] {
			due = append(due, line[0])
		}
		if l[delay] = line; len(line) == 0 {
			delete(l, delay)
		}
	}
	return due
}

// landAll keeps the order within each port.
func (s *Socket) landAll(due []*datagram) {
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

func (s *Socket) land(d *datagram) {
	if d.outgoing {
		s.UDPConn.Send(d.data, d.ends)
	} else {
		s.take(d.data, d.ends)
	}
}
