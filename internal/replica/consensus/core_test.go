package consensus

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var cluster = must.Get(bootstrap.New(viewtest.Ring(2, 1), bootstrap.Options{Seed: 1}))

var anchor = cert.Anchor(1, 0, 0, ident.Hash{1})

// state names incarnation 1 for every member but the one that has rejoined.
type state struct{ rejoined ident.Member }

func (s state) Incarnation(m ident.Member) uint64 {
	if m == s.rejoined {
		return 2
	}
	return 1
}

// voter is one of seven controllers, whose disk takes no time.
type voter struct {
	*Core[state]
	t     *testing.T
	sent  []*pb.PeerMessage
	final []*Node[state]
}

func newVoter(t *testing.T, self ident.Member) *voter {
	v := &voter{t: t, Core: New[state](cluster.Signer(self), cluster.Plan.Roster(), anchor, nil, Memory{Incarnation: 1})}
	v.Rebase(anchor, nil, state{})
	v.Enfranchise(1)
	v.endTerm()
	return v
}

func (v *voter) drain() {
	for out := v.Take(); len(out.Send)+len(out.Promises)+len(out.Final) > 0; out = v.Take() {
		v.final = append(v.final, out.Final...)
		for _, m := range slices.Concat(out.Send, out.Promises) {
			if v.sent = append(v.sent, m.Body); slices.Contains(m.To, v.signer.ID) {
				must.Pass(v.t, v.Receive(v.signer.ID, m.Body))
			}
		}
	}
}

func sign(by ident.Member, v *pb.Vote) *pb.Vote {
	if v.Epoch, v.Roster = 1, cluster.Plan.Roster().Hash[:]; v.Kind != cert.Complaint {
		v.Stamp = &pb.Stamp{Incarnation: 1}
	}
	return cluster.Signer(by).SignVote(v)
}

func votesFor(kind pb.VoteKind, h *cert.Header, by ...ident.Member) (votes []*pb.Vote) {
	hash := h.Hash()
	for _, m := range by {
		votes = append(votes, sign(m, &pb.Vote{Kind: kind, Term: h.Term, Height: h.Height, Block: hash[:]}))
	}
	return votes
}

func (v *voter) hear(votes ...*pb.Vote) {
	for _, vote := range votes {
		must.Pass(v.t, v.Receive(ident.Member(vote.Member), voteMessage(vote)))
	}
	v.drain()
}

func (v *voter) endTerm() {
	for _, m := range v.Others()[:5] {
		must.Pass(v.t, v.Receive(m, voteMessage(sign(m, &pb.Vote{Kind: cert.Complaint, Term: v.Term()}))))
	}
	v.drain()
}

func lockOf(h *cert.Header) *pb.Certificate {
	if *h == anchor {
		return nil
	}
	return cert.Certify(h.Bytes(), votesFor(cert.Prepare, h, 1, 2, 3, 4, 5))
}

func handover(by ident.Member, term uint64, lock *cert.Header) *pb.Vote {
	hash := lock.Hash()
	return sign(by, &pb.Vote{Kind: cert.Handover, Term: term, LockTerm: lock.Term, Height: lock.Height, Block: hash[:]})
}

// opening follows one lock, while its fifth handover names another.
func opening(term uint64, follows, fifth *cert.Header) *pb.Opening {
	o := &pb.Opening{Lock: lockOf(follows)}
	for m := range ident.Member(4) {
		o.Handovers = append(o.Handovers, handover(m+1, term, follows))
	}
	o.Handovers = append(o.Handovers, handover(5, term, fifth))
	return o
}

func (v *voter) add(parent *Node[state], cut []byte, after state) *Node[state] {
	n := v.Add(parent, v.Term(), cut, Content[state]{EntriesHash: cert.ListHash(nil), State: after})
	v.drain()
	return n
}

func (v *voter) open(parent *Node[state]) *Node[state] {
	return v.add(parent, must.Get(opening(v.Term(), &parent.Header, &parent.Header).MarshalVT()), state{})
}

func (v *voter) voted(kind pb.VoteKind, n *Node[state]) bool {
	return slices.ContainsFunc(v.sent, func(m *pb.PeerMessage) bool {
		return m.GetVote().GetKind() == kind && ident.Hash(m.GetVote().Block) == n.Hash
	})
}

func (v *voter) fetches() (count int) {
	for _, m := range v.sent {
		if m.GetFetch() != nil {
			count++
		}
	}
	return count
}

