package check

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// blockLength is the most that the batches of one cut may declare.
const blockLength = 32 << 10

// cut is what a block was made from.
type cut struct {
	*pb.Cut
	// after holds the lanes' positions after it, in the roster's order.
	after []position
}

// position is a place in a lane: its batches' number, their length, and a hash chain of their digests.
type position struct {
	count, end uint64
	link       hash
}

// checkCut checks that a final block's cut is its own, and takes up the lanes where its parent's left them.
func (c *checker) checkCut(r *roster, parent, b *block) {
	wire := new(pb.Cut)
	if wire.UnmarshalVT(b.body.Opening) != nil || b.Opening != sha256.Sum256(b.body.Opening) || len(wire.From) != len(r.Members) {
		c.violate(Cut, "%v does not hold the cut that its header names", b.Mark)
		return
	}
	c.count("cuts", 1)
	b.cut = &cut{Cut: wire}
	for _, p := range wire.From {
		at := position{count: p.GetCount(), end: p.GetEnd()}
		copy(at.link[:], p.GetLink())
		b.cut.after = append(b.cut.after, at)
	}
	follows, from := parent.hash, make([]position, len(r.Members))
	if parent.Mark.Term == b.Mark.Term && parent.cut != nil {
		follows, from = parent.Opening, parent.cut.after
	}
	switch {
	case b.Mark != mark{wire.Epoch, wire.Term, wire.Height} || b.Closing == 0 && b.Time != wire.Time:
		c.violate(Cut, "%v holds another block's cut", b.Mark)
	case !bytes.Equal(wire.Parent, follows[:]):
		c.violate(Cut, "the cut of %v does not follow its parent's", b.Mark)
	case !slices.Equal(b.cut.after, from):
		c.violate(Cut, "the cut of %v does not start where its parent left the lanes", b.Mark)
	}
	var length uint64
	for _, named := range wire.Batches {
		lane := slices.IndexFunc(r.Members, func(m *pb.Member) bool { return m.Id == named.GetOwner() })
		if length += uint64(named.GetLength()); lane < 0 || length > blockLength {
			c.violate(Cut, "the cut of %v is longer than a block, or names a stranger's batch", b.Mark)
			return
		}
		at := &b.cut.after[lane]
		*at = position{at.count + 1, at.end + uint64(named.Length), sha256.Sum256(slices.Concat(at.link[:], named.Digest))}
	}
}
