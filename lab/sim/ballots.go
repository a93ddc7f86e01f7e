package sim

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// ballots is the oracle's account of honest votes.
//
// A fork takes a long run of bad luck to play out, so the oracle does not wait for one. It holds each
// vote to the rules, and takes every faulty member to have signed everything: a block counts as locked
// or certified as soon as the honest votes for it would let the liars make it so.
type ballots struct {
	// blocks holds every block that a node has stored.
	blocks map[ident.Hash]*cert.Header
	// jumps leads from each block to an ancestor, at distances such that any is reached in O(log n) steps.
	jumps    map[ident.Hash]ident.Hash
	said     map[utterance]ident.Hash
	promises map[speaker]*promises
	voters   map[motion][]ident.Member
	// carried holds the highest block of each term that could be locked, and that could be certified.
	carried []motion
	// tried holds the motions that carry has looked at.
	tried map[motion]bool
}

type speaker struct {
	member      ident.Member
	incarnation uint64
}

// utterance is something that an honest controller says about one block at most.
type utterance struct {
	speaker
	kind pb.VoteKind // It is unset for a cut.
	at   cert.Mark
}

type motion struct {
	kind  pb.VoteKind
	block ident.Hash
}

// promises is what one incarnation's votes have bound it to.
type promises struct {
	term, committed cert.Mark
	committedBlock  ident.Hash
	prepared        *pb.Vote
}

func newBallots() ballots {
	return ballots{
		blocks: map[ident.Hash]*cert.Header{}, said: map[utterance]ident.Hash{},
		promises: map[speaker]*promises{}, voters: map[motion][]ident.Member{},
		jumps: map[ident.Hash]ident.Hash{}, tried: map[motion]bool{},
	}
}

// quorumOf is the size of a quorum, worked out apart from the code under test.
func quorumOf(r *cert.Roster) int { return (r.N()+(r.N()-1)/3)/2 + 1 }

func markOf(v *pb.Vote) cert.Mark { return cert.Mark{Epoch: v.Epoch, Term: v.Term, Height: v.Height} }

func (b *ballots) add(block *pb.Block) {
	if hash := ident.Sum(block.Header); b.blocks[hash] == nil {
		h, _ := cert.ParseHeader(block.Header) // A replica has parsed it.
		b.blocks[hash], b.jumps[hash] = &h, h.Parent
		near := b.jumps[h.Parent]
		if p, x, y := b.blocks[h.Parent], b.blocks[near], b.blocks[b.jumps[near]]; p != nil && x != nil && y != nil && p.Height-x.Height == x.Height-y.Height {
			b.jumps[hash] = b.jumps[near]
		}
	}
}

func (b *ballots) count(v *pb.Vote) {
	if m, voter := (motion{v.Kind, ident.Hash(v.Block)}), ident.Member(v.Member); !slices.Contains(b.voters[m], voter) {
		b.voters[m] = append(b.voters[m], voter)
	}
}

func (b *ballots) spoken(m ident.Member, incarnation uint64) bool {
	return b.promises[speaker{m, incarnation}] != nil
}

// oneChain reports whether one of two stored blocks is, or descends from, the other.
func (b *ballots) oneChain(x, y ident.Hash) bool {
	if b.blocks[x].Height < b.blocks[y].Height {
		x, y = y, x
	}
	for low := b.blocks[y].Height; b.blocks[x] != nil && b.blocks[x].Height > low; {
		if far := b.blocks[b.jumps[x]]; far != nil && far.Height >= low {
			x = b.jumps[x]
		} else {
			x = b.blocks[x].Parent
		}
	}
	return x == y
}

func (o *Oracle) once(n *Node, u utterance, block ident.Hash) {
	if before, ok := o.ballots.said[u]; ok && before != block {
		o.world.Fail("%v contradicts itself at height %d of term %d (%v)", n, u.at.Height, u.at.Term, u.kind)
	}
	o.ballots.said[u] = block
	o.ballots.promisesOf(u.speaker)
}

func (b *ballots) promisesOf(s speaker) *promises {
	if b.promises[s] == nil {
		b.promises[s] = new(promises)
	}
	return b.promises[s]
}

