package reporter

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A handshake needs a boot at one end at least, and a boot needs a quorum. A greeting needs neither: it is
// signed for the two present nonces, and says that its sender has held the link since before the other's.
// It keeps a link and a gate through a restart, and can make neither.

var errGreeting = errors.New("the key that it names did not sign its greeting")

// greeting is a signature of two nonces, by a key and for a port.
type greeting struct {
	from, to  uint64
	key       keys.Public[keys.Switch]
	port      string
	signature []byte
}

// digest differs from that of every offer, since no protobuf message starts with a "g".
func (g *greeting) digest() ident.Hash {
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte("greeting"), g.from), g.to)
	return ident.Sum(append(b, g.port...))
}

// greet returns the greeting for the next keep-alive, if one is wanted and true.
func (m *Machine) greet(p *port) *pb.LinkGreeting {
	k := &p.pulse
	if !k.asked || !p.bond.holds || p.bond.madeWith == k.heard {
		return nil
	}
	if k.said.from != k.nonce || k.said.to != k.heard {
		k.said = greeting{from: k.nonce, to: k.heard, key: m.config.Key.Public(), port: p.name}
		k.said.signature = m.config.Key.Sign(keys.LinkFrame, m.lineage.Cluster(), k.said.digest())
	}
	return &pb.LinkGreeting{Key: k.said.key.Bytes(), Port: p.name, Signature: k.said.signature}
}

// greetingSeen puts off a doubted bond's deadline, if the greeting is its neighbour's.
func (m *Machine) greetingSeen(p *port, wire *pb.LinkGreeting, until time.Time) error {
	k, b := &p.pulse, &p.bond
	if wire == nil || !b.doubted() {
		return nil
	}
	if k.checked.from != k.partner || k.checked.to != k.nonce {
		key, err := keys.NewPublic[keys.Switch](wire.Key)
		if err != nil {
			return err
		}
		g := greeting{from: k.partner, to: k.nonce, key: key, port: wire.Port}
		if !key.Verify(keys.LinkFrame, m.lineage.Cluster(), g.digest(), wire.Signature) {
			return errGreeting
		}
		k.checked = g
	}
	if !m.mayBeNeighbour(p, &k.checked) {
		return nil
	}
	if until.After(b.until) {
		b.until = until
	}
	if b.gate == inherited && b.greeter == nil {
		b.greeter, m.wiring.review = new(k.checked), true
	}
	return nil
}

// checkGreeter shuts a gate that was kept on a greeter's word, once that turns out false. Left to its deadline,
// the gate could be proved again in each of a row of short runs.
func (m *Machine) checkGreeter(p *port) {
	if b := &p.bond; b.gate == inherited && b.greeter != nil && b.far != (farEnd{}) && !m.mayBeNeighbour(p, b.greeter) {
		b.gate, m.wiring.review = shut, true
	}
}

// mayBeNeighbour reports whether a greeting agrees with all that is known of the bond's far end. A run
// that no home has told of its links yet knows nothing, and has only the greeter's word.
func (m *Machine) mayBeNeighbour(p *port, g *greeting) bool {
	b := &p.bond
	if b.far == (farEnd{}) {
		return !m.stream.booted || !m.survey.portsRead
	}
	if b.key.IsZero() {
		if known := m.peers.keys[b.far.sw].verifier; known != nil {
			b.key = known.Public()
		} else if m.atMostEvery(wiringAgain, &p.askedAt) {
			m.peers.wanted = append(m.peers.wanted, uint32(b.far.sw))
		}
	}
	return g.port == b.far.port && (b.key.IsZero() || g.key == b.key)
}
