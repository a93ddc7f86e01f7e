package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// round names the votes of one kind for one place in the log.
type round struct {
	kind         pb.VoteKind
	term, height uint64
}

// tally holds each member's first vote in a round, in order of arrival. Signatures are checked only
// when they would complete a quorum, and then together.
type tally []ballot

type ballot struct {
	*pb.Vote
	verified, forged bool
}

func (t tally) voters(block []byte) []ident.Member {
	var list []ident.Member
	for _, b := range t {
		if bytes.Equal(b.Block, block) {
			list = append(list, ident.Member(b.Member))
		}
	}
	return list
}

func (c *Core[S]) onVote(from ident.Member, v *pb.Vote) error {
	if err := cert.CheckVote(v); err != nil {
		return err
	}
	switch {
	case ident.Member(v.Member) != from || v.Kind == cert.Handover:
		return errors.New("a vote comes from its signer, and a handover with its prepare certificate")
	case v.Epoch != c.roster.Epoch || !c.roster.Names(v):
		return nil
	case v.Kind == cert.Complaint:
		return c.onComplaint(from, v)
	}
	r := round{v.Kind, v.Term, v.Height}
	if !c.relevant(r) {
		return nil
	}
	t := c.tallies[r]
	if i := slices.IndexFunc(t, func(b ballot) bool { return b.Member == v.Member }); i >= 0 {
		return c.compareVotes(t[i].Vote, v)
	}
	if t == nil {
		t = make(tally, 0, c.roster.N())
	}
	t = append(t, ballot{Vote: v, verified: from == c.signer.ID})
	c.tallies[r] = t
	n := c.tree.nodes[ident.Hash(v.Block)]
	switch {
	case n != nil && n.checked:
		c.ripe = c.ripe || len(t) >= c.roster.Quorum()
	case len(t.voters(v.Block)) == c.roster.F()+1:
		c.tree.changed = true
	}
	return nil
}

func (c *Core[S]) relevant(r round) bool {
	base := c.tree.base.Header.Height
	// The lock may yet get its certificate, however many terms have been passed over.
	if r.height <= base || r.term+1 < c.term && r.term != c.lock.mark.Term || r.term > c.term+1 {
		return false
	}
	if r.height <= base+horizon {
		return true
	}
	// Liars can get a block locked far above the base, and every later term has to go on from there.
	locked := c.tree.nodes[c.lock.hash]
	return locked != nil && locked.checked && r.height <= locked.Header.Height+horizon
}

func (c *Core[S]) dropTallies() {
	maps.DeleteFunc(c.tallies, func(r round, _ tally) bool { return !c.relevant(r) })
}

// compareVotes looks at a member's second vote in one round.
func (c *Core[S]) compareVotes(first, second *pb.Vote) error {
	if bytes.Equal(first.Block, second.Block) || first.Stamp.GetIncarnation() != second.Stamp.GetIncarnation() {
		return nil
	}
	if slices.Contains(c.roster.VerifyVotes([]*pb.Vote{first, second}), false) {
		return fmt.Errorf("a vote for block %d: %w", first.Height, cert.ErrSignature)
	}
	c.out.DoubleVotes = append(c.out.DoubleVotes, [2]*pb.Vote{first, second})
	return nil
}

// needVotedBlocks needs each block that f+1 members, so at least one honest one, have voted for.
func (c *Core[S]) needVotedBlocks() {
	for r, t := range c.tallies {
		if r.kind != cert.Prepare || r.term != c.term || len(t) <= c.roster.F() {
			continue
		}
		for i, b := range t {
			hash := ident.Hash(b.Block)
			if c.tree.nodes[hash] != nil || slices.ContainsFunc(t[:i], func(o ballot) bool { return bytes.Equal(o.Block, b.Block) }) {
				continue
			}
			if voters := t.voters(b.Block); len(voters) > c.roster.F() {
				c.fetcher.wants[hash] = &want{height: r.height, holders: voters, alone: true}
			}
		}
	}
}

// countAll makes the certificates that checked blocks have the votes for. The highest commit
// certificate comes first, as no signature has to be checked for the blocks that it makes final.
func (c *Core[S]) countAll() {
	c.ripe = false
	for _, n := range slices.Backward(c.tree.order) {
		if n.checked && c.count(n, cert.Commit) {
			c.ripe = true // The blocks above it are counted once it is final.
			return
		}
	}
	for _, n := range c.tree.order {
		if n.checked {
			c.count(n, cert.Prepare)
		}
	}
}

// count makes a certificate if a checked block has a quorum of votes of that kind, and reports whether it did.
func (c *Core[S]) count(n *Node[S], kind pb.VoteKind) bool {
	t := c.tallies[round{kind, n.Header.Term, n.Header.Height}]
	if len(t) < c.roster.Quorum() || n.certified || (kind == cert.Prepare && n.hasLock) {
		return false
	}
	for {
		chosen := c.choose(t, n)
		if len(chosen) < c.roster.Quorum() {
			return false
		}
		if votes, ok := c.verify(chosen); ok {
			c.note(proven{cert.Certify(n.Block.Header, votes), n.Header.Mark(), n.Hash})
			return true
		}
	}
}

