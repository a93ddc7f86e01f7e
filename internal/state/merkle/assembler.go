package merkle

import "sync"

// Assembler rebuilds the tree of a trusted root from pieces that untrusted peers
// send. Take each Want from Next, send its Request to any peer, and give the
// answer to Add; if that fails, ask another peer. Each piece may reveal more
// wants. All methods are safe for concurrent use, and Add does its hashing
// outside the lock.
type Assembler struct {
	base Tree

	mu          sync.Mutex
	tree        Tree // It has a stub for each open Want.
	queue       []*Want
	missing     int
	done, total int64
}

// Want is one piece that an Assembler lacks.
type Want struct {
	place place
	hash  Hash
	size  int64 // 0 for the root, whose size is not known
	into  slot  // zero for the root
	base  Tree  // the base's subtree at this place
	met   bool  // guarded by the Assembler's lock
}

// NewAssembler starts on the tree of root. What that tree shares with base,
// which may be empty, is reused and not fetched.
func NewAssembler(root Hash, base Tree) *Assembler {
	a := &Assembler{base: base}
	switch root {
	case Hash{}:
	case base.Root():
		a.tree, a.done, a.total = base, base.Size(), base.Size()
	default:
		a.queue, a.missing = []*Want{{hash: root, base: base}}, 1
	}
	return a
}

// Next hands out each Want once. It returns nil if all that are known so far
// have been handed out.
func (a *Assembler) Next() *Want {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.queue) == 0 {
		return nil
	}
	w := a.queue[0]
	a.queue = a.queue[1:]
	return w
}

// Request returns what to pass to a peer's Tree.Piece, in under 17 KiB.
func (w *Want) Request() []byte { return encodeRequest(w.place, w.held()) }

// Size returns the bytes of entries below the wanted place, or 0 for the root.
func (w *Want) Size() int64 { return w.size }

// held lists the base's subtrees at the wanted place, largest first.
func (w *Want) held() map[fingerprint]ref {
	if w.base.root == 0 || w.size > pieceBytes || w.size == 0 && w.base.Size() > pieceBytes {
		return nil // an outline takes no notice of them
	}
	defer w.base.pin.keep()
	refs := []ref{w.base.root}
	for i := 0; i < len(refs) && len(refs)+2 <= maxHeld; i++ {
		if n := refs[i].node(); n.isBranch() {
			n.prefetchChildren()
			refs = append(refs, n.child[:]...)
		}
	}
	held := make(map[fingerprint]ref, len(refs))
	for _, r := range refs {
		held[r.node().fingerprint()] = r
	}
	return held
}

// Add checks that piece is exactly the answer to w, and keeps it. After an error
// nothing has changed, and w is still to be fetched. A second right answer is ignored.
func (a *Assembler) Add(w *Want, piece []byte) error {
	if len(piece) > MaxPiece {
		return invalid("the piece is too large")
	}
	defer a.base.pin.keep()
	shop := takeWorkshop()
	defer shop.leave()
	shown, err := shop.decodePartial(piece)
	if err != nil {
		return err
	}
	defer shop.release(shown)
	n := shown.node()
	if n.hash != w.hash {
		return invalid("the piece does not belong at this place under this root")
	}
	held := w.held()
	holes, exact := stubs(nil, n, pieceOpener(n, held))
	if !exact {
		return invalid("the piece does not show what was asked for")
	}
	var wants []*Want
	gained := n.size()
	for _, s := range holes {
		stub := s.node()
		if have := held[stub.fingerprint()]; have != 0 && have.node().hash == stub.hash {
			shop.fill(s, have.retain())
			continue
		}
		p := s.place()
		if near := locate(a.base.root, p); near != 0 && near.node().hash == stub.hash {
			shop.fill(s, near.retain())
		} else {
			wants = append(wants, &Want{place: p, hash: stub.hash, size: stub.size(), into: s, base: Tree{near, a.base.pin}})
			gained -= stub.size()
		}
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case w.met:
		return nil
	case w.into.parent == nil:
		a.tree = pinned(shown.retain())
	default:
		shop.fill(w.into, shown.retain())
	}
	w.met, a.queue = true, append(a.queue, wants...)
	a.missing += len(wants) - 1
	a.done, a.total = a.done+gained, max(a.total, n.size())
	return nil
}

// Progress returns the bytes of entries held and, once the first piece is in, of the whole tree.
func (a *Assembler) Progress() (done, total int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.done, a.total
}

// Tree returns the tree once every piece is in.
func (a *Assembler) Tree() (t Tree, complete bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.missing > 0 {
		return Tree{}, false
	}
	if a.tree.root != 0 {
		recount(a.tree.root.node())
	}
	return a.tree, true
}

// recount fills in the counts that were unknown while a branch had stubs below it.
func recount(n *node) {
	if n.count == 0 {
		recount(n.child[0].node())
		recount(n.child[1].node())
		n.total()
	}
}
