package datagram

import (
	"encoding/binary"
	"errors"
	mathrand "math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/internal/mem/prefetch"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

// A server answers only so many of the datagrams that it does not act on, since an answer costs more than all else that a false one
// does. The burst is enough for every switch of the largest network to learn at once that the server's disk is lost.
const answersPerSecond, answersAtOnce = 20_000, 1 << 17

var errPath = errors.New("the saved path is malformed or has been left, or its cookie key is gone")

// Host is who a server is, and whom it serves.
type Host struct {
	Cluster ident.Cluster
	Key     keys.Private[keys.Controller]
	// Listed returns nil for a key that is no client's.
	Listed func(transport.Key) *keys.Verifier[keys.Switch]
}

// Server is a controller's end. It is safe for concurrent use.
type Server struct {
	host  Host
	lobby lobby
	// Anybody can draw a refusal, but only those who see true datagrams a new cookie, so each has its own limit.
	refusals, rebinds *rate.Limiter
	rejected          atomic.Uint64

	mu   sync.RWMutex
	keys []serverKey
	// paths spare it the opening of cookies, and stop replays. Each identity has one, which is in held.
	paths map[pathKey]*Path
	held  map[transport.Key]*Path
}

// pathName has a cookie's whole nonce, since one client can choose another's association.
type pathName struct {
	nonce   [nonceSize]byte
	address [addressSize]byte
}

// pathKey is the part of that nonce which the server chose at random. It keeps the table small enough for the cache.
type pathKey uint64

func (n *pathName) key() pathKey {
	return pathKey(binary.LittleEndian.Uint64(n.nonce[len(association{}):]))
}

// Path is the way back to one client at one address.
type Path struct {
	conn   transport.UDPConn
	remote netip.AddrPort
	socket uint8
	serial int64
	cookie [cookieSize]byte
	holder transport.Key
	key    sessionKey
	// mutedUntil is nil for a path that has never been muted.
	mutedUntil atomic.Pointer[time.Time]

	mu sync.Mutex
	// local is the address that the client last called, and arrived is when.
	local   netip.Addr
	arrived int64
	next    uint64
	window  window
	joiner  joiner
	// holderIs is the holder's number in the plan of that hash, unless the hash is zero.
	holderIs ident.Switch
	listedIn ident.Hash
}

// NewServer returns a server with at least one key, the newest first.
func NewServer(host Host, keys ...CookieKey) *Server {
	return &Server{
		refusals: rate.NewLimiter(answersPerSecond, answersAtOnce), rebinds: rate.NewLimiter(answersPerSecond, answersAtOnce),
		host: host, keys: serverKeys(keys), paths: map[pathKey]*Path{}, held: map[transport.Key]*Path{},
	}
}

// SetKeys replaces the keys, and forgets the paths under those that are gone.
func (s *Server) SetKeys(keys ...CookieKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keys = serverKeys(keys)
	for _, p := range s.paths {
		if keyOf(s.keys, p.cookie[:]) == nil {
			s.forget(p)
		}
	}
}

func (s *Server) currentKeys() []serverKey {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.keys
}

// Rejected counts the datagrams that did not open: false ones, and those under a cookie key that is gone.
func (s *Server) Rejected() uint64 { return s.rejected.Load() }

// Serve reads until the sockets are closed. It passes each message to handle, which may keep it.
func (s *Server) Serve(conn transport.UDPConn, handle func(p *Path, message []byte)) error {
	defer s.lobby.running.Wait()
	return conn.Serve(func(datagram []byte, from transport.Ends) {
		if isHello(datagram) && s.host.Listed((*hello)(datagram).holder()) != nil {
			s.await(conn, &call{hello(datagram), from})
		} else if p, part, opened := s.admit(conn, datagram, from); !opened {
			s.rejected.Add(1)
		} else if p != nil {
			if message := p.take(part, from); message != nil {
				handle(p, message)
			}
		}
	})
}

// admit opens a datagram. It returns no path for a true one that is not to be acted on, and takes a muted path's for true.
func (s *Server) admit(conn transport.UDPConn, datagram []byte, from transport.Ends) (_ *Path, content part, opened bool) {
	if len(datagram) < cookieSize+sealSize {
		return nil, content, false
	}
	cookie, name := datagram[:cookieSize], pathName{[nonceSize]byte(datagram[idSize:]), addressBytes(from.Remote)}
	s.mu.RLock()
	p, keys := s.paths[name.key()], s.keys
	s.mu.RUnlock()
	if prefetch.Value(p); p != nil && p.name() == name {
		if until := p.mutedUntil.Load(); until != nil && time.Until(*until) > 0 {
			return nil, content, true
		}
		content, opened = open(&p.key, nil, datagram, cookieSize)
		return p, content, opened
	}
	prefix := cookie[idSize:][:len(association{})]
	g, key := openCookie(keys, cookie)
	if key == nil {
		if s.refusals.Allow() {
			conn.Send(slices.Concat(prefix, datagram[cookieSize:][:nonceSize]), from)
		}
		return nil, content, false
	}
	if content, opened = open(&g.key, nil, datagram, cookieSize); !opened {
		return nil, content, false
	}
	if g.address == name.address {
		if p = s.remember(conn, from, cookie, g); p != nil {
			return p, content, true
		}
	}
	// The client gets a cookie for where it is now, unless that would take more bytes than it sent.
	if len(content.data) > len(prefix) && s.rebinds.Allow() {
		g.address, g.serial = name.address, nextSerial(s.newestSerial(g.holder))
		part{number: content.number, data: key.seal(associationOf(cookie), g)}.send(func(b []byte) { conn.Send(b, from) }, &g.key, prefix)
	}
	return nil, content, true
}

func (s *Server) newestSerial(holder transport.Key) int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if p := s.held[holder]; p != nil {
		return p.serial
	}
	return 0
}

