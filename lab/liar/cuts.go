package liar

import (
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// cutIn returns the cut of the present term that a message proposes or acks, or nil.
func (s *scene) cutIn(m *pb.PeerMessage) *lanes.Cut {
	signed := s.inTerm(m).GetCut()
	if signed == nil {
		return nil
	}
	cut, err := lanes.ParseCut(s.roster, signed.Cut)
	if err != nil {
		return nil
	}
	return cut
}

// isProposal reports whether a message holds a cut of the liar's own term.
func (s *scene) isProposal(m *pb.PeerMessage) bool { return s.leading() && s.inTerm(m).GetCut() != nil }

func (s *scene) signCut(c *pb.Cut) *pb.PeerMessage {
	return lanes.CutMessage(c.Epoch, c.Term, lanes.SignCut(s.Signer, c))
}

// signedHeader returns what the leader signed for a cut, as a proof shows it.
func (s *scene) signedHeader(cut *lanes.Cut, signature []byte) *pb.Block {
	c := cut.Wire
	h := cert.Header{
		Epoch: c.Epoch, Term: c.Term, Height: c.Height, Time: c.Time, Opening: cut.Hash,
		Proposer: s.roster.Leader(c.Term), Incarnation: c.Stamp.GetIncarnation(), Pardon: c.Stamp.GetPardon(),
	}
	return &pb.Block{Header: h.Bytes(), Signature: signature}
}

// ghostwriter is part of a lie that signs a chain of cuts in place of the replica's. The first cut that
// it sees in a term goes out as it is, and the chain starts there. The replica's later ones never leave.
type ghostwriter struct {
	term cert.Mark
	// last is the chain's newest cut, or nil.
	last *lanes.Cut
	// first and taken are the heights of the replica's cut that went out, and of its newest.
	first, taken uint64
}

func (g *ghostwriter) writing(s *scene) bool {
	return g.last != nil && g.term == cert.Mark{Epoch: s.roster.Epoch, Term: s.term()}
}

// hear hides the chain from the replica, which would prove that its key had signed rivals.
func (g *ghostwriter) hear(s *scene, e replica.Event) replica.Event {
	if g.writing(s) && s.inTerm(messageOf(e)).GetCut() != nil {
		return nil
	}
	return e
}

// take withholds the replica's cuts, and returns the new ones.
func (g *ghostwriter) take(s *scene) (cuts []*lanes.Cut) {
	s.withhold(func(m *pb.PeerMessage) bool {
		if !s.isProposal(m) {
			return false
		}
		cut := s.cutIn(m)
		if cut == nil {
			return false
		}
		if !g.writing(s) {
			// A cut that is only being repeated may have children that have gone out.
			if cut.Wire.Height >= s.lane.at.Height {
				*g = ghostwriter{cert.Mark{Epoch: s.roster.Epoch, Term: s.term()}, cut, cut.Wire.Height, cut.Wire.Height}
			}
			return false
		}
		if cut.Wire.Height > g.taken {
			cuts, g.taken = append(cuts, cut), cut.Wire.Height
		}
		return cut.Wire.Height > g.first
	})
	return cuts
}

// write signs the chain's next cut. The batches must fit in one.
func (g *ghostwriter) write(s *scene, time int64, batches []*pb.CutBatch) *pb.PeerMessage {
	last := g.last.Wire
	m := s.signCut(&pb.Cut{
		Epoch: last.Epoch, Term: last.Term, Height: last.Height + 1, Parent: g.last.Hash[:], Time: max(time, last.Time),
		Stamp: last.Stamp, From: lanes.WirePositions(g.last.To), Batches: batches,
	})
	g.last = s.cutIn(m)
	return m
}

// ahead returns how many of the chain's cuts are not final.
func (g *ghostwriter) ahead(s *scene) uint64 {
	return g.last.Wire.Height - min(s.view.Version(), g.last.Wire.Height)
}
