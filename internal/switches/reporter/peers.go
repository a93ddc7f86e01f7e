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
	*shared
	uplink *uplink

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

func (ps *peerSet) forget() {
	*ps = peerSet{shared: ps.shared, uplink: ps.uplink, keys: map[ident.Switch]peerKey{}}
}

// keyOf returns the key that an end claims to use. If that is not known yet it asks, and holds the
// frame until the answer comes. A key that is known to be retired is never returned.
func (ps *peerSet) keyOf(p *port, e fact.End, frame []byte) (*keys.Verifier[keys.Switch], bool) {
	known := ps.keys[e.Switch]
	if known.generation < e.Generation {
		if p.held = frame; ps.atMostEvery(offerAgain/2, &p.askedAt) {
			ps.wanted = append(ps.wanted, uint32(e.Switch))
		}
	}
	return known.verifier, known.generation == e.Generation
}

// askAboutWanted returns when to call it again. It gathers its questions, since the frames of a boot come one by one, and an
// answer for each would overflow a large switch's socket.
func (ps *peerSet) askAboutWanted() (wake time.Time) {
	if len(ps.wanted) == 0 {
		return wake
	}
	if ps.now.Before(ps.askAt) {
		return ps.askAt
	}
	slices.Sort(ps.wanted)
	for ids := range slices.Chunk(slices.Compact(ps.wanted), receipt.MaxEnrolments) {
		ps.uplink.askAll(&pb.RecordQuery{Scope: &pb.RecordScope{Enrolments: ids}})
	}
	ps.wanted, ps.askAt = nil, ps.now.Add(gatherFor)
	return wake
}

// askAboutNeighbours only saves a boot's handshakes a wait, so one controller is enough. It is 0 for the one that neighbours poll.
func (ps *peerSet) askAboutNeighbours(id ident.Member) {
	if q := (&pb.RecordQuery{Neighbours: true}); id == 0 {
		ps.uplink.relaying.ask(q)
	} else if id != ps.asked {
		ps.uplink.outbox.query(id, q)
		ps.askAt = ps.now.Add(gatherFor + min(ps.uplink.courier.streamTrips(), lateAfter/2))
	}
	ps.asked = id
}

// seen takes the keys in a record, and reports whether any is new.
func (ps *peerSet) seen(facts *receipt.Facts) (news bool) {
	for _, k := range facts.Keys {
		if known := ps.keys[k.Switch]; k.Generation > known.generation || k.Generation == known.generation && k.Revoked && !known.revoked {
			if len(ps.keys) == maxPeers {
				clear(ps.keys)
			}
			ps.keys[k.Switch], news = peerKey{k.Generation, k.Revoked, ps.config.Certificates.Verifier(k)}, true
			ps.wanted = slices.DeleteFunc(ps.wanted, func(sw uint32) bool { return sw == uint32(k.Switch) })
		}
	}
	return news
}
