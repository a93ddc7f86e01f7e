package merkle

import (
	"bytes"

	"github.com/cairn-sdn/cairn/internal/mem/arena"
)

// Each function here returns what becomes of a subtree. It changes dirty nodes in place or drops them,
// and copies sealed ones.

// edit replaces key's entry below r. An empty entry removes it, and then the key
// must be there.
func (w *workshop) edit(r ref, key []byte, entry page) ref {
	if r == 0 {
		return w.newPage(1, 0, entry)
	}
	n := r.node()
	if !n.isBranch() {
		return w.editPage(r, key, entry)
	}
	if pos := firstDiff(key, n.pivot()); pos < n.bit() {
		pair := [2]ref{r, r}
		pair[bitAt(key, pos)] = w.newPage(1, 0, entry)
		return w.branchAt(key, pos, pair[0], pair[1])
	}
	pair, side := n.child, bitAt(key, n.bit())
	pair[side] = w.edit(pair[side], key, entry)
	return w.rejoin(r, pair[0], pair[1])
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

func (w *workshop) editPage(r ref, key []byte, entry page) (edited ref) {
	n := r.node()
	p, count := n.page(), int(n.count)
	start, end, _ := p.find(key)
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
		n.setSize(int64(size))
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
