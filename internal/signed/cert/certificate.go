package cert

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Endorsements reduces votes that differ only in their signers to the form that certificates hold.
func Endorsements(votes []*pb.Vote) []*pb.Endorsement {
	out := make([]*pb.Endorsement, len(votes))
	for i, v := range votes {
		out[i] = &pb.Endorsement{Member: v.Member, Stamp: v.Stamp, Signature: v.Signature}
	}
	slices.SortFunc(out, func(a, b *pb.Endorsement) int { return cmp.Compare(a.Member, b.Member) })
	return out
}

// Certify returns the certificate that votes for an encoded header make. They differ only in their signers.
func Certify(header []byte, votes []*pb.Vote) *pb.Certificate {
	return &pb.Certificate{Kind: votes[0].Kind, Header: header, Votes: Endorsements(votes), Roster: votes[0].Roster}
}

// Votes restores the votes of a certificate whose header is h.
func Votes(c *pb.Certificate, h *Header) []*pb.Vote {
	hash := ident.Sum(c.Header)
	return restore(c.Votes, c.Kind, h.Mark(), hash[:], c.Roster)
}

func restore(list []*pb.Endorsement, kind pb.VoteKind, at Mark, block, roster []byte) []*pb.Vote {
	votes := make([]*pb.Vote, len(list))
	for i, e := range list {
		votes[i] = &pb.Vote{
			Kind: kind, Epoch: at.Epoch, Term: at.Term, Height: at.Height, Block: block, Roster: roster,
			Member: e.GetMember(), Stamp: e.GetStamp(), Signature: e.GetSignature(),
		}
	}
	return votes
}

// VerifyLock checks a certificate of either kind, and returns its block's header.
func (r *Roster) VerifyLock(c *pb.Certificate) (Header, error) {
	if k := c.GetKind(); k != Prepare && k != Commit {
		return Header{}, errors.New("not a certificate for a block")
	}
	h, err := ParseHeader(c.Header)
	if err != nil {
		return Header{}, err
	}
	if err := r.checkSize(h.Epoch, len(c.Votes), c.SizeVT()-HeaderSize); err != nil {
		return Header{}, err
	}
	if err := r.VerifyQuorum(Votes(c, &h)); err != nil {
		return Header{}, err
	}
	return h, nil
}

// VerifyCommit checks that a certificate makes its block final, and returns the block's header.
func (r *Roster) VerifyCommit(c *pb.Certificate) (Header, error) {
	if c.GetKind() != Commit {
		return Header{}, errors.New("not a commit certificate")
	}
	return r.VerifyLock(c)
}

// VerifyTermEnd checks that a quorum complained about a term.
func (r *Roster) VerifyTermEnd(t *pb.TermEnd) error {
	if err := r.checkSize(t.GetEpoch(), len(t.GetVotes()), t.SizeVT()); err != nil {
		return err
	}
	return r.VerifyQuorum(restore(t.Votes, Complaint, Mark{Epoch: t.Epoch, Term: t.Term}, nil, t.Roster))
}

// checkSize refuses a certificate of the wrong size before any work is spent on it.
func (r *Roster) checkSize(epoch uint64, votes, size int) error {
	if epoch != r.Epoch {
		return fmt.Errorf("the certificate is of epoch %d, not %d", epoch, r.Epoch)
	}
	if votes != r.Quorum() {
		return fmt.Errorf("the certificate has %d votes, not %d", votes, r.Quorum())
	}
	if size > (votes+1)*maxEndorsementSize {
		return errors.New("the certificate is padded")
	}
	return nil
}

// VerifyQuorum checks that votes are exactly a quorum, in rising order of member, and all valid.
// The caller checks that they say what it needs.
func (r *Roster) VerifyQuorum(votes []*pb.Vote) error {
	if len(votes) != r.Quorum() {
		return fmt.Errorf("%d votes, not %d", len(votes), r.Quorum())
	}
	for i, v := range votes {
		if r.Member(ident.Member(v.GetMember())) == nil {
			return fmt.Errorf("signer %d is not a member of epoch %d", v.GetMember(), r.Epoch)
		}
		if i > 0 && v.Member <= votes[i-1].Member {
			return fmt.Errorf("signer %d is repeated or out of order", v.Member)
		}
	}
	if i := slices.Index(r.VerifyVotes(votes), false); i >= 0 {
		return fmt.Errorf("the vote of %s: %w", r.Member(ident.Member(votes[i].Member)).Name, ErrSignature)
	}
	return nil
}
