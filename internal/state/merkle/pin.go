package merkle

import (
	"runtime"
	"sync"

	"github.com/cairn-sdn/cairn/internal/mem/arena"
)

// A pin keeps one version's nodes from being freed. Every Tree, Batch, Assembler and Want refers to its pin,
// and the nodes are released once nothing does. So nobody outside this package can release a version early,
// or forget to.
//
// That leaves two rules inside it. Code that reads nodes keeps their pin alive until it has finished, and
// no slice of a node's bytes is handed to a caller.
type pin struct{ *pinnedRoots }

// pinnedRoots is the nodes that a pin stands for.
type pinnedRoots struct {
	mu sync.Mutex
	// draft is the root of a Batch's edits. Its dirty nodes are the pin's own. They count as no references to the
	// hashed nodes below them, so each of those lies under one of the roots in hashed.
	draft  ref
	hashed []ref
	room   [1]ref
}

// newPin takes over one reference to root.
func newPin(root ref) *pin {
	h := &pinnedRoots{room: [1]ref{root}}
	h.hashed = h.room[:]
	p := &pin{h}
	arena.Own(p, func(h *pinnedRoots) {
		w := takeWorkshop()
		defer w.leave()
		h.mu.Lock()
		defer h.mu.Unlock()
		w.dropAll(h.draft)
		w.release(h.hashed...)
	}, h)
	return p
}

// pinned returns the Tree that takes over one reference to root.
func pinned(root ref) Tree {
	if root == 0 {
		return Tree{}
	}
	return Tree{root, newPin(root)}
}

// keep is deferred by whatever reads the pin's nodes.
func (p *pin) keep() { runtime.KeepAlive(p) }

// setDraft notes the root of a Batch's edits, and takes over one reference to each hashed root.
func (p *pin) setDraft(draft ref, hashed ...ref) {
	defer p.keep()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.draft, p.hashed = draft, append(p.hashed, hashed...)
}

// settle takes over one reference to root, and releases all else.
func (p *pin) settle(w *workshop, root ref) {
	defer p.keep()
	p.mu.Lock()
	defer p.mu.Unlock()
	w.release(p.hashed...)
	p.draft, p.room[0], p.hashed = 0, root, p.room[:]
}
