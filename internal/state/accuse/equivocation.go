package accuse

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// DoubleVote returns the proof made of two votes with checked signatures. Whoever
// sees the two, in whichever order, makes the same entry.
func DoubleVote(a, b *pb.Vote) *evidence.Entry {
	if bytes.Compare(a.Block, b.Block) > 0 {
		a, b = b, a
	}
	return small(&pb.LieProof{Kind: &pb.LieProof_DoubleVote{DoubleVote: &pb.DoubleVoteProof{First: bareVote(a), Second: bareVote(b)}}})
}

// DoubleProposal is DoubleVote for two proposals.
func DoubleProposal(a, b *pb.Block) *evidence.Entry {
	if bytes.Compare(a.Header, b.Header) > 0 {
		a, b = b, a
	}
	pair := &pb.DoubleProposalProof{First: bareBlock(a), Second: bareBlock(b)}
	return small(&pb.LieProof{Kind: &pb.LieProof_DoubleProposal{DoubleProposal: pair}})
}

// The bare copies hold only what was signed. A liar could otherwise pad its
// messages with unknown fields until no proof of them fits in an entry.

func bareVote(v *pb.Vote) *pb.Vote {
	return &pb.Vote{
		Kind: v.Kind, Member: v.Member, Epoch: v.Epoch, Term: v.Term, Height: v.Height, Block: v.Block,
		Roster: v.Roster, LockTerm: v.LockTerm, Stamp: bareStamp(v.Stamp), Signature: v.Signature,
	}
}

func bareStamp(s *pb.Stamp) *pb.Stamp {
	return &pb.Stamp{Incarnation: s.GetIncarnation(), Counter: s.GetCounter(), Pardon: s.GetPardon()}
}

func bareBlock(b *pb.Block) *pb.Block { return &pb.Block{Header: b.Header, Signature: b.Signature} }

func small(p *pb.LieProof) *evidence.Entry {
	e, err := entryOf(p)
	if err != nil {
		panic("accuse: two checked messages do not fit in an entry: " + err.Error())
	}
	return e
}

type doubleVote struct{ a, b *pb.Vote }

func parseDoubleVote(p *pb.DoubleVoteProof) (proof, error) {
	a, b := p.GetFirst(), p.GetSecond()
	if err := cmp.Or(cert.CheckVote(a), cert.CheckVote(b)); err != nil {
		return nil, err
	}
	switch {
	case a.Kind != b.Kind || a.Kind != cert.Prepare && a.Kind != cert.Commit:
		return nil, errors.New("the votes are not both to prepare or both to commit")
	case a.Member != b.Member || a.Stamp.GetIncarnation() != b.Stamp.GetIncarnation():
		return nil, errors.New("the votes are not from one incarnation of one controller")
	case a.Epoch != b.Epoch || !bytes.Equal(a.Roster, b.Roster) || a.Term != b.Term || a.Height != b.Height:
		return nil, errors.New("the votes are not of one roster, term and height")
	case bytes.Equal(a.Block, b.Block):
		return nil, errors.New("the votes are for the same block")
	}
	return doubleVote{a, b}, nil
}

func (p doubleVote) accused() ident.Member { return ident.Member(p.a.Member) }

func (p doubleVote) verify(f forms, cluster ident.Cluster, key *keys.Verifier[keys.Controller]) (Lie, string, error) {
	verb := "prepare"
	if p.a.Kind == cert.Commit {
		verb = "commit"
	}
	return VotedTwice,
		fmt.Sprintf("voted to %s both block %.4x and block %.4x at height %d of term %d", verb, p.a.Block, p.b.Block, p.a.Height, p.a.Term),
		cmp.Or(f.vote(cluster, key, p.a), f.vote(cluster, key, p.b))
}

type doubleProposal struct {
	a, b   *pb.Block
	header cert.Header // a's
}

func parseDoubleProposal(p *pb.DoubleProposalProof) (proof, error) {
	a, errA := cert.ParseHeader(p.GetFirst().GetHeader())
	b, errB := cert.ParseHeader(p.GetSecond().GetHeader())
	switch {
	case errA != nil || errB != nil:
		return nil, cmp.Or(errA, errB)
	case a.Proposer != b.Proposer:
		return nil, errors.New("the proposals are not from one controller")
	case a.Mark() != b.Mark():
		return nil, errors.New("the proposals are not of one term and height")
	case a == b:
		return nil, errors.New("the proposals are the same block")
	}
	return doubleProposal{p.First, p.Second, a}, nil
}

func (p doubleProposal) accused() ident.Member { return p.header.Proposer }

func (p doubleProposal) verify(f forms, cluster ident.Cluster, key *keys.Verifier[keys.Controller]) (Lie, string, error) {
	return ProposedTwice,
		fmt.Sprintf("proposed both block %.8s and block %.8s at height %d of term %d",
			ident.Sum(p.a.Header), ident.Sum(p.b.Header), p.header.Height, p.header.Term),
		cmp.Or(f.header(cluster, key, p.a.Header, p.a.Signature), f.header(cluster, key, p.b.Header, p.b.Signature))
}
