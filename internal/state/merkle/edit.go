package merkle

import (
	"bytes"
	"slices"

	"github.com/cairn-sdn/cairn/internal/mem/arena"
)

// A spot is where a key is, or belongs.
type spot struct {
	key []byte
	// path has the branches from the root down to the page. In an empty tree there is no page.
	path []ref
	page ref
	// The key's entry lies from start to end in the page. They are equal if there is none.
	start, end int
}

// seek finds the spot of a key below r, and returns its value.
func (s *spot) seek(r ref, key []byte) (value []byte, ok bool) {
	s.key, s.path, s.page = append(s.key[:0], key...), s.path[:0], r
	if r == 0 {
		return nil, false
	}
	path, n := s.path, r.node()
	for n.isBranch() {
		path, r = append(path, r), n.toward(key)
		n = r.node()
	}
	s.path, s.page = path, r
	s.start, s.end, value = n.page().find(key)
	return value, s.start < s.end
}

// Each function from here on returns what becomes of a subtree. It changes dirty nodes in place or drops
// them, and copies hashed ones.

// edit replaces the entry at the spot that was sought last. An empty entry removes it, and then it
// must be there.
func (w *workshop) edit(entry page) (edited ref) {
	s := &w.spot
	if s.page == 0 {
		return w.newPage(1, 0, entry)
	}
	depth, pos := len(s.path), 0
	if s.start == s.end { // A new key may part from the others above their page.
		neighbour, _, _ := s.page.node().page().first()
		for pos = firstDiff(s.key, neighbour); depth > 0 && s.path[depth-1].node().bit() > pos; {
			depth--
		}
	}
	if depth < len(s.path) {
		pair := [2]ref{s.path[depth], s.path[depth]}
		pair[bitAt(s.key, pos)] = w.newPage(1, 0, entry)
		edited = w.branchAt(s.key, pos, pair[0], pair[1])
	} else {
		edited = w.editPage(s.page, s.start, s.end, entry)
	}
	for _, r := range slices.Backward(s.path[:depth]) {
		n := r.node()
		pair := n.child
		pair[bitAt(s.key, n.bit())] = edited
		edited = w.rejoin(r, pair[0], pair[1])
	}
	return edited
}

// prune removes the keys below r that start with prefix. There is at least one.
func (w *workshop) prune(r ref, prefix []byte) ref {
	n := r.node()
	if n.isBranch() {
		if n.bit() >= len(prefix)*bitsPerByte {
			w.dropAll(r)
			return 0
		}
		pair, side := n.child, bitAt(prefix, n.bit())
		pair[side] = w.prune(pair[side], prefix)
		return w.rejoin(r, pair[0], pair[1])
	}
	defer w.drop(r)
	kept, count := w.overfull[:0], 0
	for rest := n.page(); len(rest) > 0; {
		var key, value []byte
		if key, value, rest = rest.first(); !bytes.HasPrefix(key, prefix) {
			kept, count = appendEntry(kept, key, value), count+1
		}
	}
	if w.overfull = kept; count == 0 {
		return 0
	}
	return w.newPage(count, 0, kept)
}

// rejoin returns what becomes of a branch when its children change, or go.
func (w *workshop) rejoin(r, left, right ref) ref {
	if left == 0 || right == 0 {
		w.drop(r)
		return max(left, right)
	}
	x, y := left.node(), right.node()
	if x.size()+y.size() > pageBytes {
		return w.with(r, left, right)
	}
	merged := w.newPage(int(x.count+y.count), 0, x.page(), y.page())
	w.drop(r)
	w.drop(left)
	w.drop(right)
	return merged
}

func (w *workshop) editPage(r ref, start, end int, entry page) (edited ref) {
	n := r.node()
	p, count := n.page(), int(n.count)
	switch {
	case start == end:
		count++
	case len(entry) == 0:
		count--
	}
	size, room := len(p)-(end-start)+len(entry), 0
	if n.dirty() && start == end { // A page that has grown twice is likely to go on.
		room = pageBytes
	}
	switch {
	case count == 0:
	case count > 1 && size > pageBytes:
		w.overfull = append(append(append(w.overfull[:0], p[:start]...), entry...), p[end:]...)
		edited = w.split(w.overfull, count, room)
	case n.dirty() && headBytes+size <= n.lines()*arena.Line:
		copy(n.bytes(size)[start+len(entry):], p[end:])
		copy(n.bytes(size)[start:], entry)
		n.count = uint32(count)
		n.setPageSize(size)
		return r
	default:
		edited = w.newPage(count, room, p[:start], entry, p[end:])
	}
	w.drop(r)
	return edited
}

// split copies a run of entries into a subtree.
func (w *workshop) split(p page, count, room int) ref {
	if len(p) <= pageBytes || count == 1 {
		return w.newPage(count, room, p)
	}
	// Sorted keys first differ where the least alike pair of neighbours does.
	var cut, left int
	pos := MaxKey * bitsPerByte
	first, _, rest := p.first()
	for i, prev := 1, first; len(rest) > 0; i++ {
		key, _, next := rest.first()
		if d := firstDiff(prev, key); d < pos {
			pos, cut, left = d, len(p)-len(rest), i
		}
		prev, rest = key, next
	}
	return w.branchAt(first, pos, w.split(p[:cut], left, room), w.split(p[cut:], count-left, room))
}
