package merkle

// A partial tree is a subtree with some parts replaced by stubs. Range proofs
// and pieces are both partial trees, written parent first:
//
//	kindPage, length, page | kindBranch, length, pivot, left, right | kindStub, hash, size

// An opener says whether a partial tree shows a child of a branch that it shows.
// It is asked in the order of the encoding.
type opener func(parent *node, side int) bool

func appendPartial(dst []byte, n *node, open opener) []byte {
	dst = append(dst, byte(n.kind()))
	if !n.isBranch() {
		return appendSized(dst, n.page())
	}
	dst = appendSized(dst, n.pivot())
	for side, c := range n.child {
		if open(n, side) {
			dst = appendPartial(dst, c.node(), open)
		} else {
			dst = appendSummary(append(dst, byte(kindStub)), c.node())
		}
	}
	return dst
}

// decodePartial builds and hashes a partial tree. The caller owns a reference to it.
func (w *workshop) decodePartial(data []byte) (ref, error) {
	r := reader{rest: data}
	root := w.decodeSubtree(&r, -1)
	switch {
	case r.err != nil:
	case len(r.rest) > 0:
		r.fail("bytes follow its end")
	case root.node().kind() == kindStub:
		r.fail("it shows nothing")
	default:
		return w.hashDirty(root), nil
	}
	w.dropAll(root)
	return 0, r.err
}

// decodeSubtree reads the dirty nodes below a branch that splits at parentBit. Positions rise on the way
// down, which bounds the depth. After an error it returns what is still to be dropped.
func (w *workshop) decodeSubtree(r *reader, parentBit int) ref {
	switch kind(r.number(int64(kindStub))) {
	case kindStub:
		stub, n := w.newNode(kindStub, 1)
		hash, size := r.summary()
		n.hash = hash
		n.setSize(size)
		return stub
	case kindPage:
		if p, count := r.page(); r.err == nil {
			return w.newPage(count, 0, p)
		}
	case kindBranch:
		pivot := r.sized(MaxKey)
		if len(pivot) == 0 || pivotBit(pivot) <= parentBit {
			r.fail("its branches are out of order")
			return 0
		}
		left, right := w.decodeSubtree(r, pivotBit(pivot)), w.decodeSubtree(r, pivotBit(pivot))
		if r.err != nil {
			w.dropAll(left)
			return right
		}
		branch := w.newBranch(pivot, left, right)
		if size := branch.node().size(); size <= pageBytes || size > maxTreeBytes {
			r.fail("a branch has an impossible size")
		}
		return branch
	default:
		r.fail("a node is of no known kind")
	}
	return 0
}

// A slot is the place of one child in a branch.
type slot struct {
	parent *node
	side   int
}

func (s slot) node() *node { return s.parent.child[s.side].node() }

// fill puts a subtree in the place of a stub, and takes over one reference to it.
func (w *workshop) fill(s slot, with ref) {
	w.release(s.parent.child[s.side])
	s.parent.child[s.side] = with
}

// stubs appends the slots below n that hold stubs, and reports whether n shows
// exactly what open asks for.
func stubs(dst []slot, n *node, open opener) (_ []slot, exact bool) {
	if !n.isBranch() {
		return dst, true
	}
	for side, child := range n.child {
		c := child.node()
		if open(n, side) == (c.kind() == kindStub) {
			return dst, false
		}
		if c.kind() == kindStub {
			dst = append(dst, slot{n, side})
		} else if dst, exact = stubs(dst, c, open); !exact {
			return dst, false
		}
	}
	return dst, true
}
