package consensus

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// justify applies rule 4 to a checked block of the present term.
func (c *Core[S]) justify(n *Node[S]) bool {
	switch {
	case n.justified || n.locked:
		n.justified = true
	case n.parent.Header.Term == n.Header.Term:
		n.justified = n.parent.justified
	case !n.unjustified:
		var opening pb.Opening
		if opening.UnmarshalVT(n.Block.Opening) == nil {
			_, err := c.verifyOpening(&opening, n.Header.Term, n.Header.Parent, n.Header.Height-1)
			n.justified = err == nil && !slices.ContainsFunc(opening.Handovers, func(v *pb.Vote) bool { return !current(n.parent, v) })
		}
		if n.unjustified = !n.justified; n.unjustified {
			c.voided = c.term
		}
	}
	return n.justified
}

// Voided reports whether the present term's first block has turned out not to be justified.
func (c *Core[S]) Voided() bool { return c.voided == c.term && c.term > 0 }

// CheckOpening checks all of the present term's opening that needs no view, and returns the time of the
// block that it follows, which has that hash and height. From then on the core fetches that block.
func (c *Core[S]) CheckOpening(opening *pb.Opening, parent ident.Hash, height uint64) (int64, error) {
	lock, err := c.verifyOpening(opening, c.term, parent, height)
	if err != nil || opening.Lock == nil {
		return c.tree.base.Header.Time, err
	}
	c.opened = provenBy(cert.Bare(opening.Lock), &lock)
	c.note(c.opened)
	return lock.Time, nil
}

func (c *Core[S]) verifyOpening(opening *pb.Opening, term uint64, parent ident.Hash, height uint64) (lock cert.Header, err error) {
	if err := c.roster.VerifyQuorum(opening.Handovers); err != nil {
		return lock, err
	}
	if opening.Lock != nil {
		if lock, err = c.roster.VerifyLock(opening.Lock); err != nil {
			return lock, err
		}
		if lock.Term >= term || lock.Height != height || lock.Hash() != parent {
			return lock, errors.New("it does not follow its prepare certificate")
		}
	}
	for _, v := range opening.Handovers {
		switch {
		case v.Kind != cert.Handover || v.Term != term:
			return lock, fmt.Errorf("member %d's vote is not its handover for this term", v.Member)
		case opening.Lock == nil && (v.LockTerm != 0 || !names(v, parent, height)), opening.Lock != nil && lockMark(v).After(lock.Mark()):
			return lock, errors.New("it does not follow a prepare certificate as high as those handed over")
		}
	}
	return lock, nil
}

func names(handover *pb.Vote, block ident.Hash, height uint64) bool {
	return ident.Hash(handover.Block) == block && handover.Height == height
}

// current reports whether a handover is from the incarnation that the state after a block names.
func current[S State](n *Node[S], handover *pb.Vote) bool {
	incarnation := n.judge.Incarnation(ident.Member(handover.Member))
	return handover.Stamp.GetIncarnation() == incarnation
}

func lockMark(handover *pb.Vote) cert.Mark {
	return cert.Mark{Epoch: handover.Epoch, Term: handover.LockTerm, Height: handover.Height}
}
