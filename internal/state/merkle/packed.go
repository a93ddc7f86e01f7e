package merkle

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A packed proof says what Tree.AppendProof's does, in fewer bytes:
//
//	a bit for each split position, twice the length of the leaf plus 1 for a whole page, the leaf without its last zeros, the siblings
//
// The leaf is the key's value if that is alone in its page, and else the page.

// AppendPackedProof appends the packed proof of a key. The tree must not be empty.
func (t Tree) AppendPackedProof(packed, key []byte) []byte {
	defer t.pin.keep()
	leaf, path := t.descend(key, make([]*node, 0, usualDepth))
	positions := make([]byte, 0, 16)
	for _, b := range path {
		for len(positions) <= b.bit()/8 {
			positions = append(positions, 0)
		}
		positions[b.bit()/8] |= 1 << (b.bit() % 8)
	}
	whole := 1
	if first, value, rest := leaf.first(); len(rest) == 0 && bytes.Equal(first, key) {
		leaf, whole = value, 0
	}
	packed = binary.AppendUvarint(appendSized(packed, positions), uint64(2*len(leaf)+whole))
	packed = appendSized(packed, bytes.TrimRight(leaf, "\x00"))
	for _, b := range slices.Backward(path) {
		packed = appendSummary(packed, b.awayFrom(key))
	}
	return packed
}

// UnpackProof returns the proof for Verify, and the one root under which that holds.
func UnpackProof(key, packed []byte) (proof []byte, root Hash, err error) {
	r := reader{rest: packed}
	positions, length := r.sized(MaxKey*bitsPerByte/8+1), r.number(2*maxPage+1)
	leaf := make(page, length/2)
	if copy(leaf, r.sized(length/2)); length%2 == 0 {
		leaf = appendEntry(nil, key, leaf)
	}
	proof = appendSized(make([]byte, 0, len(leaf)+len(packed)), leaf)
	for pos := 8*len(positions) - 1; pos >= 0 && r.err == nil; pos-- {
		if sibling := r.rest; positions[pos/8]>>(pos%8)&1 != 0 {
			r.summary()
			proof = append(binary.AppendUvarint(proof, uint64(pos)), sibling[:len(sibling)-len(r.rest)]...)
		}
	}
	if len(r.rest) > 0 {
		r.fail("bytes follow its end")
	}
	if r.err != nil {
		return nil, Hash{}, r.err
	}
	_, root, err = climb(key, proof)
	return proof, root, err
}
