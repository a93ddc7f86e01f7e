package lanes

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The parts of an encoded cut take no more than this many bytes, so a leader cannot pad what others store.
const (
	cutHeadSize  = 112
	positionSize = 60
	cutBatchSize = 48
	handoverSize = 320 // with its signer's part of the lock
	lockHeadSize = cert.HeaderSize + 16
	mostCutBytes = cutHeadSize + lockHeadSize + cert.MaxMembers*(positionSize+handoverSize) + cutBatchSize*int(BlockLength/MinLength)
)

// Cut is a decoded cut. It is immutable.
type Cut struct {
	Wire *pb.Cut
	// Hash is that of the encoding, and Parent that of the cut before, or of the locked block.
	Hash, Parent ident.Hash
	// From and To are the lanes' positions before and after, in the roster's order.
	From, To []Position
	Batches  []ID
	Length   evidence.Work
}

// Opens reports whether the cut is the first of its term.
func (c *Cut) Opens() bool { return len(c.Wire.Handovers) > 0 }

// ParseCut decodes a cut, and checks all that needs no other cut and no signature. The result refers to raw.
func ParseCut(roster *cert.Roster, raw []byte) (*Cut, error) {
	if len(raw) > mostCutBytes {
		return nil, fmt.Errorf("a proposal has %d bytes; the limit is %d", len(raw), mostCutBytes)
	}
	wire := new(pb.Cut)
	if err := wire.UnmarshalVTUnsafe(raw); err != nil {
		return nil, fmt.Errorf("malformed proposal: %w", err)
	}
	c := &Cut{Wire: wire, Hash: ident.Sum(raw)}
	size := cutHeadSize + roster.N()*positionSize + len(wire.Batches)*cutBatchSize
	if c.Opens() {
		size += lockHeadSize + roster.Quorum()*handoverSize
	}
	if len(raw) > size || len(wire.From) != roster.N() || len(wire.Parent) != len(c.Parent) || wire.Lock != nil && !c.Opens() {
		return nil, errors.New("malformed proposal")
	}
	c.Parent = ident.Hash(wire.Parent)
	if err := c.readPositions(); err != nil {
		return nil, err
	}
	return c, c.readBatches(roster)
}

func (c *Cut) readPositions() error {
	c.From = make([]Position, len(c.Wire.From))
	for i, p := range c.Wire.From {
		c.From[i] = Position{Count: p.GetCount(), End: p.GetEnd()}
		if copy(c.From[i].Link[:], p.GetLink()); c.Opens() && c.From[i] != (Position{}) {
			return errors.New("a term's first proposal does not start with empty lanes")
		}
	}
	c.To = slices.Clone(c.From)
	return nil
}

func (c *Cut) readBatches(roster *cert.Roster) error {
	c.Batches = make([]ID, len(c.Wire.Batches))
	for i, b := range c.Wire.Batches {
		lane := indexOf(roster, ident.Member(b.GetOwner()))
		if lane < 0 || !validLength(b.Length) || len(b.Digest) != len(ident.Hash{}) {
			return errID
		}
		c.Batches[i] = ID{ident.Member(b.Owner), c.To[lane], evidence.Work(b.Length), ident.Hash(b.Digest)}
		c.To[lane], c.Length = c.Batches[i].To(), c.Length+c.Batches[i].Length
	}
	if c.Length > BlockLength {
		return fmt.Errorf("a proposal has length %d; the limit is %d", c.Length, BlockLength)
	}
	return nil
}

// SignCut encodes a cut and signs it.
func SignCut(signer cert.Signer, c *pb.Cut) *pb.SignedCut {
	raw, _ := c.MarshalVT() // It never fails.
	return &pb.SignedCut{Cut: raw, Signature: signer.SignHeader(proposal(signer.ID, c, ident.Sum(raw)))}
}

// proposal returns what a leader signs for a cut. It has the form of a block's header, so that two rival
// cuts make the same proof as two rival blocks did, and every client can check it.
func proposal(leader ident.Member, c *pb.Cut, hash ident.Hash) []byte {
	h := cert.Header{
		Epoch: c.Epoch, Term: c.Term, Height: c.Height, Time: c.Time, Opening: hash,
		Proposer: leader, Incarnation: c.Stamp.GetIncarnation(), Pardon: c.Stamp.GetPardon(),
	}
	return h.Bytes()
}

// WirePositions encodes the positions for a cut.
func WirePositions(positions []Position) []*pb.LanePosition {
	all, list := make([]pb.LanePosition, len(positions)), make([]*pb.LanePosition, len(positions))
	for i := range positions {
		if p := &positions[i]; p.Count > 0 {
			all[i].Count, all[i].End, all[i].Link = p.Count, p.End, p.Link[:]
		}
		list[i] = &all[i]
	}
	return list
}

func indexOf(roster *cert.Roster, id ident.Member) int {
	for i := range roster.Members {
		if roster.Members[i].ID == id {
			return i
		}
	}
	return -1
}
