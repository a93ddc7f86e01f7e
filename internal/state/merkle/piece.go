package merkle

import (
	"encoding/binary"
	"maps"
	"slices"
)

// A subtree of up to pieceBytes travels whole, less what the receiver holds. A
// larger one travels as an outline: up to outlineBranches of its branches, with
// stubs for subtrees to be fetched next. A tree of 500 MB takes two round trips.
const (
	pieceBytes      = 256 << 10
	outlineBranches = 4096
	maxHeld         = 4096
)

// MaxPiece bounds an answer in a transfer.
const MaxPiece = 2 << 20

// A place names a subtree in any version: one side of a pivot. The zero place is the root.
type place struct {
	pivot []byte
	side  int
}

func (s slot) place() place { return place{slices.Clone(s.parent.pivot()), s.side} }

// locate returns the subtree of n that holds the keys of p, and perhaps others.
func locate(r ref, p place) ref {
	if r == 0 || len(p.pivot) == 0 {
		return r
	}
	pos := pivotBit(p.pivot)
	for r.node().isBranch() && r.node().bit() < pos {
		r = r.node().toward(p.pivot)
	}
	if n := r.node(); n.isBranch() && n.bit() == pos {
		return n.child[p.side]
	}
	return r
}

// counterparts is a subtree, and what another version has at its place, if anything.
type counterparts struct{ now, before ref }

// counterparts pairs the slot's subtree with its counterpart in a subtree of another version.
func (s slot) counterparts(within ref) counterparts {
	return counterparts{s.parent.child[s.side], locate(within, place{s.parent.pivot(), s.side})}
}

func (c counterparts) same() bool {
	return c.now == c.before || c.before != 0 && c.now.node().hash == c.before.node().hash
}

// A fingerprint is how a receiver says that it holds a subtree. A collision only
// costs a round trip, since the stub that comes back has the whole hash.
type fingerprint uint32

func (n *node) fingerprint() fingerprint {
	return fingerprint(binary.LittleEndian.Uint32(n.hash[:]))
}

// pieceOpener is the one rule for what the piece of n shows. The receiver holds
// the sender to it, so a piece cannot be a trickle.
func pieceOpener(n *node, held map[fingerprint]ref) opener {
	if n.size() <= pieceBytes {
		return func(parent *node, side int) bool {
			_, ok := held[parent.child[side].node().fingerprint()]
			return !ok
		}
	}
	room := outlineBranches
	return func(parent *node, side int) bool {
		if room == 0 || parent.child[side].node().size() <= pieceBytes {
			return false
		}
		room--
		return true
	}
}

func encodeRequest(p place, held map[fingerprint]ref) []byte {
	b := append(appendSized(make([]byte, 0, 3+len(p.pivot)+4*len(held)), p.pivot), byte(p.side))
	for _, f := range slices.Sorted(maps.Keys(held)) {
		b = binary.LittleEndian.AppendUint32(b, uint32(f))
	}
	return b
}

// Piece answers a Want's request with a part of t, of at most MaxPiece bytes.
func (t Tree) Piece(request []byte) ([]byte, error) {
	r := reader{rest: request}
	p := place{pivot: r.sized(MaxKey), side: int(r.number(1))}
	if len(r.rest)%4 != 0 || len(r.rest) > 4*maxHeld {
		r.fail("a request's list of held subtrees has a wrong length")
	}
	if t.root == 0 {
		r.fail("an empty tree has no pieces")
	}
	if r.err != nil {
		return nil, r.err
	}
	held := make(map[fingerprint]ref, len(r.rest)/4)
	for f := range slices.Chunk(r.rest, 4) {
		held[fingerprint(binary.LittleEndian.Uint32(f))] = 0
	}
	defer t.pin.keep()
	piece := counterparts{now: locate(t.root, p)}
	warmPiece(piece, nil)
	n := piece.now.node()
	room := min(n.size(), pieceBytes) * 9 / 8
	return appendPartial(make([]byte, 0, room), n, pieceOpener(n, held)), nil
}
