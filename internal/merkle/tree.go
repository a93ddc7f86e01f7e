package merkle

import (
	"bytes"
	"iter"
)

// Tree is one immutable version of the map. The zero Tree is empty. The keys
// and values that it returns are its own memory: keep them, but never write to them.
type Tree struct{ root *node }

// Root returns the hash that commits to every entry.
func (t Tree) Root() Hash {
	if t.root == nil {
		return Hash{}
	}
	return t.root.hash
}

// Len returns the number of entries.
func (t Tree) Len() int {
	if t.root == nil {
		return 0
	}
	return int(t.root.count)
}

// Size returns the bytes of all encoded entries.
func (t Tree) Size() int64 {
	if t.root == nil {
		return 0
	}
	return t.root.size
}

// Get returns the value stored under key.
func (t Tree) Get(key []byte) (value []byte, ok bool) {
	n := t.root
	if n == nil {
		return nil, false
	}
	for n.kind == kindBranch {
		n = n.toward(key)
	}
	start, end, value := n.page().find(key)
	return value, start < end
}

// Count returns the number of entries in r, without visiting them.
func (t Tree) Count(r Range) int {
	end := t.Len()
	if len(r.To) > 0 {
		end = t.rank(r.To)
	}
	return max(0, end-t.rank(r.From))
}

// rank counts the keys before key.
func (t Tree) rank(key []byte) int {
	n, before := t.root, 0
	if n == nil {
		return 0
	}
	for n.kind == kindBranch {
		if bytes.Compare(key, n.pivot()) < 0 {
			n = n.child[0]
		} else {
			before += int(n.child[0].count)
			n = n.child[1]
		}
	}
	start, _, _ := n.page().find(key)
	count, _ := n.page()[:start].check()
	return before + count
}

// Scan yields the entries in r in key order.
func (t Tree) Scan(r Range) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if t.root != nil {
			scan(t.root, r, yield)
		}
	}
}

type scanEnd int

const (
	scanFinished scanEnd = iota
	scanStopped          // by yield
	scanBlocked          // by a stub
)

func scan(n *node, r Range, yield func(key, value []byte) bool) scanEnd {
	switch n.kind {
	case kindStub:
		return scanBlocked
	case kindBranch:
		for side, c := range n.child {
			if r.enters(n, side) {
				if end := scan(c, r, yield); end != scanFinished {
					return end
				}
			}
		}
	case kindPage:
		start, _, _ := n.page().find(r.From)
		for p := n.page()[start:]; len(p) > 0; {
			key, value, rest := p.first()
			if !r.endsAfter(key) {
				break
			}
			if !yield(key, value) {
				return scanStopped
			}
			p = rest
		}
	}
	return scanFinished
}
