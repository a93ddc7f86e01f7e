package merkle

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/internal/mem/arena"
	"github.com/cairn-sdn/cairn/internal/mem/prefetch"
	"github.com/cairn-sdn/cairn/internal/signed/sha16"
)

// A workshop is what one goroutine needs to make, hash and free nodes.
type workshop struct {
	cells arena.Cache
	pileHasher
	// Scratch.
	entry, overfull page
	dying, orphans  []ref
	fetching        prefetch.List
	spot            spot
	// For groups.
	prefixes   prefixes
	top, parts []part
	ends       []int
	run        Run
	group      Batch
}

// idle holds the workshops that nobody is using. A sync.Pool would lose their cells.
var idle struct {
	sync.Mutex
	workshops []*workshop
}

const maxIdle = 64

func takeWorkshop() *workshop {
	idle.Lock()
	defer idle.Unlock()
	last := len(idle.workshops) - 1
	if last < 0 {
		return &workshop{pileHasher: pileHasher{hasher: sha16.New()}}
	}
	w := idle.workshops[last]
	idle.workshops = idle.workshops[:last]
	return w
}

func (w *workshop) leave() {
	idle.Lock()
	defer idle.Unlock()
	if len(idle.workshops) < maxIdle {
		idle.workshops = append(idle.workshops, w)
	} else {
		w.cells.Drain()
	}
}

func (w *workshop) newNode(k kind, lines int) (ref, *node) {
	r := ref(w.cells.Alloc(lines))
	n := r.node()
	n.shape, n.count, n.refs = uint64(k)|dirtyBit, 0, 1
	return r, n
}

// newPage returns a dirty page that holds a copy of the parts, and can grow to room bytes in place.
// They hold count entries, at least one.
func (w *workshop) newPage(count, room int, parts ...page) ref {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	lines := linesFor(max(size, room))
	r, n := w.newNode(kindPage, lines)
	n.child[0], n.count = ref(lines), uint32(count)
	n.setPageSize(size)
	rest := n.bytes(size)
	for _, part := range parts {
		rest = rest[copy(rest, part):]
	}
	return r
}

func (w *workshop) newBranch(pivot []byte, left, right ref) ref {
	r, n := w.newNode(kindBranch, linesFor(len(pivot)))
	n.shape |= uint64(pivotBit(pivot)) << bitShift
	n.child = [2]ref{left, right}
	copy(n.pivot(), pivot)
	n.total()
	return r
}

// branchAt joins two subtrees whose keys, key among them, first differ at pos.
func (w *workshop) branchAt(key []byte, pos int, left, right ref) ref {
	var buf [MaxKey + 1]byte
	return w.newBranch(appendPivot(buf[:0], key, pos), left, right)
}

// with returns a dirty branch that stands for r with other children.
func (w *workshop) with(r, left, right ref) ref {
	n := r.node()
	if !n.dirty() {
		old, lines := n, linesFor(len(n.pivot()))
		r, n = w.newNode(kindBranch, lines)
		if n.shape, n.data = old.shape|dirtyBit, old.data; lines > 1 {
			copy(n.pivot(), old.pivot())
		}
	}
	n.child = [2]ref{left, right}
	n.total()
	return r
}

// drop takes note that an edit has replaced a node. A hashed one stays for those who refer to it.
func (w *workshop) drop(r ref) {
	if r.node().dirty() {
		w.free(r)
	}
}

// dropAll is drop for a whole subtree.
func (w *workshop) dropAll(r ref) {
	if r == 0 || !r.node().dirty() {
		return
	}
	if n := r.node(); n.isBranch() {
		w.dropAll(n.child[0])
		w.dropAll(n.child[1])
	}
	w.free(r)
}

// releasedTogether is how many nodes are fetched at once, while as many others are released.
const releasedTogether = 128

// release takes a reference from hashed nodes, and frees all that nothing else refers to. It goes a level at a
// time, so that the cache misses overlap.
func (w *workshop) release(roots ...ref) {
	level := slices.DeleteFunc(append(w.dying[:0], roots...), func(r ref) bool { return r == 0 })
	for len(level) > 0 {
		next := w.orphans[:0]
		w.fetch(level[:min(len(level), releasedTogether)])
		for rest := level; len(rest) > 0; {
			now := rest[:min(len(rest), releasedTogether)]
			rest = rest[len(now):]
			w.fetch(rest[:min(len(rest), releasedTogether)])
			for _, r := range now {
				// Nobody can reach a node whose last reference is going, so that needs no atomic write.
				n := r.node()
				if atomic.LoadInt32(&n.refs) > 1 && atomic.AddInt32(&n.refs, -1) > 0 {
					continue
				}
				if n.isBranch() {
					next = append(next, n.child[0], n.child[1])
				}
				w.free(r)
			}
		}
		level, w.orphans = next, level
	}
	w.dying = level
}

func (w *workshop) fetch(nodes []ref) {
	for _, r := range nodes {
		w.fetching.Add(r.pointer())
	}
	w.fetching.Fetch()
}

var poisoning atomic.Bool

// PoisonFreedNodes has every byte of a freed node overwritten from now on, so that a test which reads one
// is sure to fail. Without it only the first cache line is, which already stops any walk that comes to the
// node. It is off because it writes to memory that freeing need not fetch: see journal/arena.md.
func PoisonFreedNodes() { poisoning.Store(true) }

func (w *workshop) free(r ref) {
	n := r.node()
	lines := n.lines()
	if *n = (node{}); poisoning.Load() {
		rest := n.bytes(lines*arena.Line - headBytes)
		for i := range rest {
			rest[i] = 0xdb
		}
	}
	w.cells.Free(arena.Ref(r), lines)
}
