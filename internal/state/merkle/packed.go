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

// UnpackProof appends the proof for Verify to dst. It returns the one root under which that holds, and what Verify would then
// give: the key's value, or nil if it is absent.
func UnpackProof(dst, key, packed []byte) (proof []byte, root Hash, value []byte, err error) {
	r := reader{rest: packed}
	positions, length := r.sized(MaxKey*bitsPerByte/8+1), r.number(2*maxPage+1)
	head := make(page, 0, 32)
	if length%2 == 0 {
		head = append(binary.AppendUvarint(append(head, byte(len(key))), uint64(length/2)), key...)
	}
	leaf := r.sized(length / 2)
	proof = slices.Grow(dst, len(head)+int(length/2)+len(r.rest)+len(r.rest)/len(root)*2+binary.MaxVarintLen32)
	proof = append(binary.AppendUvarint(proof, uint64(len(head))+uint64(length/2)), head...)
	proof = append(append(proof, leaf...), make([]byte, int(length/2)-len(leaf))...)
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
		return nil, Hash{}, nil, r.err
	}
	p, root, err := climb(key, proof[len(dst):])
	if err != nil {
		return nil, Hash{}, nil, err
	}
	_, _, value = p.find(key)
	return proof, root, value, nil
}
