package consensus

import (
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// onBlock takes a block that was asked for. Its hash came from a lock, or from an honest member's vote.
func (c *Core[S]) onBlock(from ident.Member, b *pb.Block) error {
	// No hash covers the signature that blocks once had.
	n, err := newNode[S](&pb.Block{Header: b.GetHeader(), Entries: b.GetEntries(), Opening: b.GetOpening()})
	if err != nil {
		return err
	}
	if c.fetcher.wants[n.Hash] == nil && !c.fetcher.expects(n.Hash) || n.Header.Epoch != c.roster.Epoch || !c.tree.lacks(n) {
		return nil
	}
	if err := n.matchBody(); err != nil {
		return err
	}
	n.from = from
	c.tree.add(n)
	c.fetcher.arrived(n.Hash, &n.Header)
	return nil
}

// Content is the host's part of a block.
type Content[S State] struct {
	Entries [][]byte
	// EntriesHash is the cert.ListHash of the entries' ids.
	EntriesHash, Root, NextRoster ident.Hash
	Time                          int64
	State                         S
}

// child returns the header of the block with that content. After the epoch's end the content is ignored.
func (c *Core[S]) child(parent *Node[S], term uint64, cut ident.Hash, content *Content[S]) cert.Header {
	p := &parent.Header
	h := cert.Header{
		Epoch: c.roster.Epoch, Term: term, Height: p.Height + 1, Proposer: c.roster.Leader(term),
		Parent: parent.Hash, ParentRoot: p.Root, Opening: cut,
	}
	if parent.ends() {
		h.Closing = p.Closing + 1
		*content = Content[S]{EntriesHash: cert.ListHash(nil), Time: p.Time, Root: p.Root, NextRoster: p.NextRoster, State: parent.State}
	}
	h.Time, h.Entries, h.Root, h.NextRoster = content.Time, content.EntriesHash, content.Root, content.NextRoster
	h.Incarnation = parent.judge.Incarnation(h.Proposer)
	return h
}

// Newest returns the highest checked block of the present term, or nil.
func (c *Core[S]) Newest() *Node[S] {
	for _, n := range slices.Backward(c.tree.order) {
		if n.checked && n.Header.Term == c.term {
			return n
		}
	}
	if base := c.tree.base; base.checked && base.Header.Term == c.term {
		return base
	}
	return nil
}

// Checked returns the base or a block above it, if that has been checked, or else nil.
func (c *Core[S]) Checked(hash ident.Hash) *Node[S] {
	if n := c.tree.get(hash); n != nil && n.checked {
		return n
	}
	return nil
}

// HasRoom reports whether the host may make a child of a checked block in the present term. A full tree
// still takes each term's first block, so that a certificate can be made, which clears it.
func (c *Core[S]) HasRoom(parent *Node[S]) bool {
	return parent.Header.Term < c.term || !c.tree.full() && parent.Header.Height < c.lock.mark.Height+Reach
}

// Add takes the block that the host has made of a leader's cut, on top of a checked block. It returns
// the block, or nil if that can no longer become final.
func (c *Core[S]) Add(parent *Node[S], term uint64, cut []byte, content Content[S]) *Node[S] {
	if parent = c.Checked(parent.Hash); parent == nil {
		return nil
	}
	h := c.child(parent, term, ident.Sum(cut), &content)
	b := &pb.Block{Header: h.Bytes(), Entries: content.Entries, Opening: cut}
	n := &Node[S]{Block: b, Header: h, Hash: ident.Sum(b.Header), from: h.Proposer}
	if c.tree.lacks(n) {
		c.tree.add(n)
	}
	if n = c.tree.nodes[n.Hash]; n != nil && !n.checked {
		n.parent = parent
		c.accept(n, content.State)
	}
	return n
}

// Unchecked returns the blocks that came whole and that the host should check, parents first. It may start
// on their signatures at once, and calls Check on those that have a Parent.
func (c *Core[S]) Unchecked() []*Node[S] {
	c.settle()
	var list []*Node[S]
	for _, n := range c.tree.order {
		if n.checked || n.invalid || !n.needed {
			continue
		}
		if parent := c.tree.get(n.Header.Parent); parent != nil && parent.checked {
			n.parent, list = parent, append(list, n)
		} else if slices.Contains(list, parent) {
			list = append(list, n)
		}
		if len(list) == Reach {
			break
		}
	}
	return list
}

// Check takes what the host has made of the entries of a block that came whole. An error says that
// this is another block, which takes more than f liars to bring about.
func (c *Core[S]) Check(n *Node[S], content Content[S]) error {
	if c.tree.nodes[n.Hash] != n || n.checked {
		return nil
	}
	made := c.child(n.parent, n.Header.Term, n.Header.Opening, &content)
	if n.Vetted() {
		made.Pardon = n.Header.Pardon // An earlier release may have made it.
	}
	if made != n.Header {
		n.invalid = true
		return fmt.Errorf("block %d of term %d is invalid", n.Header.Height, n.Header.Term)
	}
	c.accept(n, content.State)
	return nil
}

func (c *Core[S]) accept(n *Node[S], state S) {
	n.State, n.judge, n.checked, c.tree.changed = state, state, true, true
	if n.ends() {
		n.judge = n.parent.judge
	}
	if !n.stored {
		n.stored = true
		c.store(&pb.Record{Kind: &pb.Record_Block{Block: n.Block}})
	}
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

// finalize makes a checked block final, with its commit certificate.
func (c *Core[S]) finalize(n *Node[S], certificate *pb.Certificate) {
	first := len(c.out.Final)
	for m := n; m != c.tree.base; m = m.parent {
		c.out.Final = append(c.out.Final, m)
	}
	slices.Reverse(c.out.Final[first:])
	for _, m := range c.out.Final[first:] {
		m.parent = nil
		c.tree.remember(m)
	}
	n.Certificate = certificate
	c.store(&pb.Record{Kind: &pb.Record_Commit{Commit: n.Certificate}})
	c.moveBase(n)
}

func (c *Core[S]) moveBase(base *Node[S]) {
	c.tree.rebase(base)
	c.moved = true
	c.dropTallies()
}
