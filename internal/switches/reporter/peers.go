package reporter

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// maxPeers bounds the neighbours' keys that are kept. Frames may name any switch.
const maxPeers = 8192

// peerSet is what handshakes need from the plan. A countersignature must be checked before it is
// reported, since a bad one would make the whole report invalid.
type peerSet struct {
	keys map[ident.Switch]peerKey
	// wanted lists the switches to ask about next, and askAt is when that may be.
	wanted []uint32
	askAt  time.Time
	// asked is the controller that was last asked about all the neighbours.
	asked ident.Member
}

type peerKey struct {
	generation uint32
	// revoked stands until the switch has a new key.
	revoked  bool
	verifier *keys.Verifier[keys.Switch]
}

// keyOf returns the key that an end claims to use. If that is not known yet it asks, and holds the
// frame until the answer comes. A key that is known to be retired is never returned.
func (m *Machine) keyOf(p *port, e fact.End, frame []byte) (*keys.Verifier[keys.Switch], bool) {
	known := m.peers.keys[e.Switch]
	if known.generation < e.Generation {
		if p.held = frame; m.atMostEvery(offerAgain/2, &p.askedAt) {
			m.peers.wanted = append(m.peers.wanted, uint32(e.Switch))
		}
	}
	return known.verifier, known.generation == e.Generation
}

// askAboutPeers returns when to call it again. It gathers its questions, since the frames of a boot come one by one, and an
// answer for each would overflow a large switch's socket.
func (m *Machine) askAboutPeers() (wake time.Time) {
	if len(m.peers.wanted) == 0 {
		return wake
	}
	if m.now.Before(m.peers.askAt) {
		return m.peers.askAt
	}
	slices.Sort(m.peers.wanted)
	for ids := range slices.Chunk(slices.Compact(m.peers.wanted), receipt.MaxEnrolments) {
		m.askAll(&pb.RecordQuery{Scope: &pb.RecordScope{Enrolments: ids}})
	}
	m.peers.wanted, m.peers.askAt = nil, m.now.Add(gatherFor)
	return wake
}

// askAboutNeighbours only saves a boot's handshakes a wait, so one controller is enough. It is 0 for the one that neighbours poll.
func (m *Machine) askAboutNeighbours(id ident.Member) {
	if q := (&pb.RecordQuery{Neighbours: true}); id == 0 {
		m.relaying.ask(q)
	} else if id != m.peers.asked {
		m.outbox.query(id, q)
		m.peers.askAt = m.now.Add(gatherFor + min(m.courier.streamTrips(), lateAfter/2))
	}
	m.peers.asked = id
}

// peersSeen takes the keys in a record, and reports whether any is new.
func (m *Machine) peersSeen(facts *receipt.Facts) (news bool) {
	for _, k := range facts.Keys {
		if known := m.peers.keys[k.Switch]; k.Generation > known.generation || k.Generation == known.generation && k.Revoked && !known.revoked {
			if len(m.peers.keys) == maxPeers {
				clear(m.peers.keys)
			}
			m.peers.keys[k.Switch], news = peerKey{k.Generation, k.Revoked, m.config.Certificates.Verifier(k)}, true
			m.peers.wanted = slices.DeleteFunc(m.peers.wanted, func(sw uint32) bool { return sw == uint32(k.Switch) })
		}
	}
	return news
}

// resumeHandshakes takes up the frames that waited for a home's answer.
func (m *Machine) resumeHandshakes() {
	for _, p := range m.ports.all {
		if frame := p.held; frame != nil {
			p.held = nil
			m.handleFrame(p, frame)
		}
	}
}
