package cert

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var operator = keys.FromSeed[keys.Operator]([32]byte{99})

type committee struct {
	*Roster
	signers []Signer
}

func newCommittee(tb testing.TB, cluster byte, epoch uint64, n int) committee {
	tb.Helper()
	var c committee
	wire := pb.Roster{Epoch: epoch, Format: RosterFormat, Operators: [][]byte{operator.Public().Bytes()}, Threshold: 1}
	for i := range n {
		s := Signer{ident.Cluster{cluster}, ident.Member(i + 1), keys.FromSeed[keys.Controller]([32]byte{byte(i)})}
		c.signers = append(c.signers, s)
		wire.Members = append(wire.Members, &pb.Member{Id: uint32(s.ID), Name: fmt.Sprint("c", s.ID), Key: s.Key.Public().Bytes()})
	}
	raw, err := wire.MarshalVT()
	if err == nil {
		c.Roster, err = ParseRoster(ident.Cluster{cluster}, raw)
	}
	if err != nil {
		tb.Fatal(err)
	}
	return c
}

func (c committee) votes(kind pb.VoteKind, h Header) []*pb.Vote {
	var votes []*pb.Vote
	for _, s := range c.signers[:c.Quorum()] {
		hash := h.Hash()
		stamp := &pb.Stamp{Incarnation: 7, Counter: 8, Pardon: 9}
		votes = append(votes, s.SignVote(&pb.Vote{Kind: kind, Epoch: h.Epoch, Roster: c.Hash[:], Term: h.Term, Height: h.Height, Block: hash[:], Stamp: stamp}))
	}
	return votes
}

func (c committee) certify(kind pb.VoteKind, h Header) *pb.Certificate {
	return Certify(h.Bytes(), c.votes(kind, h))
}

func TestAHeaderIsItsFieldsInOrderBigEndian(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for range 100 {
		raw := make([]byte, HeaderSize)
		_, _ = random.Read(raw)
		var want Header
		if _, err := binary.Decode(raw, binary.BigEndian, &want); err != nil {
			t.Fatal(err)
		}
		if h, err := ParseHeader(raw); err != nil || h != want || !bytes.Equal(h.Bytes(), raw) || h.Hash() != ident.Sum(raw) {
			t.Fatalf("%x reads as %+v, with error %v; want %+v", raw, h, err, want)
		}
	}
}

var block = Header{Epoch: 1, Term: 2, Height: 3, Time: 4, Proposer: 2, Root: ident.Hash{5}}

func TestQuorumsShareAnHonestMember(t *testing.T) {
	for n := MinMembers; n <= MaxMembers; n++ {
		r := newCommittee(t, 1, 1, n)
		if q, f := r.Quorum(), r.F(); 2*q-n < f+1 || q > n-f || 2*(q-1)-n >= f+1 {
			t.Errorf("n=%d: quorum %d with f=%d", n, q, f)
		}
	}
}

// flips calls try with each message that differs from m in one bit of its encoding, and so in one field.
func flips[M proto.Message](t *testing.T, m M, try func(M) error) {
	t.Helper()
	if err := try(m); err != nil {
		t.Fatalf("the message as it was: %v", err)
	}
	raw, _ := proto.Marshal(m)
	for i := range 2 * len(raw) {
		changed, other := slices.Clone(raw), m.ProtoReflect().New().Interface().(M)
		changed[i/2] ^= 1 << (i % 2 * 3)
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(changed, other) == nil && !proto.Equal(m, other) && try(other) == nil {
			t.Errorf("accepted with byte %d changed: %v", i/2, other)
		}
	}
}

func TestEveryAlteredFieldIsRejected(t *testing.T) {
	c := newCommittee(t, 1, 1, 4)
	s, hash := c.signers[0], block.Hash()
	verifyVote := func(v *pb.Vote) error { return VerifyVote(c.Cluster, c.Key(ident.Member(v.Member)), v) }
	flips(t, c.votes(Prepare, block)[0], verifyVote)
	flips(t, c.votes(Commit, block)[0], verifyVote)
	flips(t, s.SignVote(&pb.Vote{Kind: Handover, Epoch: 1, Term: 9, LockTerm: 2, Height: 3, Block: hash[:], Stamp: &pb.Stamp{Counter: 1}}), verifyVote)
	end := &pb.TermEnd{Epoch: 1, Roster: c.Hash[:], Term: 2}
	for _, s := range c.signers[:3] {
		complaint := s.SignVote(&pb.Vote{Kind: Complaint, Epoch: 1, Roster: c.Hash[:], Term: 2})
		flips(t, complaint, verifyVote)
		end.Votes = append(end.Votes, Endorsements([]*pb.Vote{complaint})...)
	}
	flips(t, end, c.VerifyTermEnd)
	flips(t, c.certify(Commit, block), func(m *pb.Certificate) error { _, err := c.VerifyLock(m); return err })
	flips(t, &pb.Block{Header: block.Bytes(), Signature: s.SignHeader(block.Bytes())}, func(b *pb.Block) error {
		return VerifyHeader(c.Cluster, c.Key(s.ID), b.Header, b.Signature)
	})
	batch := &pb.Batch{Version: 3, Root: hash[:], Stamp: &pb.Stamp{Incarnation: 1, Pardon: 2}, Entries: [][]byte{{1}, {2}}}
	flips(t, s.SignBatch(batch, EntryIDs(batch.Entries)), func(b *pb.Batch) error {
		return VerifyBatch(c.Cluster, c.Key(ident.Member(b.Member)), b, EntryIDs(b.Entries))
	})
}