func TestFivePreparesLockABlockAndFiveCommitsMakeItAndItsParentFinal(t *testing.T) {
	v := newVoter(t, 7)
	first := v.open(v.Base())
	second := v.add(first, []byte("a cut"), state{})
	if v.hear(votesFor(cert.Prepare, &second.Header, 1, 2, 3, 3)...); !v.voted(cert.Prepare, second) || v.voted(cert.Commit, second) {
		t.Fatal("with four prepare votes it must have prepared, and no more")
	}
	v.hear(votesFor(cert.Prepare, &second.Header, 4)...)
	if v.hear(votesFor(cert.Commit, &second.Header, 1, 2, 3)...); !v.voted(cert.Commit, second) || v.final != nil {
		t.Fatal("with a lock it must vote to commit, and no more")
	}
	if v.hear(votesFor(cert.Commit, &second.Header, 4)...); !slices.Equal(v.final, []*Node[state]{first, second}) {
		t.Errorf("%d blocks are final", len(v.final))
	}
}

func TestAVoterPreparesOneChainInATermAndNothingOfATermThatItHasLeft(t *testing.T) {
	v := newVoter(t, 7)
	first := v.open(v.Base())
	chosen, rival := v.add(first, []byte("one cut"), state{}), v.add(first, []byte("another"), state{})
	if longer := v.add(rival, []byte("a third"), state{}); !v.voted(cert.Prepare, chosen) || v.voted(cert.Prepare, rival) || v.voted(cert.Prepare, longer) {
		t.Error("it prepared two branches")
	}
	v.endTerm()
	late := v.Add(chosen, 1, []byte("late"), Content[state]{})
	if v.hear(votesFor(cert.Prepare, &chosen.Header, 1, 2, 3, 4)...); v.voted(cert.Prepare, late) || v.voted(cert.Commit, chosen) {
		t.Error("it voted in the old term")
	}
}

func TestAnOpeningMustDirectlyFollowTheHighestLockHandedOver(t *testing.T) {
	v := newVoter(t, 7)
	low := v.open(v.Base())
	high := v.add(low, []byte("a cut"), state{})
	v.endTerm()
	few, stale := opening(2, &high.Header, &high.Header), opening(3, &high.Header, &high.Header)
	few.Handovers = few.Handovers[1:]
	for name, c := range map[string]struct {
		*pb.Opening
		parent *Node[state]
	}{
		"a lower lock":             {opening(2, &low.Header, &high.Header), low},
		"the anchor":               {opening(2, &anchor, &low.Header), v.Base()},
		"a child of its lock":      {opening(2, &low.Header, &low.Header), high},
		"four handovers":           {few, high},
		"another term's handovers": {stale, high},
	} {
		if _, err := v.CheckOpening(c.Opening, c.parent.Hash, c.parent.Header.Height); err == nil {
			t.Errorf("an opening with %s is admitted", name)
		}
		if v.voted(cert.Prepare, v.add(c.parent, must.Get(c.MarshalVT()), state{})) {
			t.Errorf("an opening with %s is prepared", name)
		}
	}
	if !v.voted(cert.Prepare, v.open(high)) {
		t.Error("the true opening is not prepared")
	}
}

func TestARejoinVoidsTheHandoverOfTheIncarnationThatItReplaces(t *testing.T) {
	v := newVoter(t, 7)
	rejoin := v.add(v.open(v.Base()), []byte("a cut"), state{rejoined: 5})
	if v.endTerm(); v.Voided() || v.voted(cert.Prepare, v.open(rejoin)) || !v.Voided() {
		t.Error("the opening stands")
	}
}

func TestALeaderOpensOnceOnTheHighestLockWithoutHoldingItsBlock(t *testing.T) {
	v, lock := newVoter(t, 2), cert.Header{Epoch: 1, Term: 1, Height: 9}
	v.endTerm()
	for _, m := range []ident.Member{3, 4, 5, 6} {
		if _, ok := v.Open(); ok {
			t.Fatal("it opens without a quorum")
		}
		h := &pb.Handover{Vote: handover(m, 2, &anchor)}
		if m == 4 {
			h = &pb.Handover{Vote: handover(m, 2, &lock), Lock: lockOf(&lock)}
		}
		must.Pass(t, v.Receive(m, &pb.PeerMessage{Kind: &pb.PeerMessage_Handover{Handover: h}}))
	}
	if o, ok := v.Open(); !ok || o.Header != lock || len(o.Handovers) != 5 {
		t.Errorf("it opens on %v", o.Header)
	}
	if _, again := v.Open(); again {
		t.Error("it opens twice")
	}
}

