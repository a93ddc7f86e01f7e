package reporter

import (
	"errors"
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// MaxFrame bounds the size of a link frame, in bytes.
	MaxFrame = 512
	// offerAgain is the first wait for an answer to an offer. It doubles.
	offerAgain, offerLimit = 100 * time.Millisecond, 2 * time.Second
)

var errFrameSignature = errors.New("the switch that it names did not sign it")

// Deliver takes a frame that arrived on a port, and keeps the bytes.
func (m *Machine) Deliver(now time.Time, name string, frame []byte) {
	m.now = now
	// A frame that comes before the light is no loss: this end offers when the light comes.
	if p := m.ports.named[name]; p != nil && p.light {
		m.handleFrame(p, frame)
	}
}

func (m *Machine) handleFrame(p *port, data []byte) {
	var frame pb.LinkFrame
	err := frame.UnmarshalVTUnsafe(data)
	switch {
	case err != nil:
	case frame.GetKeepAlive() != nil:
		err = m.keepAliveSeen(p, frame.GetKeepAlive())
	case frame.GetRelay() != nil:
		m.relaying.node.Deliver(m.now, p.name, frame.GetRelay())
	case !m.stream.shakesHands() || m.health(p) != working:
	case frame.GetOffer() != nil:
		err = m.offerSeen(p, frame.GetOffer(), data)
	case frame.GetAccept() != nil:
		err = m.acceptSeen(p, frame.GetAccept(), data)
	case frame.GetSaved() != nil:
		m.savedSeen(p, frame.GetSaved())
	}
	if err != nil && m.atMostEvery(time.Minute, &p.blamedAt) {
		m.observer.Problem(0, fmt.Errorf("a frame on port %q: %w", p.name, err))
	}
}

// offer starts a handshake, or leaves that to the boot if the claim has no counter left.
func (m *Machine) offer(p *port) {
	if !m.stream.booted && p.n >= claimCounters {
		m.enter(p, undecided)
		p.n, p.up, p.frame = p.n+1, false, nil
		return
	}
	m.prepareOffer(p)
	m.repeatFrame(p)
	m.retryPort(p, offerAgain)
}

// offerOnRequest starts a handshake that the other end's frame calls for. It is paced, or a bad
// neighbour could fill this switch's window with link-ups. A good one sends its frame again.
func (m *Machine) offerOnRequest(p *port) {
	if m.atMostEvery(offerAgain/2, &p.provokedAt) {
		m.offer(p)
	}
}

func (m *Machine) prepareOffer(p *port) {
	m.enter(p, offering)
	m.raise(p)
	p.up = false
	p.takePrice(p.n)
	offer, _ := (&pb.LinkOffer{
		From: wireEnd(m.end(p)), Cost: p.price.cost, CostSet: p.price.set, Booting: !m.stream.booted,
		Nonce: p.pulse.nonce, Heard: p.pulse.partner,
	}).MarshalVT() // It never fails.
	signed := &pb.SignedLinkOffer{Offer: offer, Signature: m.config.Key.Sign(keys.LinkFrame, m.lineage.Cluster(), ident.Sum(offer))}
	p.frame = encodeFrame(&pb.LinkFrame{Kind: &pb.LinkFrame_Offer{Offer: signed}})
}

func (m *Machine) repeatFrame(p *port) {
	if p.frame != nil {
		m.out.Frames = append(m.out.Frames, Frame{p.name, p.frame})
	}
}

func (m *Machine) offerSeen(p *port, signed *pb.SignedLinkOffer, data []byte) error {
	var offer pb.LinkOffer
	if err := offer.UnmarshalVT(signed.Offer); err != nil {
		return err
	}
	if err := evidence.CheckPort(offer.From.GetPort()); err != nil {
		return err
	}
	if offer.Cost > evidence.MaxCost || offer.Cost == 0 && offer.CostSet != 0 {
		return fmt.Errorf("the offer has cost %d", offer.Cost)
	}
	from, theirs := fact.EndOf(offer.From), price{offer.Cost, offer.CostSet}
	order, withdrawn := theirs.compare(p.price), p.pricedByAnother(from)
	switch {
	case from.Switch == m.stream.id, p.outdates(from), offer.Nonce != 0 && (offer.Nonce != p.pulse.partner || offer.Heard != p.pulse.nonce):
		return nil
	case withdrawn:
	case !m.stream.booted && order <= 0:
		// This end's offer stands. The repeat is paced, since a neighbour may answer it with a repeat of its own.
		if m.atMostEvery(offerAgain/2, &p.provokedAt) {
			m.repeatFrame(p)
		}
		return nil
	case p.up && from == p.peer, p.phase == offering && (order < 0 || order == 0 && m.stream.id < from.Switch && !offer.Booting):
		// The other end has missed this end's acceptance, or its offer, which is the one that stands.
		m.repeatFrame(p)
		return nil
	}
	key, ok := m.keyOf(p, from, data)
	if !ok {
		return nil
	}
	if !key.Verify(keys.LinkFrame, m.lineage.Cluster(), ident.Sum(signed.Offer), signed.Signature) {
		return errFrameSignature
	}
	if m.shuns(p, from) {
		return nil
	}
	if withdrawn {
		p.forgetPrice()
		order = theirs.compare(p.price)
	}
	switch {
	case withdrawn && p.phase == offering: // Its own offer has the old cost.
		m.offer(p)
		return nil
	case order < 0:
		m.offerOnRequest(p)
		return nil
	}
	if p.adoptPrice(theirs, from); !m.stream.booted {
		m.offer(p) // It may not countersign yet, so it offers the other end's cost.
		return nil
	}
	if m.bind(p, from, key.Public()) && p.mayBeUp {
		m.sayDown(p)
	}
	m.accept(p, from, p.price.cost)
	m.awaitSaved(p)
	m.offerNewPrice(p)
	return nil
}

