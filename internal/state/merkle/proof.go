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
	p, path := t.descend(key, make([]*node, 0, usualDepth))
	proof = appendSized(proof, p)
	for i := len(path) - 1; i >= 0; i-- {
		b := path[i]
		proof = binary.AppendUvarint(proof, uint64(b.bit()))
		proof = appendSummary(proof, b.awayFrom(key))
	}
	return proof
}

const usualDepth = 48

// descend returns the page where key belongs, and appends the branches above it.
func (t Tree) descend(key []byte, path []*node) (page, []*node) {
	n := t.root.node()
	for n.isBranch() {
		path = append(path, n)
		n.prefetchChildren()
		n = n.toward(key).node()
	}
	return n.page(), path
}

func (n *node) awayFrom(key []byte) *node { return n.child[1-bitAt(key, n.bit())].node() }

// Verify checks a proof from Tree.AppendProof against root. It returns key's value,
// which lies within proof, or ok == false if the key is proved absent.
func Verify(root Hash, key, proof []byte) (value []byte, ok bool, err error) {
	if root == (Hash{}) && len(proof) == 0 {
		return nil, false, nil
	}
	p, reached, err := climb(key, proof)
	if err != nil {
		return nil, false, err
	}
	if reached != root {
		return nil, false, invalid("the proof does not lead from this key to this root")
	}
	start, end, value := p.find(key)
	return value, start < end, nil
}

// climb returns a proof's page, and the root that it leads to.
func climb(key, proof []byte) (page, Hash, error) {
	r := reader{rest: proof}
	p, _ := r.page()
	if r.err != nil {
		return nil, Hash{}, r.err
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
			return nil, Hash{}, r.err
		}
		if pivot := appendPivot(buf[:0], witness, pos); bitAt(key, pos) == 0 {
			hash = branchHash(&hash, &other, size, otherSize, pivot)
		} else {
			hash = branchHash(&other, &hash, otherSize, size, pivot)
		}
		size, limit = size+otherSize, pos-1
	}
	return p, hash, nil
}
