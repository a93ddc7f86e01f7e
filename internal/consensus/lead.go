package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/cert"
	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// office is a leader's state in its term.
type office[S State] struct {
	// barred is the last term in which the controller may have proposed before it restarted.
	barred    uint64
	handovers []*pb.Handover
	// waited counts the retries in this term.
	waited int
	// tip is the newest proposal.
	tip *Node[S]
}

// Proposal is the host's part of a block.
type Proposal[S State] struct {
	Entries    [][]byte
	IDs        []ident.Hash
	Time       int64
	Root       ident.Hash
	NextRoster ident.Hash
	State      S
}

// Barred reports whether the controller leads the present term but will not propose in it.
func (c *Core[S]) Barred() bool {
	return c.Leader() == c.signer.ID && (!c.voting || c.term <= c.office.barred)
}

func (c *Core[S]) leading() bool { return c.Leader() == c.signer.ID && !c.Barred() }

func (c *Core[S]) onHandover(from ident.Member, h *pb.Handover) error {
	v := h.GetVote()
	if err := cert.CheckVote(v); err != nil {
		return err
	}
	if v.Kind != cert.Handover || ident.Member(v.Member) != from || (len(h.Prepared) != 0 && len(h.Prepared) != len(ident.Hash{})) {
		return errors.New("malformed handover")
	}
	o := &c.office
	if v.Epoch != c.roster.Epoch || v.Term != c.term || !c.leading() || o.tip != nil {
		return nil
	}
	i := slices.IndexFunc(o.handovers, func(held *pb.Handover) bool { return held.Vote.Member == v.Member })
	if i >= 0 && o.handovers[i].Vote.Stamp.GetIncarnation() == v.Stamp.GetIncarnation() {
		return nil
	}
	if err := c.checkHandover(h); err != nil {
		return fmt.Errorf("a handover for term %d: %w", v.Term, err)
	}
	if i >= 0 {
		o.handovers = slices.Delete(o.handovers, i, i+1)
	}
	o.handovers, c.tree.changed = append(o.handovers, h), true
	if h.Lock != nil {
		c.note(proven{h.Lock, lockMark(v), ident.Hash(v.Block)})
	}
	return nil
}

func (c *Core[S]) checkHandover(h *pb.Handover) error {
	v := h.Vote
	if err := cert.VerifyVote(c.roster.Cluster, c.roster.Key(ident.Member(v.Member)), v); err != nil {
		return err
	}
	if v.LockTerm == 0 {
		if h.Lock != nil || lockMark(v).After(c.tree.base.Header.Mark()) {
			return errors.New("only the anchor is a lock of term 0")
		}
		return nil
	}
	lock, err := c.roster.VerifyLock(h.Lock)
	if err == nil && (lock.Mark() != lockMark(v) || lock.Hash() != ident.Hash(v.Block)) {
		return errors.New("it names another lock than it shows")
	}
	return err
}

// needHandedOverBlocks needs the blocks that were in flight, so that they keep their place.
func (c *Core[S]) needHandedOverBlocks() {
	if c.office.tip != nil {
		return
	}
	for _, h := range c.office.handovers {
		if len(h.Prepared) > 0 && !c.holds(h) {
			c.need(ident.Hash(h.Prepared), want{holders: []ident.Member{ident.Member(h.Vote.Member)}})
		}
	}
}

// holds reports whether the leader has checked the newest block that a handover's sender prepared.
func (c *Core[S]) holds(h *pb.Handover) bool {
	if len(h.Prepared) == 0 || ident.Hash(h.Prepared) == ident.Hash(h.Vote.Block) {
		return true
	}
	hash := ident.Hash(h.Prepared)
	if n := c.tree.get(hash); n != nil {
		return n.checked
	}
	_, final := c.tree.find(hash)
	return final
}

// Tip returns the block that the controller may now propose a child of, or nil. A term's first block
// is due at once; the host decides when the others are.
func (c *Core[S]) Tip() (parent *Node[S], first bool) {
	c.settle()
	if !c.leading() {
		return nil, false
	}
	if tip := c.office.tip; tip != nil {
		// Another process with this key can have the tip dropped as a fork, and fetched again unchecked.
		if parent = c.tree.get(tip.Hash); parent == nil || !parent.checked || tip.Header.Height >= c.tree.base.Header.Height+Window || c.tree.full() {
			return nil, false
		}
		return parent, false
	}
	parent, _ = c.planOpening()
	return parent, parent != nil
}

