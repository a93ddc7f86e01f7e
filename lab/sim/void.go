package sim

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// voiding is a lying leader that uses up the deadline, and ends its term on a locked block with its own rejoin. Its successor
// has not seen that block, and opens with the liar's handover, which the rejoin has voided.
//
// A real liar would have to win a close race. Here the network helps it: the complaints are slowed by a round trip, and the successor
// hears nothing more of the old term.
type voiding struct {
	liar, successor *Node
	// term is the liar's, or 0 until it leads.
	term uint64
	// held delivers the cuts that it has kept back. Released is set after that, and opened once the successor has signed a cut.
	held             []func()
	released, opened bool
}

// filter is part of a Network.Filter.
func (v *voiding) filter(from, to *Node, m *pb.PeerMessage) *pb.PeerMessage {
	w, lane := from.world, m.GetLane()
	if v.term == 0 && w.Leader() == v.liar && w.Oracle.Top.Header.Term == v.liar.Status.Term {
		v.begin()
	}
	switch kind := KindOf(m); {
	case v.term == 0 || v.opened:
	case from == v.successor && kind == Cuts && lane.Term > v.term:
		v.opened = true
	case from == v.liar && kind == Cuts && lane.Term == v.term:
		if to != v.successor {
			v.held = append(v.held, func() { w.Network.deliver(from, to, m, 0) })
		}
		return nil
	case !v.released && !from.Faulty && kind == Complaints:
		v.released = true
		w.Network.Impose(Rule{Kinds: Complaints, For: 25 * time.Millisecond, Hold: true})
		for _, deliver := range v.held {
			deliver()
		}
	case v.released && to == v.successor && (kind == Blocks || lane != nil && lane.Term == v.term), (from.Faulty || to.Faulty) && kind&(Commits|Certificates) != 0:
		return nil
	}
	return m
}

func (v *voiding) begin() {
	w, signer := v.liar.world, v.liar.Signer
	v.term = v.liar.Status.Term
	v.successor = w.Node(w.Oracle.Roster().Leader(v.term + 1))
	incarnation := v.liar.Head.View.Standing(signer.ID).Incarnation
	e, err := evidence.Parse(evidence.SignRejoin(signer.Cluster, signer.Key, &pb.Rejoin{Member: uint32(signer.ID), Replaces: incarnation, Incarnation: incarnation + 1}))
	if w.must(err) {
		w.After(0, func() { v.liar.Deliver(replica.Submitted{Entry: e}) })
	}
}
