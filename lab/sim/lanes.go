package sim

import (
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// sentBatch is a batch that an honest process put in its lane.
type sentBatch struct {
	owner *Node
	// twin is the same batch as an earlier process sent it, or nil.
	twin    *sentBatch
	process *process
	epoch   uint64
	// before is the one that the process sent before it in that epoch, or nil.
	before *sentBatch
	named  bool
}

// hearLane checks the cuts that an honest leader signs, and notes the order of an honest owner's batches.
func (o *Oracle) hearLane(n *Node, m *pb.LaneMessage, toAll bool) {
	l := o.ledger(n)
	if ids, _ := lanes.ParseIDs(m.GetBatch().GetId()); len(ids) == 1 && ids[0].Owner == n.Signer.ID && (toAll || m.GetBatch().GetSeal() != nil) && o.isNew(n, ids[0].Digest) {
		b := &sentBatch{owner: n, epoch: m.Epoch, twin: o.batches[ids[0].Digest], process: n.process}
		if l.batch != nil && l.batch.epoch == m.Epoch {
			b.before = l.batch
		}
		o.batches[ids[0].Digest], l.batch = b, b
	}
	var cut pb.Cut
	raw := m.GetCut().GetCut()
	if raw == nil || o.lineage.At(m.Epoch).Leader(m.Term) != n.Signer.ID || cut.UnmarshalVTUnsafe(raw) != nil {
		return
	}
	u, hash := utterance{speaker{n.Signer.ID, cut.Stamp.GetIncarnation()}, 0, cutMark(&cut)}, ident.Sum(raw)
	if o.ballots.said[u] == hash || n.Faulty || o.relapsed(n, u.incarnation) {
		return
	}
	o.once(n, u, hash)
	l.proposed = cert.Mark{Epoch: cut.Epoch, Term: cut.Term}
}

// isNew reports whether a node's process has not sent a batch before.
func (o *Oracle) isNew(n *Node, digest ident.Hash) bool {
	known := o.batches[digest]
	return known == nil || known.process != n.process
}

// checkNamed checks that the batches of an honest process become final in the order in which it sent
// them, with none left out, whatever terms come between, unless it has given up a change of the plan.
func (o *Oracle) checkNamed(b *pb.Block, h *cert.Header) {
	var cut pb.Cut
	if cut.UnmarshalVTUnsafe(b.Opening) != nil || cutMark(&cut) != h.Mark() {
		o.world.Fail("block %d is final, and does not hold its cut", h.Height)
	}
	for _, named := range cut.Batches {
		sent := o.batches[ident.Hash(named.Digest)]
		inTurn := sent == nil || sent.owner.Faulty
		for b := sent; b != nil; b = b.twin {
			b.named, inTurn = true, inTurn || b.before == nil || b.before.named
		}
		if !inTurn {
			o.world.Fail("block %d names a batch of %v before an earlier one", h.Height, sent.owner)
		}
	}
}

// missBlocks notes that some blocks became final unseen, so that any batch may have been named.
func (o *Oracle) missBlocks() {
	for _, b := range o.batches {
		for ; b != nil; b = b.twin {
			b.named = true
		}
	}
}
