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
		m.links.handleFrame(p, frame)
	}
}

func (ls *links) handleFrame(p *port, data []byte) {
	var frame pb.LinkFrame
	err := frame.UnmarshalVTUnsafe(data)
	switch {
	case err != nil:
	case frame.GetKeepAlive() != nil:
		err = ls.keepAliveSeen(p, frame.GetKeepAlive())
	case frame.GetRelay() != nil:
		ls.relaying.node.Deliver(ls.now, p.name, frame.GetRelay())
	case !ls.stream.shakesHands() || ls.keepAlives.health(p) != working:
	case frame.GetOffer() != nil:
		err = ls.offerSeen(p, frame.GetOffer(), data)
	case frame.GetAccept() != nil:
		err = ls.acceptSeen(p, frame.GetAccept(), data)
	case frame.GetSaved() != nil:
		ls.ports.savedSeen(p, frame.GetSaved())
	}
	if err != nil && ls.atMostEvery(time.Minute, &p.blamedAt) {
		ls.observer.Problem(0, fmt.Errorf("a frame on port %q: %w", p.name, err))
	}
}

// offer starts a handshake, or leaves that to the boot if the claim has no counter left.
func (ls *links) offer(p *port) {
	if !ls.stream.booted && p.n >= claimCounters {
		ls.ports.enter(p, undecided)
		p.n, p.up, p.frame = p.n+1, false, nil
		return
	}
	ls.prepareOffer(p)
	ls.repeatFrame(p)
	ls.ports.retry(p, offerAgain)
}

// offerOnRequest starts a handshake that the other end's frame calls for. It is paced, or a bad
// neighbour could fill this switch's window with link-ups. A good one sends its frame again.
func (ls *links) offerOnRequest(p *port) {
	if ls.atMostEvery(offerAgain/2, &p.provokedAt) {
		ls.offer(p)
	}
}

func (ls *links) prepareOffer(p *port) {
	ls.ports.enter(p, offering)
	ls.ports.raise(p)
	p.up = false
	p.takePrice(p.n)
	offer, _ := (&pb.LinkOffer{
		From: wireEnd(ls.stream.end(p)), Cost: p.price.cost, CostSet: p.price.set, Booting: !ls.stream.booted,
		Nonce: p.pulse.nonce, Heard: p.pulse.partner,
	}).MarshalVT() // It never fails.
	signed := &pb.SignedLinkOffer{Offer: offer, Signature: ls.config.Key.Sign(keys.LinkFrame, ls.lineage.Cluster(), ident.Sum(offer))}
	p.frame = encodeFrame(&pb.LinkFrame{Kind: &pb.LinkFrame_Offer{Offer: signed}})
}

func (ls *links) repeatFrame(p *port) {
	if p.frame != nil {
		ls.out.Frames = append(ls.out.Frames, Frame{p.name, p.frame})
	}
}

func (ls *links) offerSeen(p *port, signed *pb.SignedLinkOffer, data []byte) error {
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
	case from.Switch == ls.stream.id, p.outdates(from), offer.Nonce != 0 && (offer.Nonce != p.pulse.partner || offer.Heard != p.pulse.nonce):
		return nil
	case withdrawn:
	case !ls.stream.booted && order <= 0:
		// This end's offer stands. The repeat is paced, since a neighbour may answer it with a repeat of its own.
		if ls.atMostEvery(offerAgain/2, &p.provokedAt) {
			ls.repeatFrame(p)
		}
		return nil
	case p.up && from == p.peer, p.phase == offering && (order < 0 || order == 0 && ls.stream.id < from.Switch && !offer.Booting):
		// The other end has missed this end's acceptance, or its offer, which is the one that stands.
		ls.repeatFrame(p)
		return nil
	}
	key, ok := ls.peers.keyOf(p, from, data)
	if !ok {
		return nil
	}
	if !key.Verify(keys.LinkFrame, ls.lineage.Cluster(), ident.Sum(signed.Offer), signed.Signature) {
		return errFrameSignature
	}
	if ls.shuns(p, from) {
		return nil
	}
	if withdrawn {
		p.forgetPrice()
		order = theirs.compare(p.price)
	}
	switch {
	case withdrawn && p.phase == offering: // Its own offer has the old cost.
		ls.offer(p)
		return nil
	case order < 0:
		ls.offerOnRequest(p)
		return nil
	}
	if p.adoptPrice(theirs, from); !ls.stream.booted {
		ls.offer(p) // It may not countersign yet, so it offers the other end's cost.
		return nil
	}
	if ls.bind(p, from, key.Public()) && p.mayBeUp {
		ls.ports.sayDown(p)
	}
	ls.accept(p, from, p.price.cost)
	ls.ports.awaitSaved(p)
	ls.offerNewPrice(p)
	return nil
}