// shuns reports whether an end that has signed a frame is revoked, and if so gives the link up. The view would take no "up" of it.
func (m *Machine) shuns(p *port, e fact.End) bool {
	revoked := m.peers.keys[e.Switch].revoked
	if revoked && m.stream.booted && p.phase == offering {
		m.sayDown(p)
	}
	return revoked
}

// outdates reports whether the port has signed an "up" with a later counter of that end's boot.
// Boots are not compared: a recovery, or a thief's claim, could make the true one look old.
func (p *port) outdates(e fact.End) bool {
	older := e.N < p.peer.N
	e.N = p.peer.N
	return older && e == p.peer
}

func (m *Machine) accept(p *port, from fact.End, cost uint32) {
	m.enter(p, checking)
	m.raise(p)
	p.sayUp(from)
	p.seq = 0
	s := &pb.LinkStatement{Low: wireEnd(m.end(p)), High: wireEnd(from), Cost: cost}
	if s.Low.Switch > s.High.Switch {
		s.Low, s.High = s.High, s.Low
	}
	raw, _ := s.MarshalVT() // It never fails.
	up := &pb.LinkUp{Statement: raw, Countersignature: evidence.Countersign(m.lineage.Cluster(), m.config.Key, raw)}
	p.frame = encodeFrame(&pb.LinkFrame{Kind: &pb.LinkFrame_Accept{Accept: up}})
	m.repeatFrame(p)
}

func (m *Machine) acceptSeen(p *port, up *pb.LinkUp, data []byte) error {
	s, err := evidence.ParseStatement(up.Statement)
	if err != nil {
		return err
	}
	own, peer := fact.EndOf(s.Low), fact.EndOf(s.High)
	if own.Switch != m.stream.id {
		own, peer = peer, own
	}
	answers := p.phase == offering && own == m.end(p)
	// The other end has answered a late copy of an offer, and left a statement that nobody will report.
	stray := p.up && own.Switch == m.stream.id && own.Name == p.name && peer != p.peer && !p.outdates(peer)
	if !answers && !stray {
		return nil
	}
	key, ok := m.keyOf(p, peer, data)
	switch {
	case !ok:
	case !key.Verify(keys.LinkStatement, m.lineage.Cluster(), ident.Sum(up.Statement), up.Countersignature):
		return errFrameSignature
	case m.shuns(p, peer):
	case stray:
		m.offerOnRequest(p)
	case p.price.cost != 0 && s.Cost != p.price.cost:
		return fmt.Errorf("the statement has cost %d, not the %d that was offered", s.Cost, p.price.cost)
	case m.bind(p, peer, key.Public()) && p.mayBeUp:
		m.retract(p)
	default:
		p.sayUp(peer)
		m.sayStumble(p)
		p.frame = nil
		// A new message leaves out whatever else the neighbour put in the frame.
		signed := &pb.LinkUp{Statement: up.Statement, Countersignature: up.Countersignature}
		m.enqueue(p, farEndOf(peer), &pb.Observation{Kind: &pb.Observation_LinkUp{LinkUp: signed}})
		m.offerNewPrice(p)
	}
	return nil
}

// offerNewPrice follows a handshake with another, if the driver has given a later cost meanwhile.
func (m *Machine) offerNewPrice(p *port) {
	if p.repriced() {
		m.offer(p)
	} else {
		p.takePrice(p.n)
	}
}

func wireEnd(e fact.End) *pb.End {
	return &pb.End{Switch: uint32(e.Switch), Port: e.Name, Generation: e.Generation, Boot: e.Boot, N: e.N}
}

func encodeFrame(f *pb.LinkFrame) []byte {
	b, _ := f.MarshalVT() // It never fails.
	return b
}
