package liar

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/accuse"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const accuseEvery = 50 * time.Millisecond

// accuser complains about every honest leader, and builds false proofs from honest members' true
// votes and cuts.
type accuser struct {
	next time.Time
	// votes are one honest member's two newest, and block the signed header of an honest cut.
	votes [2]*pb.Vote
	block *pb.Block
}

func (a *accuser) hear(s *scene, e replica.Event) replica.Event {
	if r, ok := e.(replica.Received); ok && !s.lies(r.From) {
		if v := r.Message.GetVote(); len(v.GetBlock()) > 0 && (a.votes[1] == nil || a.votes[1].Member == v.Member) {
			a.votes = [2]*pb.Vote{a.votes[1], v}
		}
		if signed := s.inTerm(r.Message).GetCut(); signed != nil && r.From == s.out.Status.Leader && a.block == nil {
			if cut := s.cutIn(r.Message); cut != nil {
				a.block = s.signedHeader(cut, signed.Signature)
			}
		}
	}
	return e
}

func (a *accuser) speak(s *scene) {
	if !s.every(accuseEvery, &a.next) {
		return
	}
	for _, term := range []uint64{s.out.Status.Term, s.out.Status.Term + 1} {
		if !s.lies(s.roster.Leader(term)) {
			s.send(voteMessage(s.Signer.SignVote(&pb.Vote{Kind: cert.Complaint, Epoch: s.roster.Epoch, Roster: s.roster.Hash[:], Term: term})))
			s.acted(workload.Accuse, "complaint")
		}
	}
	if proof := a.falseProof(s); proof != nil && s.extend(s.honest(), s.signBatch(s.view, proof)) {
		s.acted(workload.Accuse, "proof")
		a.votes, a.block = [2]*pb.Vote{}, nil
	}
}

func (a *accuser) falseProof(s *scene) []byte {
	switch way := s.rand.IntN(3); {
	case way == 0 && a.votes[0] != nil: // Two true votes that do not conflict.
		return accuse.DoubleVote(a.votes[0], a.votes[1]).Raw
	case way == 1 && a.votes[1] != nil: // A true vote, and a copy for another block.
		altered, other := proto.CloneOf(a.votes[1]), ident.Sum(a.votes[1].Block)
		altered.Block = other[:]
		return accuse.DoubleVote(a.votes[1], altered).Raw
	case a.block != nil: // A true cut, and a rival that the liar has signed itself.
		if h, err := cert.ParseHeader(a.block.Header); err == nil {
			h.Time++
			return accuse.DoubleProposal(a.block, &pb.Block{Header: h.Bytes(), Signature: s.Signer.SignHeader(h.Bytes())}).Raw
		}
	}
	return nil
}
