package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// office is a leader's state in its term.
type office struct {
	// barred is the last term in which the controller may have signed cuts before it restarted.
	barred    uint64
	handovers []*pb.Handover
	opened    bool
}

// Barred reports whether the controller leads the present term but will sign no cut in it.
func (c *Core[S]) Barred() bool {
	return c.Leader() == c.signer.ID && (!c.voting || c.term <= c.office.barred)
}

func (c *Core[S]) leading() bool { return c.Leader() == c.signer.ID && !c.Barred() }

func (c *Core[S]) onHandover(from ident.Member, h *pb.Handover) error {
	v := h.GetVote()
	if err := cert.CheckVote(v); err != nil {
		return err
	}
	if v.Kind != cert.Handover || ident.Member(v.Member) != from {
		return errors.New("malformed handover")
	}
	o := &c.office
	if v.Epoch != c.roster.Epoch || v.Term != c.term || !c.leading() || o.opened {
		return nil
	}
	// The sender may hold the incarnation that the lock calls for as well, and have missed the lock.
	if n := c.Checked(c.lock.hash); n != nil && c.lock.cert != nil && from != c.signer.ID && !current(n, v) {
		c.show(from, c.lock.cert, certificateMessage(c.lock.cert))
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
	if err := c.roster.VerifyVote(v); err != nil {
		return err
	}
	if v.LockTerm == 0 {
		if h.Lock != nil || lockMark(v).After(c.tree.base.Header.Mark()) {
			return errors.New("only the anchor is prepared in term 0")
		}
		return nil
	}
	lock, err := c.roster.VerifyLock(h.Lock)
	if err == nil && (lock.Mark() != lockMark(v) || lock.Hash() != ident.Hash(v.Block)) {
		return errors.New("it names another prepare certificate than it shows")
	}
	return err
}

// Opening is what a leader's first cut is built on.
type Opening struct {
	Handovers []*pb.Vote
	// Lock is as high as any that the handovers name. It is nil for the epoch's anchor.
	Lock *pb.Certificate
	// Header is that of the locked block.
	Header cert.Header
}

// Open returns the opening of a term that this controller leads, once, as soon as it has the handovers.
// It need not hold the locked block, so its duty does not grow with the work in flight.
func (c *Core[S]) Open() (Opening, bool) {
	o := &c.office
	// The leader's own handover comes back once the term is on its disk. From then on a restart
	// finds it barred, so it cannot open the term twice.
	if o.opened || !c.leading() || c.lock.mark.Term == c.term || !slices.Contains(o.handovers, c.turnover.own) {
		return Opening{}, false
	}
	// Voters judge the handovers by the view at the lock. A rejoin that this leader has yet to apply can
	// void one, and costs it the term. By then the next leader has had that much longer to apply it.
	known := c.tree.get(c.lock.hash)
	for known != nil && !known.checked {
		known = c.tree.nodes[known.Header.Parent]
	}
	known = cmp.Or(known, c.tree.base)
	opening := Opening{Lock: c.lock.cert, Header: c.tree.base.Header}
	for _, h := range o.handovers {
		if current(known, h.Vote) && (c.lock.cert != nil || names(h.Vote, c.lock.hash, c.lock.mark.Height)) {
			opening.Handovers = append(opening.Handovers, h.Vote)
		}
	}
	if len(opening.Handovers) < c.roster.Quorum() {
		return Opening{}, false
	}
	opening.Handovers, o.opened = opening.Handovers[:c.roster.Quorum()], true
	slices.SortFunc(opening.Handovers, func(a, b *pb.Vote) int { return cmp.Compare(a.Member, b.Member) })
	if c.lock.cert != nil {
		opening.Header, _ = cert.ParseHeader(c.lock.cert.Header) // It has been verified.
	}
	c.opened = c.lock
	return opening, true
}