// checkVote holds an honest node's newest vote or handover against its earlier ones.
func (o *Oracle) checkVote(n *Node, v *pb.Vote, base *cert.Header) {
	w, b := o.world, &o.ballots
	p, term := b.promisesOf(speaker{n.Signer.ID, v.Stamp.Incarnation}), cert.Mark{Epoch: v.Epoch, Term: v.Term}
	if p.term.After(term) {
		w.Fail("%v votes in term %d, which it has left", n, v.Term)
	}
	p.term = term
	if v.Kind == cert.Handover {
		if p.committed.After(cert.Mark{Epoch: v.Epoch, Term: v.LockTerm, Height: v.Height}) {
			w.Fail("%v hands over a lock below block %d, which it voted to commit", n, p.committed.Height)
		}
		return
	}
	block := ident.Hash(v.Block)
	if b.blocks[block] == nil {
		w.Fail("%v votes for a block that nobody has stored", n)
		return
	}
	o.checkIncarnation(v, b.blocks[block])
	if v.Kind == cert.Prepare {
		last := p.prepared
		if last != nil && last.Epoch == v.Epoch && last.Term == v.Term && last.Height > base.Height && !b.oneChain(block, ident.Hash(last.Block)) {
			w.Fail("%v prepares two branches in term %d", n, v.Term)
		}
		p.prepared = v
	} else if markOf(v).After(p.committed) {
		p.committed, p.committedBlock = markOf(v), block
	}
	if v.Kind == cert.Commit && !o.couldCarry(motion{cert.Prepare, block}) {
		w.Fail("%v votes to commit block %d, which no quorum has prepared", n, v.Height)
	}
	if m := (motion{v.Kind, block}); !b.tried[m] && o.couldCarry(m) {
		b.tried[m] = true
		o.carry(m)
		if v.Kind == cert.Commit && v.Epoch >= o.recovery {
			o.reach(b.blocks[block].Version())
		}
	}
}

// checkIncarnation checks a vote against the view at its block's parent, if that is final.
func (o *Oracle) checkIncarnation(v *pb.Vote, h *cert.Header) {
	if parent := o.views[h.ParentRoot]; parent != nil && h.Closing == 0 && parent.Standing(ident.Member(v.Member)).Incarnation != v.Stamp.GetIncarnation() {
		o.world.Fail("c%d's vote for block %d is from an incarnation that the view does not name", v.Member, h.Height)
	}
}

// checkCertificate checks a new version's certificate. No faulty node here puts together its own.
func (o *Oracle) checkCertificate(c *pb.Certificate, h *cert.Header) {
	for _, v := range cert.Votes(c, h) {
		o.checkIncarnation(v, h)
	}
}

// couldCarry reports whether the honest votes for a block, and the faulty members, are a quorum.
func (o *Oracle) couldCarry(m motion) bool {
	roster, count := o.lineage.At(o.ballots.blocks[m.block].Epoch), 0
	for _, member := range roster.Members {
		if slices.Contains(o.ballots.voters[m], member.ID) || !o.honest(member.ID) {
			count++
		}
	}
	return count >= quorumOf(roster)
}

// carry checks that the locks of one term lie on one chain, and that no lock leaves out a block
// which an earlier term could certify.
func (o *Oracle) carry(m motion) {
	b := &o.ballots
	h, slot := b.blocks[m.block], -1
	for i, other := range b.carried {
		g := b.blocks[other.block]
		bound := g.Term == h.Term || g.Term < h.Term && other.kind == cert.Commit || g.Term > h.Term && m.kind == cert.Commit
		if g.Epoch == h.Epoch && bound && !b.oneChain(m.block, other.block) {
			o.world.Fail("the log can fork: block %d of term %d (%v) and block %d of term %d (%v) both have the votes",
				h.Height, h.Term, m.kind, g.Height, g.Term, other.kind)
		}
		if g.Epoch == h.Epoch && g.Term == h.Term && other.kind == m.kind {
			slot = i
		}
	}
	if slot < 0 {
		b.carried = append(b.carried, m)
	} else if h.Height > b.blocks[b.carried[slot].block].Height {
		b.carried[slot] = m
	}
}
