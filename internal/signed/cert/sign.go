package cert

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The kinds of vote.
const (
	Prepare   = pb.VoteKind_VOTE_KIND_PREPARE
	Commit    = pb.VoteKind_VOTE_KIND_COMMIT
	Complaint = pb.VoteKind_VOTE_KIND_COMPLAINT
	Handover  = pb.VoteKind_VOTE_KIND_HANDOVER
)

// These limits are a little over the largest honest encodings.
const (
	maxVoteSize        = 226
	maxEndorsementSize = 112
)

// ErrSignature reports a signature that its claimed signer did not make.
var ErrSignature = errors.New("bad signature")

var purposes = map[pb.VoteKind]keys.Purpose[keys.Controller]{
	Prepare: keys.Prepare, Commit: keys.Commit, Complaint: keys.Complaint, Handover: keys.Handover,
}

// Signer signs as one controller.
type Signer struct {
	Cluster ident.Cluster
	ID      ident.Member
	Key     keys.Private[keys.Controller]
}

// SignVote fills in v's member and signature, and returns v.
func (s Signer) SignVote(v *pb.Vote) *pb.Vote {
	v.Member = uint32(s.ID)
	v.Signature = s.Key.Sign(purposes[v.Kind], s.Cluster, voteDigest(v))
	return v
}

// SignHeader returns the proposer's signature of an encoded header.
func (s Signer) SignHeader(header []byte) []byte {
	return s.Key.Sign(keys.Proposal, s.Cluster, digest(header, presentForm))
}

// SignBatch fills in b's member and signature, and returns b. The ids are those of its entries.
func (s Signer) SignBatch(b *pb.Batch, ids []ident.Hash) *pb.Batch {
	b.Member = uint32(s.ID)
	b.Signature = s.Key.Sign(keys.Forward, s.Cluster, batchDigest(b, ids, presentForm))
	return b
}

// CheckVote checks a vote's form, but not its signature.
func CheckVote(v *pb.Vote) error {
	if v.SizeVT() > maxVoteSize {
		return errors.New("the vote is padded")
	}
	if n := len(v.GetRoster()); n != 0 && n != len(ident.Hash{}) {
		return errors.New("the vote names its roster by no hash")
	}
	switch v.GetKind() {
	case Complaint:
		if v.Height != 0 || len(v.Block) != 0 || v.LockTerm != 0 || v.Stamp != nil {
			return errors.New("a complaint names only a term")
		}
		return nil
	case Prepare, Commit:
		if v.LockTerm != 0 {
			return errors.New("only a handover names a lock")
		}
	case Handover:
		if v.LockTerm >= v.Term {
			return errors.New("a handover's lock must be from an earlier term")
		}
	default:
		return fmt.Errorf("unknown kind of vote %d", v.GetKind())
	}
	_, err := ident.HashOf(v.Block)
	return err
}

// VerifyVote checks a vote's form, and that key signed it.
func VerifyVote(cluster ident.Cluster, key *keys.Verifier[keys.Controller], v *pb.Vote) error {
	if err := CheckVote(v); err != nil {
		return err
	}
	return verdict(key.Verify(purposes[v.Kind], cluster, voteDigest(v), v.Signature))
}

// Names reports whether a vote or a certificate names the roster.
func (r *Roster) Names(m interface{ GetRoster() []byte }) bool {
	return bytes.Equal(m.GetRoster(), r.Hash[:])
}

// owns reports whether a vote was cast under the roster. An earlier release's votes name only their epoch, and still
// prove what is stored. They count under no roster that this release has made.
func (r *Roster) owns(v *pb.Vote) bool {
	return v.GetEpoch() == r.Epoch && (r.Names(v) || r.Format == 0 && len(v.GetRoster()) == 0)
}

// VerifyVote checks that a member cast a vote under the roster.
func (r *Roster) VerifyVote(v *pb.Vote) error {
	if !r.owns(v) {
		return errors.New("the vote is of another roster")
	}
	return VerifyVote(r.Cluster, r.Key(ident.Member(v.Member)), v)
}

// VerifyVotes is VerifyVote for many members' votes at once.
func (r *Roster) VerifyVotes(votes []*pb.Vote) []bool {
	var batch keys.Batch[keys.Controller]
	for _, v := range votes {
		if CheckVote(v) != nil || !r.owns(v) {
			batch.Add(nil, "", r.Cluster, ident.Hash{}, nil)
			continue
		}
		batch.Add(r.Key(ident.Member(v.Member)), purposes[v.Kind], r.Cluster, voteDigest(v), v.Signature)
	}
	return batch.Verify()
}

// VerifyHeader checks that key signed an encoded header as its proposer.
func VerifyHeader(cluster ident.Cluster, key *keys.Verifier[keys.Controller], header, sig []byte) error {
	return verdict(key.Verify(keys.Proposal, cluster, digest(header, presentForm), sig))
}

// VerifyBatch checks that key signed a batch whose entries have those ids. It does not read b.Entries.
func VerifyBatch(cluster ident.Cluster, key *keys.Verifier[keys.Controller], b *pb.Batch, ids []ident.Hash) error {
	if _, err := ident.HashOf(b.GetRoot()); err != nil {
		return err
	}
	return verdict(key.Verify(keys.Forward, cluster, batchDigest(b, ids, presentForm), b.Signature))
}

func verdict(valid bool) error {
	if !valid {
		return ErrSignature
	}
	return nil
}

func voteDigest(v *pb.Vote) ident.Hash {
	var tail [2 * len(ident.Hash{})]byte
	s := v.Stamp
	return digest(append(append(tail[:0], v.Block...), v.Roster...), uint64(v.Member), v.Epoch, v.Term, v.Height, v.LockTerm, s.GetIncarnation(), s.GetCounter(), s.GetPardon())
}

// presentForm sets the digests of cuts and batches apart from those of the first rules.
const presentForm = 2

func batchDigest(b *pb.Batch, ids []ident.Hash, form uint64) ident.Hash {
	list, s := ListHash(ids), b.Stamp
	return digest(append(list[:], b.Root...), uint64(b.Member), b.Version, s.GetIncarnation(), s.GetCounter(), s.GetPardon(), form)
}

// digest hashes some numbers, as 8 big-endian bytes each, and then a tail.
func digest(tail []byte, numbers ...uint64) ident.Hash {
	b := make([]byte, 0, 128)
	for _, n := range numbers {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return ident.Sum(append(b, tail...))
}