// choose returns up to a quorum of the ballots that count for a block.
func (c *Core[S]) choose(t tally, n *Node[S]) []*ballot {
	chosen := make([]*ballot, 0, c.roster.Quorum())
	for i := range t {
		b := &t[i]
		incarnation := n.parent.judge.Incarnation(ident.Member(b.Member))
		if !b.forged && ident.Hash(b.Block) == n.Hash && len(chosen) < cap(chosen) && b.Stamp.GetIncarnation() == incarnation {
			chosen = append(chosen, b)
		}
	}
	return chosen
}

// verify checks the ballots that have not been checked, and reports whether all are good.
func (c *Core[S]) verify(ballots []*ballot) (votes []*pb.Vote, ok bool) {
	var fresh []*pb.Vote
	for _, b := range ballots {
		if !b.verified {
			fresh = append(fresh, b.Vote)
		}
	}
	verdicts, ok := c.roster.VerifyVotes(fresh), true
	for _, b := range ballots {
		if !b.verified {
			b.verified, b.forged, verdicts = verdicts[0], !verdicts[0], verdicts[1:]
		}
		if b.forged {
			ok = false
			c.blame(ident.Member(b.Member), fmt.Errorf("a vote for block %d: %w", b.Height, cert.ErrSignature))
		}
		votes = append(votes, b.Vote)
	}
	return votes, ok
}

// Learn takes a lock or a commit certificate that anyone may have made up.
func (c *Core[S]) Learn(certificate *pb.Certificate) error {
	h, err := cert.ParseHeader(certificate.GetHeader())
	if err != nil {
		return err
	}
	known := c.lock.mark
	if certificate.Kind == cert.Commit {
		known = c.target.mark
	}
	if h.Epoch != c.roster.Epoch || !h.Mark().After(known) {
		return nil
	}
	if _, err := c.roster.VerifyLock(certificate); err != nil {
		return err
	}
	c.note(provenBy(certificate, &h))
	return nil
}

// note takes a verified lock or commit certificate.
func (c *Core[S]) note(p proven) {
	c.tree.changed = true
	if p.mark.After(c.lock.mark) {
		c.lock = p
		c.store(&pb.Record{Kind: &pb.Record_Lock{Lock: p.cert}})
	}
	if p.cert.Kind == cert.Commit && p.mark.After(c.target.mark) {
		if c.stage.mark.Height <= c.tree.base.Header.Height {
			c.stage = c.target
		}
		c.target = p
	}
	if n := c.tree.nodes[p.hash]; n != nil {
		n.hasLock, n.certified = true, n.certified || p.cert.Kind == cert.Commit
	}
	if p.mark.Term > c.term {
		c.enter(p.mark.Term)
	}
}

// prepare votes for a checked block if rule 1 allows.
func (c *Core[S]) prepare(n *Node[S]) {
	if n.Header.Term != c.term || !c.justify(n) || !c.mayVote(n) {
		return
	}
	if last := c.prepared; c.Bound() {
		if n.Header.Height <= last.Height || !n.descends(ident.Hash(last.Block)) {
			return
		}
	}
	if a := &c.adopted; a.mark.Term == c.term && a.mark.Height > c.tree.base.Header.Height && !n.descends(a.hash) {
		return
	}
	c.prepared = c.cast(cert.Prepare, n)
}

// commit votes to commit a checked block if rule 2 allows. By then note has stored its lock, or a higher one.
func (c *Core[S]) commit(n *Node[S]) {
	if n.Header.Term == c.term && (n.hasLock || n.Hash == c.lock.hash) && !n.commitVoted && c.mayVote(n) {
		n.commitVoted = true
		if v := c.cast(cert.Commit, n); c.committed.GetTerm() < v.Term || c.committed.Height < v.Height {
			c.committed = v
		}
	}
}

func (c *Core[S]) mayVote(n *Node[S]) bool {
	return c.voting && !c.turnover.abstaining && !n.certified && n.parent.judge.Incarnation(c.signer.ID) == c.incarnation
}

func (c *Core[S]) cast(kind pb.VoteKind, n *Node[S]) *pb.Vote {
	block := n.Hash // A copy, so that the vote does not keep the block's state alive.
	v := c.sign(&pb.Vote{Kind: kind, Term: n.Header.Term, Height: n.Header.Height, Block: block[:]})
	c.promise(c.all, voteMessage(v))
	return v
}

// sign stamps, signs and stores a vote or handover.
func (c *Core[S]) sign(v *pb.Vote) *pb.Vote {
	c.counter++
	v.Epoch, v.Roster, v.Stamp = c.roster.Epoch, c.roster.Hash[:], &pb.Stamp{Incarnation: c.incarnation, Counter: c.counter}
	c.store(&pb.Record{Kind: &pb.Record_Vote{Vote: c.signer.SignVote(v)}})
	return v
}
