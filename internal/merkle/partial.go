package merkle

// A partial tree is a subtree with some parts replaced by stubs. Range proofs
// and pieces are both partial trees, written parent first:
//
//	kindPage, length, page | kindBranch, length, pivot, left, right | kindStub, hash, size

// An opener says whether a partial tree shows a child of a branch that it shows.
// It is asked in the order of the encoding.
type opener func(parent *node, side int) bool

func appendPartial(dst []byte, n *node, open opener) []byte {
	dst = append(dst, byte(n.kind))
	if n.kind == kindPage {
		return appendSized(dst, n.page())
	}
	dst = appendSized(dst, n.pivot())
	for side, c := range n.child {
		if open(n, side) {
			dst = appendPartial(dst, c, open)
		} else {
			dst = appendSummary(append(dst, byte(kindStub)), c)
		}
	}
	return dst
}

// decodePartial builds and hashes a partial tree, which shares no memory with data.
func decodePartial(data []byte) (*node, error) {
	r := reader{rest: data}
	n := r.subtree(-1)
	switch {
	case r.err != nil:
		return nil, r.err
	case len(r.rest) > 0:
		return nil, invalid("bytes follow its end")
	case n.kind == kindStub:
		return nil, invalid("it shows nothing")
	}
	return n, nil
}

// subtree reads the nodes below a branch that splits at parentBit. Positions
// rise on the way down, which bounds the depth.
func (r *reader) subtree(parentBit int) *node {
	var n *node
	switch kind(r.number(int64(kindStub))) {
	case kindStub:
		n = &node{kind: kindStub}
		n.hash, n.size = r.summary()
		return n
	case kindPage:
		p, count := r.page()
		if r.err != nil {
			return nil
		}
		n = newPage(count, 0, p)
	case kindBranch:
		pivot := r.sized(MaxKey)
		if len(pivot) == 0 || pivotBit(pivot) <= parentBit {
			r.fail("its branches are out of order")
			return nil
		}
		left, right := r.subtree(pivotBit(pivot)), r.subtree(pivotBit(pivot))
		if r.err != nil {
			return nil
		}
		if n = newBranch(pivot, left, right); n.size <= pageBytes || n.size > maxTreeBytes {
			r.fail("a branch has an impossible size")
		}
	default:
		r.fail("a node is of no known kind")
		return nil
	}
	n.seal()
	return n
}

// A slot is the place of one child in a branch.
type slot struct {
	parent *node
	side   int
}

func (s slot) node() *node { return s.parent.child[s.side] }

// stubs appends the slots below n that hold stubs, and reports whether n shows
// exactly what open asks for.
func stubs(dst []slot, n *node, open opener) (_ []slot, exact bool) {
	if n.kind != kindBranch {
		return dst, true
	}
	for side, c := range n.child {
		if open(n, side) == (c.kind == kindStub) {
			return dst, false
		}
		if c.kind == kindStub {
			dst = append(dst, slot{n, side})
		} else if dst, exact = stubs(dst, c, open); !exact {
			return dst, false
		}
	}
	return dst, true
}
