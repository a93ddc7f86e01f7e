package merkle

import (
	"sync"

	"github.com/cairn-sdn/cairn/internal/prefetch"
)

// maxHints bounds one warming, past which the first paths would leave the cache again.
const maxHints = 256

// Hints lists keys that are about to be read, proved or edited.
type Hints struct {
	keys  []byte
	walks []walk
	pages []*node // where walks have ended
}

// A walk is a key on its way down.
type walk struct {
	at         *node
	start, end uint32
}

// Add lists a key, and reports whether there is room for more.
func (h *Hints) Add(key []byte) bool {
	if len(h.walks) < maxHints {
		start := len(h.keys)
		h.keys = append(h.keys, key...)
		h.walks = append(h.walks, walk{start: uint32(start), end: uint32(len(h.keys))})
	}
	return len(h.walks) < maxHints
}

var spareHints = sync.Pool{New: func() any { return new(Hints) }}

// Warm brings the paths of the keys that list adds, and their siblings, into this core's cache. One
// path is a chain of some twenty cache misses. Many are walked in step, so that theirs overlap.
func (t Tree) Warm(list func(*Hints)) {
	if t.root == nil {
		return
	}
	h := spareHints.Get().(*Hints)
	list(h)
	for i := range h.walks {
		h.walks[i].at = t.root
	}
	for walks := h.walks; len(walks) > 0; {
		walks = h.step(walks)
	}
	for _, n := range h.pages {
		n.prefetchPage()
	}
	clear(h.walks)
	clear(h.pages)
	h.keys, h.walks, h.pages = h.keys[:0], h.walks[:0], h.pages[:0]
	spareHints.Put(h)
}

// step takes each walk one level down, and returns those that go on.
func (h *Hints) step(walks []walk) []walk {
	going := walks[:0]
	for _, w := range walks {
		if w.at.kind == kindPage {
			h.pages = append(h.pages, w.at)
		} else {
			going = append(going, w)
		}
	}
	for i := range going { // The shorter this loop, the more of its misses overlap.
		going[i].at.prefetchChildren()
	}
	for i := range going {
		w := &going[i]
		w.at = w.at.toward(h.keys[w.start:w.end])
	}
	return going
}

// warmPiece fetches all that the piece of n shows, a level at a time, unless that is an outline.
// It takes scratch for the nodes, and returns it.
func warmPiece(n *node, nodes []*node) []*node {
	if n.size > pieceBytes {
		return nodes
	}
	nodes = append(nodes[:0], n)
	for i := 0; i < len(nodes); i++ {
		if n := nodes[i]; n.kind == kindPage {
			n.prefetchPage()
		} else {
			n.prefetchChildren()
			nodes = append(nodes, n.child[:]...)
		}
	}
	return nodes
}

// warmDiff fetches the paths on which two trees differ within r, a level at a time, as far as they have
// one shape. It gives up on a difference that is too wide to stay in the cache.
func warmDiff(before, after *node, r Range) {
	if before == after || before == nil || after == nil {
		return
	}
	var pairs [maxHints][2]*node // a ring
	pairs[0] = [2]*node{before, after}
	for head, tail := 0, 1; head < tail && tail-head < len(pairs); head++ {
		x, y := pairs[head%len(pairs)][0], pairs[head%len(pairs)][1]
		switch {
		case x.kind == kindPage && y.kind == kindPage:
			x.prefetchPage()
			y.prefetchPage()
		case x.kind == kindBranch && y.kind == kindBranch && x.bit == y.bit:
			for side, c := range x.child {
				if d := y.child[side]; c != d && r.enters(x, side) {
					c.prefetch()
					d.prefetch()
					pairs[tail%len(pairs)], tail = [2]*node{c, d}, tail+1
				}
			}
		}
	}
}

func (n *node) prefetchChildren() {
	n.child[0].prefetch()
	n.child[1].prefetch()
}

func (n *node) prefetchPage() { prefetch.Bytes(n.page()[:min(n.size, pageBytes)]) }
