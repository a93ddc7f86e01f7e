package merkle

import (
	"bytes"
	"iter"
)

// Change is a key whose value differs between two trees. Old or New is nil if,
// and only if, the key is absent from that tree.
type Change struct{ Key, Old, New []byte }

// clone copies a change into one piece of memory.
func (c Change) clone() Change {
	room := make([]byte, 0, len(c.Key)+len(c.Old)+len(c.New))
	for _, part := range [...]*[]byte{&c.Key, &c.Old, &c.New} {
		if *part != nil {
			room = append(room, *part...)
			*part, room = room[:len(room):len(room)], room[len(room):]
		}
	}
	return c
}

// Diff yields what changed in r from before to after, in key order. It skips
// equal subtrees, so its cost follows the number of changes.
func Diff(before, after Tree, r Range) iter.Seq[Change] {
	return func(yield func(Change) bool) {
		BorrowDiff(before, after, r)(func(c Change) bool { return yield(c.clone()) })
	}
}

// BorrowDiff is Diff without the copies. A change's bytes are the trees' own, and may be read only until the next is yielded or the loop ends.
func BorrowDiff(before, after Tree, r Range) iter.Seq[Change] {
	return func(yield func(Change) bool) {
		defer before.pin.keep()
		defer after.pin.keep()
		warmDiff(before.root, after.root, r)
		a, b := newCursor(before, r), newCursor(after, r)
		for {
			align(&a, &b)
			if len(a.page) == 0 && len(b.page) == 0 {
				return
			}
			c := takeLeast(&a, &b)
			if !r.endsAfter(c.Key) {
				return
			}
			same := c.Old != nil && c.New != nil && bytes.Equal(c.Old, c.New)
			if !same && bytes.Compare(c.Key, r.From) >= 0 && !yield(c) {
				return
			}
		}
	}
}

// A cursor holds what is left of a tree: the rest of a page, then a stack of subtrees.
type cursor struct {
	page  page
	stack []ref
	keys  Range
}

func newCursor(t Tree, r Range) cursor {
	c := cursor{keys: r, stack: make([]ref, 0, 32)}
	if t.root != 0 {
		c.stack = append(c.stack, t.root)
	}
	return c
}

// next returns the subtree at the cursor, or nil inside a page and at the end.
func (c *cursor) next() *node {
	if len(c.page) > 0 || len(c.stack) == 0 {
		return nil
	}
	return c.stack[len(c.stack)-1].node()
}

func (c *cursor) skip() { c.stack = c.stack[:len(c.stack)-1] }

func (c *cursor) open() {
	n := c.next()
	c.skip()
	if !n.isBranch() {
		c.page = n.page()
		return
	}
	for side := 1; side >= 0; side-- {
		if c.keys.enters(n, side) {
			c.stack = append(c.stack, n.child[side])
		}
	}
}

// align passes over what a and b share, until each is in a page or at its end.
func align(a, b *cursor) {
	for {
		switch x, y := a.next(), b.next(); {
		case x == nil && y == nil:
			return
		case x != nil && y != nil && (x == y || x.hash == y.hash):
			a.skip()
			b.skip()
		case y == nil || x != nil && x.size() >= y.size():
			a.open()
		default:
			b.open()
		}
	}
}

// takeLeast consumes the least key of two aligned cursors.
func takeLeast(a, b *cursor) (c Change) {
	order := len(b.page) - len(a.page) // if one has ended, the other goes first
	if len(a.page) > 0 && len(b.page) > 0 {
		x, _, _ := a.page.first()
		y, _, _ := b.page.first()
		order = bytes.Compare(x, y)
	}
	if order <= 0 {
		c.Key, c.Old, a.page = a.page.first()
	}
	if order >= 0 {
		c.Key, c.New, b.page = b.page.first()
	}
	return c
}
