package merkle

import (
	"bytes"
	"iter"
)

// Tree is one immutable version of the map. The zero Tree is empty. A version's memory is kept for as
// long as any copy of its Tree is. The keys and values that it returns are copies, for the caller to keep.
type Tree struct {
	root ref
	pin  *pin
}

// Root returns the hash that commits to every entry.
func (t Tree) Root() Hash {
	if t.root == 0 {
		return Hash{}
	}
	defer t.pin.keep()
	return t.root.node().hash
}

// Len returns the number of entries.
func (t Tree) Len() int {
	if t.root == 0 {
		return 0
	}
	defer t.pin.keep()
	return int(t.root.node().count)
}

// Size returns the bytes of all encoded entries.
func (t Tree) Size() int64 {
	if t.root == 0 {
		return 0
	}
	defer t.pin.keep()
	return t.root.node().size()
}

// Get returns the value stored under key. It is nil if, and only if, there is none.
func (t Tree) Get(key []byte) (value []byte, ok bool) { return t.GetInto([]byte{}, key) }

// GetInto is Get, and puts the value in room if it fits. room is not nil.
func (t Tree) GetInto(room, key []byte) (value []byte, ok bool) {
	defer t.pin.keep()
	if value, ok = t.root.find(key); !ok {
		return nil, false
	}
	return append(room[:0], value...), true
}

// Has reports whether a value is stored under key.
func (t Tree) Has(key []byte) bool {
	defer t.pin.keep()
	_, ok := t.root.find(key)
	return ok
}

func (r ref) find(key []byte) (value []byte, ok bool) {
	if r == 0 {
		return nil, false
	}
	n := r.node()
	for n.isBranch() {
		n = n.toward(key).node()
	}
	start, end, value := n.page().find(key)
	return value, start < end
}

// Count returns the number of entries in r, without visiting them.
func (t Tree) Count(r Range) int {
	if t.root == 0 {
		return 0
	}
	defer t.pin.keep()
	end := t.Len()
	if len(r.To) > 0 {
		end = t.root.node().rank(r.To)
	}
	return max(0, end-t.root.node().rank(r.From))
}

// rank counts the keys before key.
func (n *node) rank(key []byte) (before int) {
	for n.isBranch() {
		if left := n.child[0].node(); bytes.Compare(key, n.pivot()) < 0 {
			n = left
		} else {
			before += int(left.count)
			n = n.child[1].node()
		}
	}
	start, _, _ := n.page().find(key)
	count, _ := n.page()[:start].check()
	return before + count
}

// Scan yields the entries in r in key order.
func (t Tree) Scan(r Range) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if t.root != 0 {
			defer t.pin.keep()
			scan(t.root.node(), r, func(p page) bool { return page(bytes.Clone(p)).each(yield) })
		}
	}
}

type scanEnd int

const (
	scanFinished scanEnd = iota
	scanStopped          // by yield
	scanBlocked          // by a stub
)

// scan yields the parts of pages that lie in r.
func scan(n *node, r Range, yield func(page) bool) scanEnd {
	switch n.kind() {
	case kindStub:
		return scanBlocked
	case kindBranch:
		n.prefetchChildren()
		for side, c := range n.child {
			if r.enters(n, side) {
				if end := scan(c.node(), r, yield); end != scanFinished {
					return end
				}
			}
		}
	default:
		p := n.page()
		start, _, _ := p.find(r.From)
		if p = p[start:]; len(r.To) > 0 {
			end, _, _ := p.find(r.To)
			p = p[:end]
		}
		if !yield(p) {
			return scanStopped
		}
	}
	return scanFinished
}
