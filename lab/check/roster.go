package check

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	prepareVote  = pb.VoteKind_VOTE_KIND_PREPARE
	commitVote   = pb.VoteKind_VOTE_KIND_COMMIT
	handoverVote = pb.VoteKind_VOTE_KIND_HANDOVER
)

var votePurposes = map[pb.VoteKind]string{prepareVote: "prepare", commitVote: "commit", handoverVote: "handover"}

// roster is the controllers and operators of an epoch.
type roster struct {
	*pb.Roster
	raw  []byte
	hash hash
	keys map[uint32]key
	// recovery is the operators' order that began the epoch, if one did.
	recovery *pb.Recovery
	// published holds, by their ids, the votes seen in certificates and openings, which were thus really sent.
	published sync.Map
}

// voteID is all that a vote says, and its signature.
type voteID struct {
	kind      pb.VoteKind
	digest    hash
	signature [signatureSize]byte
}

func idOf(v *pb.Vote) voteID {
	s := v.Stamp
	fields := []uint64{uint64(v.Member), v.Epoch, v.Term, v.Height, v.LockTerm, s.GetIncarnation(), s.GetCounter(), s.GetPardon()}
	id := voteID{kind: v.Kind, digest: digestOf(fields, slices.Concat(v.Block, v.Roster))}
	if len(v.Signature) == signatureSize {
		id.signature = [signatureSize]byte(v.Signature)
	}
	return id
}

func parseRoster(raw []byte) (*roster, error) {
	r := &roster{Roster: new(pb.Roster), raw: raw, hash: sha256.Sum256(raw), keys: map[uint32]key{}}
	if err := r.UnmarshalVT(raw); err != nil {
		return nil, err
	}
	if len(r.Members) == 0 {
		return nil, errors.New("the roster has no member")
	}
	for _, m := range r.Members {
		r.keys[m.Id] = parseKey(m.Key)
	}
	return r, nil
}

// kept returns the last version that the order which began the epoch keeps.
func (r *roster) kept() uint64 {
	if follows := r.Terms.GetFollows(); len(follows) > 0 {
		return follows[0].Kept
	}
	return 0
}

// quorum is the least number of which any two sets share more than the f who may lie.
func (r *roster) quorum() int {
	n := len(r.Members)
	q, f := 1, (n-1)/3
	for 2*q-n <= f {
		q++
	}
	return q
}

func (r *roster) leader(term uint64) uint32 { return r.Members[(term-1)%uint64(len(r.Members))].Id }

// name returns the name of a present or former member.
func (c *checker) name(member uint32) string {
	for _, r := range c.rosters {
		for _, m := range r.Members {
			if m.Id == member {
				return m.Name
			}
		}
	}
	return fmt.Sprint("member ", member)
}

// signers counts the listed keys that have signed.
func (c *checker) signers(listed [][]byte, purpose string, digest hash, signatures []*pb.OperatorSignature) int {
	n := 0
	for _, k := range listed {
		if slices.ContainsFunc(signatures, func(s *pb.OperatorSignature) bool {
			return bytes.Equal(s.Key, k) && c.signedBy(parseKey(k), purpose, digest, s.Signature)
		}) {
			n++
		}
	}
	return n
}

func (c *checker) operatorsSigned(r *roster, purpose string, digest hash, signatures []*pb.OperatorSignature) bool {
	return c.signers(r.Operators, purpose, digest, signatures) >= max(1, int(r.Threshold))
}

// followEpochs learns the rosters that honest controllers moved to, each vouched for by the last.
func (c *checker) followEpochs() {
	var changes []*history.Record
	c.record.each(history.Controller, func(f *file, rec *history.Record) {
		if rec.GetEpoch() != nil && !c.record.lying(f.Name, rec.Time) {
			changes = append(changes, rec)
		}
	}, history.OfEpoch)
	slices.SortStableFunc(changes, byTime)
	for _, rec := range changes {
		if err := c.followEpoch(rec.GetEpoch()); err != nil {
			c.violate(Chain, "a change of roster: %v", err)
		}
	}
	c.count("epochs", len(c.rosters))
}

func (c *checker) followEpoch(change *pb.EpochChange) error {
	next, err := parseRoster(change.Roster)
	if err != nil {
		return err
	}
	old := c.rosters[next.Epoch-1]
	if old == nil {
		return fmt.Errorf("epoch %d follows no known epoch", next.Epoch)
	}
	if next.recovery = change.GetRecovery(); next.recovery != nil {
		rec := next.recovery
		digest := digestOf([]uint64{rec.Version, uint64(rec.Time)}, slices.Concat(next.hash[:], rec.Root))
		if !c.operatorsSigned(old, "recovery", digest, rec.Signatures) {
			return fmt.Errorf("the operators did not sign the recovery into epoch %d", next.Epoch)
		}
	} else if b := c.certified(change.GetCertificate(), commitVote); b == nil || b.Mark.Epoch != old.Epoch || b.NextRoster != next.hash {
		return fmt.Errorf("no certified block names the roster of epoch %d", next.Epoch)
	}
	if known := c.rosters[next.Epoch]; known == nil {
		c.rosters[next.Epoch] = next
	} else if known.hash != next.hash {
		return fmt.Errorf("epoch %d has two rosters", next.Epoch)
	}
	return nil
}

// certified checks that a certificate holds a quorum of votes of a kind, and returns its block.
// A bad signature comes to light later; for any other fault the block is nil.
func (c *checker) certified(certificate *pb.Certificate, kind pb.VoteKind) *block {
	c.count("certificates", 1)
	b, err := c.record.header(certificate.GetHeader())
	if err != nil {
		c.violate(Certificate, "%v", err)
		return nil
	}
	if certificate.Kind != kind {
		c.violate(Certificate, "%v has %v where %v is needed", b.Mark, certificate.Kind, kind)
		return nil
	}
	votes := make([]*pb.Vote, len(certificate.Votes))
	for i, e := range certificate.Votes {
		votes[i] = &pb.Vote{
			Kind: kind, Member: e.Member, Stamp: e.Stamp, Signature: e.Signature,
			Epoch: b.Mark.Epoch, Term: b.Mark.Term, Height: b.Mark.Height, Block: b.hash[:], Roster: certificate.Roster,
		}
	}
	if !c.isQuorum(Certificate, b.Mark, votes) {
		return nil
	}
	return b
}

// isQuorum checks that the votes that a block needs are by enough distinct members of its epoch.
func (c *checker) isQuorum(rule Rule, at mark, votes []*pb.Vote) bool {
	r := c.rosters[at.Epoch]
	if r == nil {
		c.violate(rule, "%v: the epoch has no known roster", at)
		return false
	}
	members := map[uint32]bool{}
	for _, v := range votes {
		if r.keys[v.Member] == nil || !bytes.Equal(v.Roster, r.hash[:]) && (r.Format > 0 || v.Roster != nil) {
			continue
		}
		members[v.Member] = true
		id := idOf(v)
		if _, seen := r.published.LoadOrStore(id, v); !seen {
			c.expectSigned(r.keys[v.Member], votePurposes[v.Kind], id.digest, v.Signature, func() {
				c.violate(rule, "%v: %s did not sign its vote", at, c.name(v.Member))
			})
		}
	}
	if len(members) < r.quorum() {
		c.violate(rule, "%v has the votes of %d members, and needs %d", at, len(members), r.quorum())
		return false
	}
	return true
}
