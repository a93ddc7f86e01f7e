package replica

import (
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A new member knows its order from a trust file, and a survivor that was moved by hand may have no consent but its own. Neither
// votes until it has the order's whole decision, so the members show each other what they have of it until the epoch has a block.

// withWords returns the lineage with the words that peers have shown. Those are not stored: peers show them again.
func (o *recoveryOrder) withWords() *cert.Lineage {
	if o.words == nil || o.words.Roster() != o.roster() {
		return o.lineage
	}
	return o.words
}

// undecided reports whether the epoch is an order that may yet be withdrawn, for all that this controller knows.
func (o *recoveryOrder) undecided() bool { return !o.withWords().Decided() && o.unbegun() }

func (o *recoveryOrder) showDecision() {
	if d := o.withWords().Decision(); d != nil && o.unbegun() {
		o.send(o.core.Others(), &pb.PeerMessage{Kind: &pb.PeerMessage_EpochNews{EpochNews: &pb.EpochNews{Decision: d}}})
	}
}

func (o *recoveryOrder) onDecision(d *pb.OrderDecision) {
	if d != nil && o.undecided() {
		o.words = o.withWords().Decide(d)
	}
}
