package merkle

import (
	"crypto/sha256"
	"encoding/binary"
)

// AppendProof appends a proof of key's value, or of its absence: the page where the
// key belongs, then the split position and the sibling of each branch above it.
func (t Tree) AppendProof(proof, key []byte) []byte {
	if t.root == 0 {
		return proof
	}
	defer t.pin.keep()
	n, path := t.root.node(), make([]*node, 0, 48)
	for n.isBranch() {
		path = append(path, n)
		n.prefetchChildren()
		n = n.toward(key).node()
	}
	proof = appendSized(proof, n.page())
	for i := len(path) - 1; i >= 0; i-- {
		b := path[i]
		proof = binary.AppendUvarint(proof, uint64(b.bit()))
		proof = appendSummary(proof, b.child[1-bitAt(key, b.bit())].node())
	}
	return proof
}

// Verify checks a proof from Tree.AppendProof against root. It returns key's value,
// which lies within proof, or ok == false if the key is proved absent.
func Verify(root Hash, key, proof []byte) (value []byte, ok bool, err error) {
	if root == (Hash{}) && len(proof) == 0 {
		return nil, false, nil
	}
	r := reader{rest: proof}
	p, _ := r.page()
	if r.err != nil {
		return nil, false, r.err
	}
	// Every key of the page spells out the pivots above it.
	witness, _, _ := p.first()
	var buf [MaxKey + 1]byte
	hash, size := sha256.Sum256(p), int64(len(p))
	for limit := len(witness) * bitsPerByte; len(r.rest) > 0; {
		pos := int(r.number(MaxKey * bitsPerByte))
		other, otherSize := r.summary()
		if pos > limit {
			r.fail("its branches are out of order")
		}
		if r.err != nil {
			return nil, false, r.err
		}
		if pivot := appendPivot(buf[:0], witness, pos); bitAt(key, pos) == 0 {
			hash = branchHash(&hash, &other, size, otherSize, pivot)
		} else {
			hash = branchHash(&other, &hash, otherSize, size, pivot)
		}
		size, limit = size+otherSize, pos-1
	}
	if hash != root {
		return nil, false, invalid("the proof does not lead from this key to this root")
	}
	start, end, value := p.find(key)
	return value, start < end, nil
}
