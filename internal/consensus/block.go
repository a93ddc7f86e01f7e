package consensus

import (
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/cert"
	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// onBlock admits the present leader's proposals, and blocks that were asked for.
func (c *Core[S]) onBlock(from ident.Member, b *pb.Block) error {
	n, err := newNode[S](b)
	if err != nil {
		return err
	}
	h := &n.Header
	if h.Epoch != c.roster.Epoch || h.Term > c.term {
		return nil
	}
	asked := c.fetcher.wants[n.Hash] != nil || c.fetcher.expects(n.Hash)
	proposal := from == h.Proposer && h.Term == c.term
	if !c.tree.lacks(n) {
		return c.compareWithFinal(n, asked || proposal)
	}
	if !asked && !proposal {
		return nil
	}
	if err := c.authenticate(n); err != nil {
		return err
	}
	if rival := c.tree.rival(n); rival != nil {
		c.doubleProposal(rival.Block, n)
		if !asked {
			return nil
		}
	}
	if err := n.matchBody(); err != nil {
		return err
	}
	if proposal {
		c.learnFromOpening(b.Opening)
	}
	// Making room must not drop a locked block before trace has seen it.
	n.locked = c.underLock(n.Hash)
	if c.tree.makeRoom(c.lock.mark.Height); c.tree.full() && !c.spare(n, proposal) {
		return nil
	}
	n.from = from
	c.tree.add(n)
	c.admitted++
	c.fetcher.arrived(n.Hash, h)
	return nil
}

// learnFromOpening takes the lock that a term's first block builds on, which keeps the blocks below it
// in a crowded tree while they are fetched. If the lock is false, the check of the opening says so.
func (c *Core[S]) learnFromOpening(raw []byte) {
	var opening pb.Opening
	if c.learned < c.term && opening.UnmarshalVT(raw) == nil && opening.Lock != nil {
		c.learned = c.term
		_ = c.Learn(cert.Bare(opening.Lock))
	}
}

func (c *Core[S]) underLock(hash ident.Hash) bool {
	return hash == c.lock.hash || hash == c.target.hash ||
		slices.ContainsFunc(c.tree.order, func(child *Node[S]) bool { return child.locked && child.Header.Parent == hash })
}

// spare reports whether a full tree must take a block all the same. Checked blocks leave the tree only
// when a certificate rules them out, so it takes what leads to one: locked blocks, and one empty first
// block in each term. Without that, a leader could fill every tree and so stop the cluster for good.
func (c *Core[S]) spare(n *Node[S], proposal bool) bool {
	if n.locked {
		return true
	}
	if !proposal || c.spared == c.term || n.Header.Opening.IsZero() || n.Block.SizeVT() > 2*maxOpeningSize {
		return false
	}
	c.spared = c.term
	return true
}

func (c *Core[S]) authenticate(n *Node[S]) error {
	h := &n.Header
	if h.Term == 0 || h.Proposer != c.roster.Leader(h.Term) {
		return fmt.Errorf("block %d is not by the leader of term %d", h.Height, h.Term)
	}
	if err := cert.VerifyHeader(c.roster.Cluster, c.roster.Key(h.Proposer), n.Block.Header, n.Block.Signature); err != nil {
		return fmt.Errorf("block %d: %w", h.Height, err)
	}
	return nil
}

// compareWithFinal catches a leader whose second block for a height comes after the first is final.
func (c *Core[S]) compareWithFinal(n *Node[S], expected bool) error {
	i := slices.IndexFunc(c.tree.recent, func(f keptBlock) bool { return f.height == n.Header.Height })
	if !expected || i < 0 || c.tree.recent[i].hash == n.Hash {
		return nil
	}
	if err := c.authenticate(n); err != nil {
		return err
	}
	c.doubleProposal(c.tree.recent[i].block, n)
	return nil
}

func (c *Core[S]) doubleProposal(first *pb.Block, second *Node[S]) {
	a, err := cert.ParseHeader(first.Header)
	if b := &second.Header; err == nil && a.Epoch == b.Epoch && a.Term == b.Term && a.Incarnation == b.Incarnation {
		c.out.DoubleProposals = append(c.out.DoubleProposals, [2]*pb.Block{first, second.Block})
	}
}

// Unchecked returns the blocks that the host should check, parents first. It may start on their
// signatures at once, and calls Accept or Reject on those that have a Parent.
func (c *Core[S]) Unchecked() []*Node[S] {
	c.settle()
	var list []*Node[S]
	for _, n := range c.tree.order {
		if n.checked || n.invalid || !n.needed {
			continue
		}
		parent := c.tree.get(n.Header.Parent)
		switch {
		case parent == nil:
		case parent.checked && n.parent == nil:
			if c.attach(n, parent) {
				list = append(list, n)
			}
		case parent.checked || slices.Contains(list, parent):
			list = append(list, n)
		}
		if len(list) == Reach {
			break
		}
	}
	return list
}

// attach joins a block to its checked parent, and reports whether the host has to check it.
func (c *Core[S]) attach(n, parent *Node[S]) bool {
	if err := n.extends(parent); err != nil {
		c.Reject(n, err)
		return false
	}
	n.parent = parent
	if n.Header.Closing > 0 {
		c.Accept(n, parent.State)
		return false
	}
	return true
}

// Awaits reports whether a block that Unchecked returned still needs its verdict.
func (c *Core[S]) Awaits(n *Node[S]) bool {
	return c.tree.nodes[n.Hash] == n && !n.checked && !n.invalid
}

// Accept says that a block is valid, and gives the state after it.
func (c *Core[S]) Accept(n *Node[S], state S) {
	n.State, n.judge, n.checked, c.tree.changed = state, state, true, true
	if !n.Header.NextRoster.IsZero() {
		n.judge = n.parent.judge
	}
	if !n.stored {
		n.stored = true
		c.store(&pb.Record{Kind: &pb.Record_Block{Block: n.Block}})
	}
}

// Reject says that a block is invalid.
func (c *Core[S]) Reject(n *Node[S], why error) {
	n.invalid = true
	c.blame(n.Header.Proposer, fmt.Errorf("block %d of term %d is invalid: %w", n.Header.Height, n.Header.Term, why))
}

// Rebase gives the state after the base, or after a later final block that the host got by other means.
func (c *Core[S]) Rebase(h cert.Header, certificate *pb.Certificate, state S) {
	base := newBase[S](h, certificate)
	base.State, base.judge, base.checked = state, state, true
	if certificate != nil {
		c.note(provenBy(certificate, &h))
	}
	c.moveBase(base)
}

// finalize makes a checked block final, with the target's certificate.
func (c *Core[S]) finalize(n *Node[S]) {
	first := len(c.out.Final)
	for m := n; m != c.tree.base; m = m.parent {
		c.out.Final = append(c.out.Final, m)
	}
	slices.Reverse(c.out.Final[first:])
	for _, m := range c.out.Final[first:] {
		m.parent = nil
		c.tree.remember(m)
	}
	n.Certificate = c.target.cert
	c.store(&pb.Record{Kind: &pb.Record_Commit{Commit: n.Certificate}})
	c.moveBase(n)
}

func (c *Core[S]) moveBase(base *Node[S]) {
	c.tree.rebase(base)
	c.moved = true
	c.dropTallies()
}
