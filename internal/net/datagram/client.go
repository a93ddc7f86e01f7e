package datagram

import (
	"crypto/cipher"
	"crypto/tls"
	"errors"
	"net/netip"
	"sync"
)

var errCookie = errors.New("the cookie is malformed, or names an association that is in use")

// Socket is the clients' end. Any number of them may share one. It is safe for concurrent use.
type Socket struct {
	conn  Conn
	mu    sync.RWMutex
	links map[association]*Link
}

// Receiver hears from one server. Its methods are called by the socket's reader, and must not block.
type Receiver interface {
	// Message gives a message, which the receiver may keep.
	Message([]byte)
	// Refused says that the server cannot open the cookie, as after the loss of its disk. Whoever sees the datagrams can forge that.
	Refused()
}

// Link is one client's way to one server.
type Link struct {
	socket   *Socket
	to       netip.AddrPort
	aead     cipher.AEAD
	receiver Receiver
	name     association

	mu     sync.Mutex
	cookie [cookieSize]byte
	// next numbers the datagrams, and boundAt is the first that went with this cookie.
	next, boundAt uint64
	// last is the newest message, until the server is heard, and nonce that of the newest datagram.
	last   []byte
	nonce  [nonceSize]byte
	runs   runs
	joiner joiner
}

// NewSocket returns a socket that has yet to be run.
func NewSocket(conn Conn) *Socket { return &Socket{conn: conn, links: map[association]*Link{}} }

// Run reads until the connection is closed. Several goroutines may call it.
func (s *Socket) Run() error {
	return readAll(s.conn.ReadFromUDPAddrPort, func(datagram []byte, _ netip.AddrPort) {
		if len(datagram) < len(association{})+nonceSize {
			return
		}
		s.mu.RLock()
		l := s.links[association(datagram)]
		s.mu.RUnlock()
		if l == nil {
			return
		}
		if message, refused := l.take(datagram); refused {
			l.receiver.Refused()
		} else if message != nil {
			l.receiver.Message(message)
		}
	})
}

// Link returns the way to the server that has sent a cookie on a TLS connection. It asks at once for the cookie of this
// socket's address, so that no later message need wait for that.
func (s *Socket) Link(state tls.ConnectionState, cookie []byte, to netip.AddrPort, r Receiver) (*Link, error) {
	key, err := exportKey(state)
	if err != nil {
		return nil, err
	}
	if len(cookie) != cookieSize {
		return nil, errCookie
	}
	l := &Link{socket: s, to: to, aead: newCipher(key), receiver: r, name: associationOf(cookie), cookie: [cookieSize]byte(cookie), next: 1}
	if !s.add(l) {
		return nil, errCookie
	}
	part{data: make([]byte, 2*len(l.name))}.send(l.write, l.aead, cookie)
	return l, nil
}

// add lets no server take over the association of another.
func (s *Socket) add(l *Link) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.links[l.name] != nil {
		return false
	}
	s.links[l.name] = l
	return true
}

// To returns the server's address.
func (l *Link) To() netip.AddrPort { return l.to }

// Close ends the link. Call it once.
func (l *Link) Close() {
	l.socket.mu.Lock()
	defer l.socket.mu.Unlock()
	delete(l.socket.links, l.name)
}

// Send sends a message, unless it is over MaxMessage. It keeps the bytes.
func (l *Link) Send(message []byte) bool {
	if len(message) > MaxMessage {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.last = message
	l.send(message)
	return true
}

func (l *Link) send(message []byte) {
	split(message, cookieSize, &l.next, func(content part) { l.nonce = content.send(l.write, l.aead, l.cookie[:]) })
}

func (l *Link) write(datagram []byte) {
	_, _ = l.socket.conn.WriteToUDPAddrPort(datagram, l.to) // A datagram may be lost.
}

func (l *Link) take(datagram []byte) (message []byte, refused bool) {
	content, ok := open(l.aead, datagram, len(l.name))
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case !ok:
		return nil, string(datagram[len(l.name):]) == string(l.nonce[:]) && l.next > 1
	case content.count > 0 && !l.runs.admit(content.number):
	case content.count > 0:
		l.last = nil
		return l.joiner.add(content), false
	case content.number >= l.boundAt && len(content.data) == cookieSize:
		l.cookie, l.boundAt = [cookieSize]byte(content.data), l.next
		l.send(l.last)
		l.last = nil
	}
	return nil, false
}
