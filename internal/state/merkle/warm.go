package merkle

import (
	"sync"

	"github.com/cairn-sdn/cairn/internal/mem/prefetch"
)

// maxHints bounds one warming, past which the first paths would leave the cache again.
const maxHints = 256

// Hints lists keys that are about to be read, proved or edited.
type Hints struct {
	keys  []byte
	walks []walk
}

// A walk is a key on its way down.
type walk struct {
	at         ref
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
	defer t.pin.keep()
	h := spareHints.Get().(*Hints)
	list(h)
	for i := range h.walks {
		h.walks[i].at = t.root
	}
	for walks := h.walks; len(walks) > 0 && t.root != 0; {
		walks = h.step(walks)
	}
	h.keys, h.walks = h.keys[:0], h.walks[:0]
	spareHints.Put(h)
}

// step takes each walk one level down, and returns those that go on.
func (h *Hints) step(walks []walk) []walk {
	going, last := walks[:0], ref(0)
	for _, w := range walks {
		n := w.at.node()
		if w.at != last {
			last = w.at
			n.prefetchBelow()
		}
		if n.isBranch() {
			w.at = n.toward(h.keys[w.start:w.end])
			going = append(going, w)
		}
	}
	return going
}

// warmPiece fetches all that a piece shows and its counterpart lacks, a level at a time, unless it is an
// outline. It takes scratch, and returns it.
func warmPiece(piece counterparts, queue []counterparts) []counterparts {
	if piece.now.node().size() > pieceBytes {
		return queue
	}
	queue = append(queue[:0], piece)
	for i := 0; i < len(queue); i++ {
		c := queue[i]
		if c.same() {
			continue
		}
		n := c.now.node()
		if n.prefetchBelow(); n.isBranch() {
			left, right := slot{n, 0}.counterparts(c.before), slot{n, 1}.counterparts(c.before)
			prefetch.Pair(left.before.pointer(), right.before.pointer())
			queue = append(queue, left, right)
		}
	}
	return queue
}

// warmDiff fetches the paths on which two trees differ within r, a level at a time, as far as they have
// one shape. It gives up on a difference that is too wide to stay in the cache.
func warmDiff(before, after ref, r Range) {
	if before == after || before == 0 || after == 0 {
		return
	}
	var pairs [maxHints][2]ref // a ring
	pairs[0] = [2]ref{before, after}
	for head, tail := 0, 1; head < tail && tail-head < len(pairs); head++ {
		x, y := pairs[head%len(pairs)][0].node(), pairs[head%len(pairs)][1].node()
		x.prefetchBelow()
		y.prefetchBelow()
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

// prefetchBelow asks for the rest of a node whose first line is at hand, and for its children's first lines.
func (n *node) prefetchBelow() {
	if !n.isBranch() {
		prefetch.All(n.bytes(int(min(n.size(), pageBytes))))
		return
	}
	if n.prefetchChildren(); n.bit() >= len(n.data)*bitsPerByte {
		prefetch.All(n.pivot())
	}
}
