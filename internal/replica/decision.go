package replica

import (
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A new member knows its order from a trust file, and a survivor that was moved by hand may have no consent but its own. Neither
// votes until it has the order's whole decision, so the members show each other what they have of it until the epoch has a block.

// withWords returns the lineage with the words that peers have shown. Those are not stored: peers show them again.
func (r *Replica) withWords() *cert.Lineage {
	if r.words == nil || r.words.Roster() != r.roster() {
		return r.lineage
	}
	return r.words
}

// undecided reports whether the epoch is an order that may yet be withdrawn, for all that this controller knows.
func (r *Replica) undecided() bool { return !r.withWords().Decided() && r.unbegun() }

func (r *Replica) showDecision() {
	if d := r.withWords().Decision(); d != nil && r.unbegun() {
		r.send(r.core.Others(), &pb.PeerMessage{Kind: &pb.PeerMessage_EpochNews{EpochNews: &pb.EpochNews{Decision: d}}})
	}
}

func (r *Replica) onDecision(d *pb.OrderDecision) {
	if d != nil && r.undecided() {
		r.words = r.withWords().Decide(d)
	}
}
