package datagram

import (
	"crypto/cipher"
	"crypto/rand"
	"crypto/tls"
	"errors"
	mathrand "math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// pathsPerHolder is how many of one identity's paths a server remembers. That bounds its memory.
const pathsPerHolder = 4

var errPath = errors.New("the saved path is malformed, or its cookie key is gone")

// Server is a controller's end. It is safe for concurrent use.
type Server struct {
	mu   sync.RWMutex
	keys []CookieKey
	// paths spare it the opening of cookies, and stop replays. held lists each identity's, oldest first.
	paths map[pathName]*Path
	held  map[transport.Key][]*Path
}

type pathName struct {
	association
	address [addressSize]byte
}

// Path is the way back to one client at one address.
type Path struct {
	conn   Conn
	to     netip.AddrPort
	cookie [cookieSize]byte
	holder transport.Key
	aead   cipher.AEAD

	mu   sync.Mutex
	next uint64
	// newest is the highest number that has come, and bit i of seen says whether newest-i has.
	newest, seen uint64
	joiner       joiner
}

// NewServer returns a server with at least one key, the newest first.
func NewServer(keys ...CookieKey) *Server {
	return &Server{keys: slices.Clone(keys), paths: map[pathName]*Path{}, held: map[transport.Key][]*Path{}}
}

// SetKeys replaces the keys, and forgets the paths under those that are gone.
func (s *Server) SetKeys(keys ...CookieKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keys = slices.Clone(keys)
	for _, p := range s.paths {
		if keyOf(keys, p.cookie[:]) == nil {
			s.forget(p)
		}
	}
}

func (s *Server) currentKeys() []CookieKey {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.keys
}

// Cookie returns the first cookie for the client of a TLS connection.
func (s *Server) Cookie(state tls.ConnectionState) ([]byte, error) {
	holder, err := transport.PeerKey(state)
	if err != nil {
		return nil, err
	}
	key, err := exportKey(state)
	if err != nil {
		return nil, err
	}
	var name association
	_, _ = rand.Read(name[:]) // It never fails.
	return s.currentKeys()[0].seal(name, grant{key: [keySize]byte(key), holder: holder}), nil
}

// Serve reads one socket until it is closed. It passes each message to handle, which may keep it.
func (s *Server) Serve(conn Conn, handle func(p *Path, message []byte)) error {
	return readAll(conn, func(datagram []byte, from netip.AddrPort) {
		if p, part := s.admit(conn, datagram, from); p != nil {
			if message := p.take(part); message != nil {
				handle(p, message)
			}
		}
	})
}

// admit opens a datagram. It returns no path for one that is not to be acted on.
func (s *Server) admit(conn Conn, datagram []byte, from netip.AddrPort) (*Path, part) {
	if len(datagram) < cookieSize+sealSize {
		return nil, part{}
	}
	cookie, name := datagram[:cookieSize], pathName{associationOf(datagram), addressBytes(from)}
	s.mu.RLock()
	p, keys := s.paths[name], s.keys
	s.mu.RUnlock()
	if p != nil {
		if content, ok := open(p.aead, datagram, cookieSize); ok {
			return p, content
		}
		return nil, part{}
	}
	prefix := cookie[idSize:][:len(name.association)]
	g, key := openCookie(keys, cookie)
	if key == nil {
		_, _ = conn.WriteToUDPAddrPort(slices.Concat(prefix, datagram[cookieSize:][:nonceSize]), from) // A datagram may be lost.
		return nil, part{}
	}
	aead := newCipher(g.key[:])
	content, ok := open(aead, datagram, cookieSize)
	switch {
	case !ok:
	case g.address != name.address:
		g.address = name.address
		rebind(conn, from, aead, content, key.seal(name.association, g))
	default:
		p = s.remember(conn, from, cookie, g)
	}
	return p, content
}

// rebind gives a client the cookie for its address, unless that would take more bytes than it sent.
func rebind(conn Conn, to netip.AddrPort, aead cipher.AEAD, asked part, cookie []byte) {
	if name := associationOf(cookie); len(asked.data) > len(name) {
		part{number: asked.number, data: cookie}.send(conn, to, aead, name[:])
	}
}

func (s *Server) remember(conn Conn, to netip.AddrPort, cookie []byte, g grant) *Path {
	// The numbers start anywhere, so that parts from before a restart join none from after it.
	p := &Path{conn: conn, to: to, cookie: [cookieSize]byte(cookie), holder: g.holder, aead: newCipher(g.key[:]), next: mathrand.Uint64()}
	s.mu.Lock()
	defer s.mu.Unlock()
	if known := s.paths[p.name()]; known != nil {
		return known
	}
	if held := s.held[p.holder]; len(held) == pathsPerHolder {
		s.forget(held[0])
	}
	s.paths[p.name()], s.held[p.holder] = p, append(s.held[p.holder], p)
	return p
}

func (s *Server) forget(p *Path) {
	delete(s.paths, p.name())
	if s.held[p.holder] = slices.DeleteFunc(s.held[p.holder], func(o *Path) bool { return o == p }); len(s.held[p.holder]) == 0 {
		delete(s.held, p.holder)
	}
}

// Restore returns the path that Marshal has described.
func (s *Server) Restore(conn Conn, raw []byte) (*Path, error) {
	var to netip.AddrPort
	if len(raw) < cookieSize || to.UnmarshalBinary(raw[cookieSize:]) != nil || to.Port() == 0 {
		return nil, errPath
	}
	g, key := openCookie(s.currentKeys(), raw[:cookieSize])
	if key == nil || g.address != addressBytes(to) {
		return nil, errPath
	}
	return s.remember(conn, to, raw, g), nil
}

func (p *Path) name() pathName { return pathName{associationOf(p.cookie[:]), addressBytes(p.to)} }

// Holder returns the identity that the client proved when it fetched its keys.
func (p *Path) Holder() transport.Key { return p.holder }

// Marshal describes the path. That is of no use without the cookie key.
func (p *Path) Marshal() []byte {
	raw, _ := p.to.AppendBinary(slices.Clone(p.cookie[:])) // It never fails.
	return raw
}

// Send sends a message, unless it is over MaxMessage.
func (p *Path) Send(message []byte) bool {
	if len(message) > MaxMessage {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	prefix := p.cookie[idSize:][:len(association{})]
	split(message, len(prefix), &p.next, func(content part) { content.send(p.conn, p.to, p.aead, prefix) })
	return true
}

// take returns the message that a part completes, or nil. It takes no part twice.
func (p *Path) take(content part) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	if content.number > p.newest {
		p.newest, p.seen = content.number, p.seen<<(content.number-p.newest)
	}
	bit := uint64(1) << (p.newest - content.number) // It is 0 for one that is too old to tell.
	if bit&^p.seen == 0 {
		return nil
	}
	p.seen |= bit
	return p.joiner.add(content)
}
