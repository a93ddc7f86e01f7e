package datagram

import (
	"net/netip"
	"slices"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// Port is a further socket, for one link. No other server can fill it, and a NAT or firewall that has spoilt the flow of an old socket knows nothing of it.
type Port struct {
	socket *Socket
	conn   transport.UDPConn
}

// Port returns one that has yet to be run.
func (s *Socket) Port(conn transport.UDPConn) *Port { return &Port{s, conn} }

// Run reads until the port is closed, by the link that it was given to.
func (p *Port) Run() error { return p.socket.read(p.conn, p) }

// Use has a new link go by a port, unless that is nil. The link closes it.
func (l *Link) Use(port *Port) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.settle(way{port, l.to})
}

// way is the two ends of a link. With no port it goes by the common socket.
type way struct {
	port *Port
	to   netip.AddrPort
}

// search is a message that has gone by some other ways than the link's.
type search struct {
	port    *Port
	called  []netip.AddrPort
	message []byte
}

// Seek sends a message of up to MaxRequest, or else the hello, from a port to each of the server's addresses. The link moves to the first
// of those ways that is answered, and until then keeps its own. It closes the port, which may be nil, once it has no use for it.
func (l *Link) Seek(port *Port, addresses []netip.AddrPort, message []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.settle(l.way)
	l.search = &search{port, addresses, message}
	write := func(datagram []byte) {
		for _, to := range addresses {
			l.writeBy(way{port, to}, datagram)
		}
	}
	if l.greeting != nil {
		write(l.greeting.repeat())
		return
	}
	l.send(message, write)
}

// Stay ends any search, as the link's own way has been answered.
func (l *Link) Stay() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.settle(l.way)
}

// found takes a way by which the server has been heard.
func (l *Link) found(w way) {
	if s := l.search; s != nil && w != l.way && w.port == s.port && slices.Contains(s.called, w.to) {
		l.last = s.message
		l.settle(w)
	}
}

// settle has the link go by one way, and closes the ports of the others.
func (l *Link) settle(w way) {
	ports := []*Port{l.port}
	if l.search != nil {
		ports = append(ports, l.search.port)
	}
	for _, p := range ports {
		if p != nil && p != w.port {
			_ = p.conn.Close()
		}
	}
	l.way, l.search = w, nil
}