// shuns reports whether an end that has signed a frame is revoked, and if so gives the link up. The view would take no "up" of it.
func (ls *links) shuns(p *port, e fact.End) bool {
	revoked := ls.peers.keys[e.Switch].revoked
	if revoked && ls.stream.booted && p.phase == offering {
		ls.ports.sayDown(p)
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

func (ls *links) accept(p *port, from fact.End, cost uint32) {
	ls.ports.enter(p, checking)
	ls.ports.raise(p)
	p.sayUp(from)
	p.seq = 0
	s := &pb.LinkStatement{Low: wireEnd(ls.stream.end(p)), High: wireEnd(from), Cost: cost}
	if s.Low.Switch > s.High.Switch {
		s.Low, s.High = s.High, s.Low
	}
	raw, _ := s.MarshalVT() // It never fails.
	up := &pb.LinkUp{Statement: raw, Countersignature: evidence.Countersign(ls.lineage.Cluster(), ls.config.Key, raw)}
	p.frame = encodeFrame(&pb.LinkFrame{Kind: &pb.LinkFrame_Accept{Accept: up}})
	ls.repeatFrame(p)
}

func (ls *links) acceptSeen(p *port, up *pb.LinkUp, data []byte) error {
	s, err := evidence.ParseStatement(up.Statement)
	if err != nil {
		return err
	}
	own, peer := fact.EndOf(s.Low), fact.EndOf(s.High)
	if own.Switch != ls.stream.id {
		own, peer = peer, own
	}
	answers := p.phase == offering && own == ls.stream.end(p)
	// The other end has answered a late copy of an offer, and left a statement that nobody will report.
	stray := p.up && own.Switch == ls.stream.id && own.Name == p.name && peer != p.peer && !p.outdates(peer)
	if !answers && !stray {
		return nil
	}
	key, ok := ls.peers.keyOf(p, peer, data)
	switch {
	case !ok:
	case !key.Verify(keys.LinkStatement, ls.lineage.Cluster(), ident.Sum(up.Statement), up.Countersignature):
		return errFrameSignature
	case ls.shuns(p, peer):
	case stray:
		ls.offerOnRequest(p)
	case p.price.cost != 0 && s.Cost != p.price.cost:
		return fmt.Errorf("the statement has cost %d, not the %d that was offered", s.Cost, p.price.cost)
	case ls.bind(p, peer, key.Public()) && p.mayBeUp:
		ls.retract(p)
	default:
		p.sayUp(peer)
		ls.sayStumble(p)
		p.frame = nil
		// A new message leaves out whatever else the neighbour put in the frame.
		signed := &pb.LinkUp{Statement: up.Statement, Countersignature: up.Countersignature}
		ls.ports.enqueue(p, farEndOf(peer), &pb.Observation{Kind: &pb.Observation_LinkUp{LinkUp: signed}})
		ls.offerNewPrice(p)
	}
	return nil
}

// offerNewPrice follows a handshake with another, if the driver has given a later cost meanwhile.
func (ls *links) offerNewPrice(p *port) {
	if p.repriced() {
		ls.offer(p)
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