func TestABlockIsTakenWholeOnlyIfAnHonestVoterVouchesForItAndItChecksOut(t *testing.T) {
	other := newVoter(t, 6)
	block := other.open(other.Base())
	for _, right := range []bool{true, false} {
		v := newVoter(t, 7)
		v.hear(votesFor(cert.Prepare, &block.Header, 1, 2)...)
		if must.Pass(t, v.Receive(1, blockMessage(block.Block))); v.fetches() > 0 || len(v.Unchecked()) > 0 {
			t.Fatal("two liars got a block in")
		}
		v.Making(0, 1)
		if v.hear(votesFor(cert.Prepare, &block.Header, 3)...); v.fetches() > 0 {
			t.Error("it fetches a block that it is making")
		}
		v.Making(0, 0)
		v.drain()
		must.Pass(t, v.Receive(1, blockMessage(block.Block)))
		content := Content[state]{EntriesHash: cert.ListHash(nil)}
		if !right {
			content.Root[0]++
		}
		err := v.Check(v.Unchecked()[0], content)
		if v.drain(); v.fetches() != 1 || (err == nil) != right || v.voted(cert.Prepare, block) != right {
			t.Errorf("with the right root %t, the check gives %v", right, err)
		}
	}
}

func TestBlocksAreMadeOnlySoFarPastTheLock(t *testing.T) {
	v := newVoter(t, 7)
	tip := v.open(v.Base())
	for v.HasRoom(tip) && tip.Header.Height <= 2*Reach {
		tip = v.add(tip, []byte("a cut"), state{})
	}
	if tip.Header.Height != Reach {
		t.Errorf("it made %d", tip.Header.Height)
	}
	if v.endTerm(); !v.HasRoom(tip) {
		t.Error("the next term has no room for its first block")
	}
}

// A vote may be synced and never sent. Its signer cannot sign another for that height, so it must send the stored one.
func TestARestartedVoterRepeatsItsStoredPrepareVote(t *testing.T) {
	before := newVoter(t, 7)
	n := before.open(before.Base())
	v := &voter{t: t, Core: New[state](cluster.Signer(7), cluster.Plan.Roster(), anchor, nil, before.Memory())}
	v.Rebase(anchor, nil, state{})
	v.Enfranchise(1)
	v.Retry(nil)
	v.Retry(nil)
	if v.drain(); !v.voted(cert.Prepare, n) || v.Counter() != before.Counter() {
		t.Errorf("it has sent %v, and its counter has gone from %d to %d", v.sent, before.Counter(), v.Counter())
	}
}

// Its disk may be old, and have forgotten that it prepared the lock's ancestors.
func TestAStartPreparesNoRivalOfTheLockThatItHasAdopted(t *testing.T) {
	v := newVoter(t, 7)
	v.Suspend()
	first := v.open(v.Base())
	rival, locked := v.add(first, []byte("a rival"), state{}), v.add(first, []byte("a cut"), state{})
	must.Pass(t, v.Learn(lockOf(&locked.Header)))
	v.Enfranchise(1)
	if next := v.add(locked, []byte("the next cut"), state{}); v.voted(cert.Prepare, rival) || !v.voted(cert.Prepare, next) {
		t.Error("it has prepared the rival, or not the lock's child")
	}
}

func TestAVoterThatIsAlwaysABlockBehindMakesBlocksFinal(t *testing.T) {
	const blocks = 8
	ahead, v := newVoter(t, 6), newVoter(t, 7)
	theirs, ours := ahead.open(ahead.Base()), v.open(v.Base())
	commit := func() {
		theirs = ahead.add(theirs, []byte("a cut"), state{})
		must.Pass(t, v.Learn(cert.Certify(theirs.Header.Bytes(), votesFor(cert.Commit, &theirs.Header, 1, 2, 3, 4, 5))))
	}
	commit()
	for range blocks {
		commit()
		ours = v.add(ours, []byte("a cut"), state{})
	}
	if len(v.final) < blocks/2 {
		t.Errorf("while it is behind, %d blocks are final", len(v.final))
	}
	if v.add(ours, []byte("a cut"), state{}); len(v.final) != blocks+2 {
		t.Fatalf("once it has caught up, %d blocks are final", len(v.final))
	}
}
