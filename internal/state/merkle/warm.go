package merkle

import (
	"sync"
	"unsafe"

	"github.com/cairn-sdn/cairn/internal/mem/arena"
	"github.com/cairn-sdn/cairn/internal/mem/prefetch"
)

// maxHints bounds one warming, past which the first paths would leave the cache again.
const maxHints = 384

// Hints lists keys that are about to be read, proved or edited.
type Hints struct {
	root     ref
	keys     []byte
	walks    []walk
	fetching prefetch.List
}

// A walk is a key on its way down.
type walk struct {
	at         ref
	start, end uint32
}

// Add lists a key, and reports whether there is room for more.
func (h *Hints) Add(key []byte) bool { return h.add(h.root, key) }

func (h *Hints) add(from ref, key []byte) bool {
	if from != 0 && len(h.walks) < maxHints {
		start := len(h.keys)
		h.keys = append(h.keys, key...)
		h.walks = append(h.walks, walk{from, uint32(start), uint32(len(h.keys))})
	}
	return len(h.walks) < maxHints
}

var spareHints = sync.Pool{New: func() any { return new(Hints) }}

// Warm brings the paths of the keys that list adds, and their siblings, into this core's cache. One
// path is a chain of some twenty cache misses. Many are walked in step, so that theirs overlap.
func (t Tree) Warm(list func(*Hints)) {
	defer t.pin.keep()
	h := spareHints.Get().(*Hints)
	h.root = t.root
	list(h)
	h.fetch()
	spareHints.Put(h)
}

// fetch takes the walks down, a level at a time, and forgets them.
func (h *Hints) fetch() {
	for walks := h.walks; len(walks) > 0; h.fetching.Fetch() {
		going := walks[:0]
		for _, w := range walks {
			n := w.at.node()
			if n.listBelow(&h.fetching); n.isBranch() {
				w.at = n.toward(h.keys[w.start:w.end])
				going = append(going, w)
			}
		}
		walks = going
	}
	h.keys, h.walks = h.keys[:0], h.walks[:0]
}

// warmPiece fetches all that a piece shows and its counterpart lacks, a level at a time, unless it is an
// outline. It takes scratch, and returns it.
func warmPiece(piece counterparts, queue []counterparts) []counterparts {
	if piece.now.node().size() > pieceBytes {
		return queue
	}
	var fetching prefetch.List
	queue = append(queue[:0], piece)
	for i, level := 0, 1; i < len(queue); i++ {
		if i == level {
			fetching.Fetch()
			level = len(queue)
		}
		c := queue[i]
		if c.same() {
			continue
		}
		n := c.now.node()
		if n.listBelow(&fetching); n.isBranch() {
			left, right := slot{n, 0}.counterparts(c.before), slot{n, 1}.counterparts(c.before)
			fetching.Add(left.before.pointer())
			fetching.Add(right.before.pointer())
			queue = append(queue, left, right)
		}
	}
	fetching.Fetch()
	return queue
}

// warmDiff fetches the paths on which two trees differ within r, a level at a time, as far as they have
// one shape. It gives up on a difference that is too wide to stay in the cache.
func warmDiff(before, after ref, r Range) {
	if before == after || before == 0 || after == 0 {
		return
	}
	var (
		pairs    [256][2]ref // a ring
		fetching prefetch.List
	)
	defer fetching.Fetch()
	pairs[0] = [2]ref{before, after}
	for head, level, tail := 0, 1, 1; head < tail && tail-head < len(pairs); head++ {
		if head == level {
			fetching.Fetch()
			level = tail
		}
		x, y := pairs[head%len(pairs)][0].node(), pairs[head%len(pairs)][1].node()
		x.listBelow(&fetching)
		y.listBelow(&fetching)
		if x.isBranch() && y.isBranch() && x.bit() == y.bit() {
			for side, c := range x.child {
				if d := y.child[side]; c != d && r.enters(x, side) {
					pairs[tail%len(pairs)], tail = [2]ref{c, d}, tail+1
				}
			}
		}
	}
}

func (n *node) prefetchChildren() { prefetch.Pair(n.child[0].pointer(), n.child[1].pointer()) }

// listBelow asks for the rest of a node whose first line is at hand, and lists its children's first lines.
func (n *node) listBelow(l *prefetch.List) {
	rest := int(min(n.size(), pageBytes))
	if n.isBranch() {
		l.Add(n.child[0].pointer())
		l.Add(n.child[1].pointer())
		rest = len(n.pivot())
	}
	if rest > len(n.data) {
		prefetch.Span(unsafe.Add(unsafe.Pointer(n), arena.Line), rest-len(n.data))
	}
}
