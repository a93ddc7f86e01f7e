package datagram

import (
	"crypto/rand"
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/mem/prefetch"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

// Socket is the clients' end. Any number of them may share one. It is safe for concurrent use.
type Socket struct {
	conn transport.UDPConn

	mu    sync.RWMutex
	links map[association]*Link
}

// Receiver hears from one server. Its methods are called by the socket's readers, and must not block.
type Receiver interface {
	// Welcomed says that a link has its keys. The round trip leaves out how busy either end was, and proves nothing.
	Welcomed(l *Link, roundTrip time.Duration)
	// Message lends a message.
	Message([]byte)
	// Refused says that the server cannot open the cookie, as after the loss of its disk. Whoever sees the datagrams can forge that.
	Refused()
}

// Link is one client's way to one server.
type Link struct {
	socket   *Socket
	receiver Receiver
	name     association

	mu sync.Mutex
	way
	// search, unless nil, is for another way.
	search *search
	// greeting is nil once the link has been welcomed, and the rest is unset until then.
	greeting *greeting
	key      sessionKey
	cookie   [cookieSize]byte
	// next numbers the datagrams, and boundAt is the first that went with this cookie.
	next, boundAt uint64
	// last is the newest message, until the server is heard, and nonce that of the newest datagram.
	last  []byte
	nonce [nonceSize]byte
	// runs starts in firstRun.
	runs     runs
	firstRun [1]window
	joiner   joiner
}

// greeting is a client's half of a handshake.
type greeting struct {
	hello
	exchange
	cluster ident.Cluster
	server  *keys.Verifier[keys.Controller]
	called  []netip.AddrPort
	// checked counts the welcomes since the last hello.
	checked int
}

// welcomesPerHello bounds the signatures that a lying server can have checked by the readers, which the other servers need too.
const welcomesPerHello = 4

// NewSocket returns a socket that has yet to be run.
func NewSocket(conn transport.UDPConn) *Socket {
	return &Socket{conn: conn, links: map[association]*Link{}}
}

// Run reads until the connection is closed.
func (s *Socket) Run() error { return s.read(s.conn, nil) }

func (s *Socket) read(conn transport.UDPConn, own *Port) error {
	return conn.Serve(func(datagram []byte, from transport.Ends) {
		if len(datagram) < len(association{})+nonceSize {
			return
		}
		s.mu.RLock()
		l := s.links[association(datagram)]
		if s.mu.RUnlock(); l == nil {
			return
		}
		prefetch.Value(l)
		room := buffers.Get().(*[transport.MaxDatagram]byte)
		defer buffers.Put(room)
		switch message, news := l.take(room[:], datagram, way{own, from.Remote}); {
		case news == welcomed:
			l.receiver.Welcomed(l, time.Duration(from.Arrived-int64(binary.BigEndian.Uint64(datagram[welcomeStamp:]))))
		case news == refused:
			l.receiver.Refused()
		case message != nil:
			l.receiver.Message(message)
		}
	})
}

// Link returns a way to a server, which has yet to be greeted.
func (s *Socket) Link(cluster ident.Cluster, key keys.Private[keys.Switch], server *keys.Verifier[keys.Controller], r Receiver) *Link {
	var random [shareSize + len(association{})]byte
	_, _ = rand.Read(random[:]) // It never fails.
	g := &greeting{exchange: newExchange([shareSize]byte(random[:])), cluster: cluster, server: server}
	l := &Link{socket: s, receiver: r, name: association(random[shareSize:]), greeting: g, next: 1}
	copy(g.hello[:], slices.Concat(binary.BigEndian.AppendUint32(nil, transport.Protocol), l.name[:], key.Public().Bytes(), g.share[:]))
	copy(g.hello[helloSignature:], key.Sign(keys.Hello, cluster, g.digest(server.Public())))
	l.runs = l.firstRun[:0]
	s.mu.Lock()
	defer s.mu.Unlock()
	s.links[l.name] = l
	return l
}

// Greet sends the hello to each of the server's addresses, unless it has been answered. The link then leads to the first that answers.
func (l *Link) Greet(addresses ...netip.AddrPort) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := 0; i < len(addresses) && l.greeting != nil; i++ {
		l.greeting.called, l.to = addresses, addresses[i]
		l.write(l.greeting.repeat())
	}
}

// repeat returns the hello, for sending now.
func (g *greeting) repeat() []byte {
	binary.BigEndian.PutUint64(g.hello[helloStamp:], uint64(time.Now().UnixNano()))
	g.checked = 0
	return g.hello[:]
}

// Close ends the link, if there is one.
func (l *Link) Close() {
	if l != nil {
		l.socket.mu.Lock()
		delete(l.socket.links, l.name)
		l.socket.mu.Unlock()
		l.mu.Lock()
		defer l.mu.Unlock()
		l.settle(way{to: l.to})
	}
}

// Send sends a message by a link that has been welcomed, unless it is over MaxRequest. It keeps the bytes.
func (l *Link) Send(message []byte) bool {
	if len(message) > MaxRequest {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.last = message
	l.send(message, l.write)
	return true
}

func (l *Link) send(message []byte, write func([]byte)) {
	split(message, cookieSize, &l.next, func(content part) { l.nonce = content.send(write, &l.key, l.cookie[:]) })
}

func (l *Link) write(datagram []byte) { l.writeBy(l.way, datagram) }

func (l *Link) writeBy(w way, datagram []byte) {
	conn := l.socket.conn
	if w.port != nil {
		conn = w.port.conn
	}
	conn.Send(datagram, transport.Ends{Remote: w.to, Socket: l.name[0]})
}

// news is what a datagram says of the link itself.
type news int

const (
	nothing news = iota
	welcomed
	refused
)

func (l *Link) take(room, datagram []byte, by way) (message []byte, _ news) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.greeting != nil {
		return nil, l.takeWelcome(datagram, by)
	}
	switch content, ok := open(&l.key, room, datagram, len(l.name)); {
	case !ok && string(datagram[len(l.name):]) == string(l.nonce[:]) && l.next > 1:
		return nil, refused
	case !ok, content.count > 0 && !l.runs.admit(content.number):
	case content.count > 0:
		l.last = nil
		l.found(by)
		return l.joiner.add(content), nothing
	case content.number >= l.boundAt && len(content.data) == cookieSize:
		l.cookie, l.boundAt = [cookieSize]byte(content.data), l.next
		l.found(by)
		l.send(l.last, l.write)
		l.last = nil
	}
	return nil, nothing
}

func (l *Link) takeWelcome(welcome []byte, by way) news {
	g := l.greeting
	if len(welcome) != welcomeSize || g.checked == welcomesPerHello {
		return nothing
	}
	g.checked++
	digest := g.digest(g.server.Public())
	if !g.server.Verify(keys.Welcome, g.cluster, welcomeDigest(digest, welcome), welcome[welcomeSignature:welcomeStamp]) {
		return nothing
	}
	key, err := g.agree(welcome[welcomeShare:], digest)
	if err != nil {
		return nothing
	}
	if l.greeting, l.key, l.cookie = nil, sessionKey(key), [cookieSize]byte(welcome[welcomeCookie:]); slices.Contains(g.called, by.to) {
		l.to = by.to
	}
	l.found(by)
	l.settle(l.way)
	return welcomed
}
