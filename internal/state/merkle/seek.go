package merkle

import "bytes"

// Near returns a part of the tree that has all the keys in r, and perhaps others, for many reads in one small range.
// It has no root and no proofs.
func (t Tree) Near(r Range) Tree {
	defer t.pin.keep()
	for t.root != 0 && t.root.node().isBranch() {
		switch n := t.root.node(); {
		case !r.enters(n, 0):
			t.root = n.child[1]
		case !r.enters(n, 1):
			t.root = n.child[0]
		default:
			return t
		}
	}
	return t
}

// Seek returns the first entry from a key on, or nil.
func (t Tree) Seek(from []byte) (key, value []byte) {
	defer t.pin.keep()
	for at := t.root; at != 0; {
		n, right := at.node(), ref(0)
		for n.isBranch() {
			if bytes.Compare(from, n.pivot()) < 0 {
				n, right = n.child[0].node(), n.child[1]
			} else {
				n = n.child[1].node()
			}
		}
		if start, _, _ := n.page().find(from); start < len(n.page()) {
			key, value, _ = n.page()[start:].first()
			return bytes.Clone(key), bytes.Clone(value)
		}
		at = right
	}
	return nil, nil
}