func TestSignersAreDistinctMembers(t *testing.T) {
	c := newCommittee(t, 1, 1, 7)
	for name, damage := range map[string]func(*pb.Certificate){
		"repeated":     func(m *pb.Certificate) { m.Votes[1] = m.Votes[0] },
		"all the same": func(m *pb.Certificate) { m.Votes = slices.Repeat(m.Votes[:1], 5) },
		"too few":      func(m *pb.Certificate) { m.Votes = m.Votes[:4] },
		"far too many": func(m *pb.Certificate) { m.Votes = slices.Repeat(m.Votes, 1000) },
		"out of range": func(m *pb.Certificate) { m.Votes[4].Member = 1<<32 - 1 },
		"zero":         func(m *pb.Certificate) { m.Votes[0].Member = 0 },
		"missing":      func(m *pb.Certificate) { m.Votes[2] = nil },
		"padded":       func(m *pb.Certificate) { m.ProtoReflect().SetUnknown(slices.Repeat([]byte{15 << 3, 0}, 200)) },
	} {
		m := c.certify(Commit, block)
		damage(m)
		if _, err := c.VerifyCommit(m); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestCertificateServesOnlyItsOwnBlock(t *testing.T) {
	c := newCommittee(t, 1, 1, 7)
	good, rival := c.certify(Commit, block), block
	rival.Root[0]++
	lock := c.certify(Prepare, block)
	for name, try := range map[string]struct {
		by *Roster
		c  *pb.Certificate
	}{
		"another block":     {c.Roster, &pb.Certificate{Kind: Commit, Header: rival.Bytes(), Votes: good.Votes, Roster: good.Roster}},
		"another epoch":     {newCommittee(t, 1, 2, 7).Roster, good},
		"another cluster":   {newCommittee(t, 2, 1, 7).Roster, good},
		"a lock":            {c.Roster, lock},
		"a lock relabelled": {c.Roster, &pb.Certificate{Kind: Commit, Header: lock.Header, Votes: lock.Votes, Roster: lock.Roster}},
		"nothing":           {c.Roster, nil},
	} {
		if _, err := try.by.VerifyCommit(try.c); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	if h, err := c.VerifyCommit(good); err != nil || h != block {
		t.Errorf("the true certificate: %v", err)
	}
}

func TestLineageFollowsOnlyProvenChanges(t *testing.T) {
	first, second := newCommittee(t, 1, 1, 4), newCommittee(t, 1, 2, 5)
	last := block
	last.Height, last.Closing, last.NextRoster = 4, 1, second.Hash
	by := func(c *pb.Certificate) *pb.EpochChange {
		return &pb.EpochChange{Roster: second.Raw, Proof: &pb.EpochChange_Certificate{Certificate: c}}
	}
	l := NewLineage(first.Roster)
	for name, change := range map[string]*pb.EpochChange{
		"no proof": {Roster: second.Raw}, "only a lock": by(first.certify(Prepare, last)), "another block": by(first.certify(Commit, block)),
	} {
		if _, err := l.Follow(change); err == nil {
			t.Errorf("%s: followed", name)
		}
	}
	newer := second.certify(Commit, Header{Epoch: 2, Term: 1, Height: 4})
	if _, err := l.VerifyCommit(newer); !errors.Is(err, ErrUnknownEpoch) {
		t.Errorf("a certificate of the next epoch: %v", err)
	}
	l, err := l.Follow(by(first.certify(Commit, last)))
	if err != nil {
		t.Fatal(err)
	}
	if anchor, _ := l.Anchor(); anchor != Anchor(2, 3, block.Time, block.Root) {
		t.Errorf("the anchor is %+v", anchor)
	}
	if _, err := l.VerifyCommit(first.certify(Commit, Header{Epoch: 1, Term: 2, Height: 4})); err == nil {
		t.Error("the old roster certifies a version past its epoch")
	}
	if l, err = ParseLineage(l.Bytes()); err != nil || l.Roster().Hash != second.Hash {
		t.Fatalf("saved and read back: %v", err)
	}
	if _, err := l.VerifyCommit(newer); err != nil {
		t.Errorf("a certificate of the next epoch: %v", err)
	}
}

func FuzzVersionProof(f *testing.F) {
	c := newCommittee(f, 1, 1, 4)
	child := Header{Epoch: 1, Term: 2, Height: 4, Parent: block.Hash()}
	seed, _ := (&pb.VersionProof{Certificate: c.certify(Commit, child), Ancestors: [][]byte{block.Bytes()}}).MarshalVT()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, raw []byte) {
		var p pb.VersionProof
		if p.UnmarshalVT(raw) != nil {
			return
		}
		if h, err := NewLineage(c.Roster).VerifyVersion(&p); err == nil && h != block && h != child {
			t.Errorf("proved %+v", h)
		}
	})
}

func FuzzParseLineage(f *testing.F) {
	f.Add(NewLineage(newCommittee(f, 1, 1, 4).Roster).Bytes())
	f.Fuzz(func(t *testing.T, raw []byte) {
		if l, err := ParseLineage(raw); err == nil {
			if back, err := ParseLineage(l.Bytes()); err != nil || back.Roster().Hash != l.Roster().Hash {
				t.Errorf("it does not read back: %v", err)
			}
		}
	})
}