// planOpening picks the parent of the term's first block, and the handovers that justify it. It
// waits a little for the blocks that were in flight, and then does without those it has not got.
func (c *Core[S]) planOpening() (*Node[S], []*pb.Handover) {
	o, locked := &c.office, c.tree.get(c.lock.hash)
	held := 0
	for _, h := range o.handovers {
		if c.holds(h) {
			held++
		}
	}
	// The leader's own handover comes back once the term is on its disk. From then on a restart
	// finds it barred, so it cannot open the term twice.
	onDisk := slices.ContainsFunc(o.handovers, func(h *pb.Handover) bool { return h == c.turnover.own })
	if !onDisk || locked == nil || !locked.checked || (held < c.roster.Quorum() && o.waited == 0) {
		return nil, nil
	}
	parent := locked
	for _, n := range c.tree.order {
		// No honest leader had more than a window in flight, and voters may have no room for what a liar had.
		if n.Header.Height > locked.Header.Height+Window || c.tree.crowded() {
			break
		}
		// A time that was set back may by now be too early for the voters that have not checked it.
		if n.checked && n.Header.Term < c.term && n.Header.Mark().After(parent.Header.Mark()) && n.descends(locked.Hash) && !n.setsTimeBack(locked) {
			parent = n
		}
	}
	// A rejoin in flight can void a handover, so step back until a quorum of them count.
	for ; ; parent = parent.parent {
		valid := slices.DeleteFunc(slices.Clone(o.handovers), func(h *pb.Handover) bool { return !current(parent, h.Vote) })
		if incarnation, _ := parent.judge.Stamp(c.signer.ID); incarnation == c.incarnation && len(valid) >= c.roster.Quorum() {
			return parent, valid[:c.roster.Quorum()]
		}
		if parent == locked || len(o.handovers) < c.roster.Quorum() {
			return nil, nil
		}
	}
}

// encodeOpening shows the leader's own lock, which is as high as any that it was handed.
func encodeOpening(handovers []*pb.Handover, lock *pb.Certificate) []byte {
	slices.SortFunc(handovers, func(a, b *pb.Handover) int { return cmp.Compare(a.Vote.Member, b.Vote.Member) })
	opening := pb.Opening{Lock: lock}
	for _, h := range handovers {
		opening.Handovers = append(opening.Handovers, h.Vote)
	}
	b, _ := opening.MarshalVT() // It never fails.
	return b
}

// Propose makes a child of the block that Tip has just returned, and sends it to everyone. If that
// block ends the epoch, or follows one that does, p is ignored.
func (c *Core[S]) Propose(parent *Node[S], p Proposal[S]) {
	b, ph := &pb.Block{}, &parent.Header
	if c.office.tip == nil {
		_, handovers := c.planOpening()
		b.Opening = encodeOpening(handovers, c.lock.cert)
	}
	h := cert.Header{
		Epoch: c.roster.Epoch, Term: c.term, Height: ph.Height + 1, Proposer: c.signer.ID,
		Parent: parent.Hash, ParentRoot: ph.Root, Opening: openingHash(b.Opening),
	}
	if !ph.NextRoster.IsZero() {
		h.Closing = ph.Closing + 1
		p = Proposal[S]{Time: ph.Time, Root: ph.Root, NextRoster: ph.NextRoster, State: parent.State}
	}
	h.Time, h.Entries, h.Root, h.NextRoster = p.Time, cert.ListHash(p.IDs), p.Root, p.NextRoster
	h.Incarnation, h.Pardon = parent.judge.Stamp(c.signer.ID)
	b.Header, b.Entries = h.Bytes(), p.Entries
	b.Signature = c.signer.SignHeader(b.Header)

	n := &Node[S]{Block: b, Header: h, Hash: ident.Sum(b.Header), IDs: p.IDs, parent: parent, from: c.signer.ID, justified: true}
	c.tree.add(n)
	c.Accept(n, p.State)
	c.send(c.others, blockMessage(b))
	c.office.tip = n
}
