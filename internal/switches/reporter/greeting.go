package reporter

import (
	"crypto/ecdh"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A handshake needs a boot at one end at least, and a boot needs a quorum. A greeting needs neither: it is
// signed for the two present nonces, and says who is on the cable. It keeps a link through a restart, and gates rest on it.

var errGreeting = errors.New("the key that it names did not sign its greeting")

// greeting is a signature of two nonces, by a key and for a port.
type greeting struct {
	from, to uint64
	key      keys.Public[keys.Switch]
	port     string
	fence    pb.FenceKind
	// share is the public half of the sender's X25519 key, if it fences.
	share     [32]byte
	signature []byte
}

// digest differs from that of every offer, since no protobuf message starts with a "g".
func (g *greeting) digest() ident.Hash {
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte("greeting"), g.from), g.to)
	return ident.Sum(slices.Concat(binary.BigEndian.AppendUint32(b, uint32(g.fence)), g.share[:], []byte(g.port)))
}

// greeter returns the present partner's greeting, or nil if none has come.
func (k *pulse) greeter() *greeting {
	if k.partner == 0 || k.checked.from != k.partner || k.checked.to != k.nonce {
		return nil
	}
	return &k.checked
}

// wantsGreeting reports whether the port's bond or its gate waits for one.
func (ka *keepAlives) wantsGreeting(p *port) bool {
	return p.bond.doubted() || ka.config.Fences && (p.pulse.greeter() == nil || p.pulse.heard != p.pulse.partner)
}

// secret returns the X25519 key that goes with the port's nonce.
func (ka *keepAlives) secret(p *port) *ecdh.PrivateKey {
	if p.pulse.secret == nil {
		var seed [32]byte
		_, _ = ka.entropy.Read(seed[:])                          // It never fails.
		p.pulse.secret, _ = ecdh.X25519().NewPrivateKey(seed[:]) // Only a wrong length is an error.
	}
	return p.pulse.secret
}

// greet returns the greeting for the next keep-alive, if one is wanted.
func (ka *keepAlives) greet(p *port) *pb.LinkGreeting {
	k := &p.pulse
	if !k.asked {
		return nil
	}
	if k.said.from != k.nonce || k.said.to != k.heard {
		k.said = greeting{from: k.nonce, to: k.heard, key: ka.config.Key.Public(), port: p.name, fence: ka.fenceKind()}
		if ka.config.Fences {
			k.said.share = [32]byte(ka.secret(p).PublicKey().Bytes())
		}
		k.said.signature = ka.config.Key.Sign(keys.LinkFrame, ka.lineage.Cluster(), k.said.digest())
	}
	return &pb.LinkGreeting{Key: k.said.key.Bytes(), Port: p.name, Fence: k.said.fence, Share: k.said.share[:], Signature: k.said.signature}
}

// greetingSeen checks the partner's first greeting. Each puts off a doubted bond's deadline, if it is the neighbour's.
func (ka *keepAlives) greetingSeen(p *port, wire *pb.LinkGreeting, until time.Time) error {
	k, b := &p.pulse, &p.bond
	if wire == nil || !ka.wantsGreeting(p) {
		return nil
	}
	if k.greeter() == nil {
		if err := ka.checkGreeting(p, wire); err != nil {
			return err
		}
	}
	if b.doubted() && ka.mayBeNeighbour(p, &k.checked) && until.After(b.until) {
		b.until = until
	}
	return nil
}

func (ka *keepAlives) checkGreeting(p *port, wire *pb.LinkGreeting) error {
	k := &p.pulse
	key, err := keys.NewPublic[keys.Switch](wire.Key)
	if err != nil {
		return err
	}
	g := greeting{from: k.partner, to: k.nonce, key: key, port: wire.Port, fence: wire.Fence}
	if copy(g.share[:], wire.Share); !key.Verify(keys.LinkFrame, ka.lineage.Cluster(), g.digest(), wire.Signature) {
		return errGreeting
	}
	var c channel
	if ka.config.Fences && g.fence == ka.fenceKind() {
		if c, err = newChannel(ka.secret(p), &g); err != nil {
			return err
		}
	}
	k.checked, k.channel = g, c
	return nil
}

// mayBeNeighbour reports whether a greeting agrees with all that is known of the bond's far end. A run
// that no home has told of its links yet knows nothing, and could report nothing either.
func (ka *keepAlives) mayBeNeighbour(p *port, g *greeting) bool {
	b := &p.bond
	if b.far == (farEnd{}) {
		return !ka.stream.booted || !ka.survey.portsRead
	}
	if b.key.IsZero() {
		if known := ka.peers.keys[b.far.sw].verifier; known != nil {
			b.key = known.Public()
		} else if ka.atMostEvery(wiringAgain, &p.askedAt) {
			ka.peers.wanted = append(ka.peers.wanted, uint32(b.far.sw))
		}
	}
	return g.port == b.far.port && (b.key.IsZero() || g.key == b.key)
}