// remember makes a cookie's path its holder's only one. It returns nil if the holder has gone on to another.
func (s *Server) remember(conn transport.UDPConn, ends transport.Ends, cookie []byte, g grant) *Path {
	p := &Path{
		conn: conn, remote: ends.Remote, socket: ends.Socket, local: ends.Local,
		serial: g.serial, cookie: [cookieSize]byte(cookie), holder: g.holder, key: g.key,
		next: mathrand.Uint64() << runShift,
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if known := s.paths[p.tableKey()]; known != nil && known.name() == p.name() {
		return known
	} else if known != nil { // Two random numbers are the same. The client is given another cookie.
		return nil
	}
	if held := s.held[p.holder]; held != nil {
		if held.serial >= p.serial {
			return nil
		}
		s.forget(held)
	}
	s.paths[p.tableKey()], s.held[p.holder] = p, p
	return p
}

func (s *Server) forget(p *Path) {
	delete(s.paths, p.tableKey())
	delete(s.held, p.holder)
}

// Restore returns the path that Append has described.
func (s *Server) Restore(conn transport.UDPConn, raw []byte) (*Path, error) {
	const localSize = 16
	var ends transport.Ends
	if len(raw) < cookieSize+localSize || ends.Remote.UnmarshalBinary(raw[cookieSize+localSize:]) != nil || ends.Remote.Port() == 0 {
		return nil, errPath
	}
	if local := netip.AddrFrom16([localSize]byte(raw[cookieSize:])); !local.IsUnspecified() {
		ends.Local = local.Unmap()
	}
	ends.Socket = associationOf(raw)[0]
	g, key := openCookie(s.currentKeys(), raw[:cookieSize])
	if key == nil || g.address != addressBytes(ends.Remote) {
		return nil, errPath
	}
	if p := s.remember(conn, ends, raw, g); p != nil {
		return p, nil
	}
	return nil, errPath
}

func (p *Path) name() pathName {
	return pathName{[nonceSize]byte(p.cookie[idSize:]), addressBytes(p.remote)}
}

func (p *Path) tableKey() pathKey { return new(p.name()).key() }

// Holder returns the identity that the client proved when it fetched its keys.
func (p *Path) Holder() transport.Key { return p.holder }

// Switch returns what find says of the holder. It asks only once for as long as find goes by one plan.
func (p *Path) Switch(plan ident.Hash, find func([keys.PublicSize]byte) (ident.Switch, bool)) (ident.Switch, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.listedIn != plan || plan.IsZero() {
		sw, listed := find(p.holder)
		if !listed {
			return 0, false
		}
		p.holderIs, p.listedIn = sw, plan
	}
	return p.holderIs, true
}

// Mute has the path's datagrams dropped unopened for a while.
func (p *Path) Mute(d time.Duration) { p.mutedUntil.Store(new(time.Now().Add(d))) }

// Append describes the path. That is of no use without the cookie key.
func (p *Path) Append(dst []byte) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	local := p.local.As16()
	raw, _ := p.remote.AppendBinary(append(append(dst, p.cookie[:]...), local[:]...)) // It never fails.
	return raw
}

// Send sends a message, unless it is over MaxMessage.
func (p *Path) Send(message []byte) bool {
	if len(message) > MaxMessage {
		return false
	}
	prefetch.Value(p)
	p.mu.Lock()
	defer p.mu.Unlock()
	prefix := p.cookie[idSize:][:len(association{})]
	split(message, len(prefix), &p.next, func(content part) { content.send(p.write, &p.key, prefix) })
	return true
}

func (p *Path) write(datagram []byte) {
	p.conn.Send(datagram, transport.Ends{Remote: p.remote, Local: p.local, Socket: p.socket, Arrived: p.arrived})
}

// take returns the message that a part completes, or nil. It takes no part twice.
func (p *Path) take(content part, from transport.Ends) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.window.admit(content.number) {
		return nil
	}
	p.local, p.arrived = from.Local, from.Arrived
	return p.joiner.add(content)
}
