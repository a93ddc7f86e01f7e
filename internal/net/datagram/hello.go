package datagram

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

// Where the parts of a hello and of a welcome begin.
const (
	shareSize, stampSize = x25519.PointSize, 8

	helloHolder    = idSize + len(association{})
	helloShare     = helloHolder + keys.PublicSize
	helloSignature = helloShare + shareSize
	helloStamp     = helloSignature + keys.SignatureSize
	// helloSize leaves no gain in having a welcome sent to somebody else.
	helloSize = welcomeSize + 1

	welcomeShare     = len(association{})
	welcomeCookie    = welcomeShare + shareSize
	welcomeSignature = welcomeCookie + cookieSize
	welcomeStamp     = welcomeSignature + keys.SignatureSize
	welcomeSize      = welcomeStamp + stampSize
)

type hello [helloSize]byte

func isHello(datagram []byte) bool {
	return len(datagram) == helloSize && binary.BigEndian.Uint32(datagram) == transport.Protocol
}

func (h *hello) holder() transport.Key { return transport.Key(h[helloHolder:]) }

// digest is what the client signs.
func (h *hello) digest(server keys.Public[keys.Controller]) ident.Hash {
	return ident.Sum(slices.Concat(h[:helloSignature], server.Bytes()))
}

// welcomeDigest is what the server signs.
func welcomeDigest(hello ident.Hash, welcome []byte) ident.Hash {
	return ident.Sum(slices.Concat(hello[:], welcome[:welcomeSignature]))
}

// exchange is one end's X25519 key.
type exchange struct{ secret, share [shareSize]byte }

func newExchange(secret [shareSize]byte) exchange {
	e := exchange{secret: secret}
	x25519.ScalarBaseMult(&e.share, &e.secret)
	return e
}

// agree returns the key of a hello's datagrams. It fails for a share of small order.
func (e *exchange) agree(theirs []byte, hello ident.Hash) ([]byte, error) {
	shared, err := x25519.X25519(e.secret[:], theirs[:shareSize])
	if err != nil {
		return nil, err
	}
	return hkdf.Extract(sha256.New, shared, hello[:])
}

func (s *Server) welcome(conn transport.UDPConn, c *call) {
	digest, name, k := c.digest(s.host.Key.Public()), associationOf(c.hello[:]), &s.currentKeys()[0]
	if !s.host.Listed(c.holder()).Verify(keys.Hello, s.host.Cluster, digest, c.hello[helloSignature:helloStamp]) {
		s.rejected.Add(1)
		return
	}
	key, err := k.exchange.agree(c.hello[helloShare:], digest)
	if err != nil {
		s.rejected.Add(1)
		return
	}
	cookie := k.seal(name, grant{[keySize]byte(key), c.holder(), nextSerial(s.newestSerial(c.holder())), addressBytes(c.from.Remote)})
	welcome := append(append(append(make([]byte, 0, welcomeSize), name[:]...), k.exchange.share[:]...), cookie...)
	welcome = append(welcome, s.host.Key.Sign(keys.Welcome, s.host.Cluster, welcomeDigest(digest, welcome))...)
	held := uint64(time.Now().UnixNano() - c.from.Arrived)
	conn.Send(binary.BigEndian.AppendUint64(welcome, binary.BigEndian.Uint64(c.hello[helloStamp:])+held), c.from)
}
