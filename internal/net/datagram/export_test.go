package datagram

import (
	"bytes"
	"net/netip"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

const MaxRuns = maxRuns

// Namesake returns a link that has the association of another.
func (s *Socket) Namesake(of *Link, key keys.Private[keys.Switch], server *keys.Verifier[keys.Controller], r Receiver) *Link {
	l := s.Link(ident.Cluster{}, key, server, r)
	g := l.greeting
	l.name = of.name
	copy(g.hello[idSize:], l.name[:])
	copy(g.hello[helloSignature:], key.Sign(keys.Hello, g.cluster, g.digest(server.Public())))
	s.links[l.name] = l
	return l
}

// SealBothWays returns any part as the client would send it, and as the server would.
func (l *Link) SealBothWays(number uint64, index, count uint8, data []byte) (up, down []byte) {
	p := part{number, index, count, data}
	p.send(func(b []byte) { up = bytes.Clone(b) }, &l.key, l.cookie[:])
	p.send(func(b []byte) { down = bytes.Clone(b) }, &l.key, l.name[:])
	return up, down
}

// To returns the server's address.
func (l *Link) To() netip.AddrPort { return l.to }
