package merkle

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/prefetch"
)

// whole is a node and its data in one object, so that they cost one cache miss and one mark.
type whole[Room any] struct {
	node
	room Room
}

func withRoom[Room any](bytes func(*Room) []byte) *node {
	w := new(whole[Room])
	w.data = bytes(&w.room)[:0]
	return &w.node
}

// alloc returns a node with room for size bytes of data. Each case fills one of Go's size classes.
func alloc(size int) *node {
	switch {
	case size <= 8:
		return withRoom(func(r *[8]byte) []byte { return r[:] })
	case size <= 24:
		return withRoom(func(r *[24]byte) []byte { return r[:] })
	case size <= 40:
		return withRoom(func(r *[40]byte) []byte { return r[:] })
	case size <= 72:
		return withRoom(func(r *[72]byte) []byte { return r[:] })
	case size <= 104:
		return withRoom(func(r *[104]byte) []byte { return r[:] })
	case size <= 136:
		return withRoom(func(r *[136]byte) []byte { return r[:] })
	case size <= 168:
		return withRoom(func(r *[168]byte) []byte { return r[:] })
	case size <= 200:
		return withRoom(func(r *[200]byte) []byte { return r[:] })
	case size <= 232:
		return withRoom(func(r *[232]byte) []byte { return r[:] })
	case size <= 264:
		return withRoom(func(r *[264]byte) []byte { return r[:] })
	case size <= 296:
		return withRoom(func(r *[296]byte) []byte { return r[:] })
	case size <= 328:
		return withRoom(func(r *[328]byte) []byte { return r[:] })
	case size <= 360:
		return withRoom(func(r *[360]byte) []byte { return r[:] })
	case size <= 392:
		return withRoom(func(r *[392]byte) []byte { return r[:] })
	case size <= 424:
		return withRoom(func(r *[424]byte) []byte { return r[:] })
	case size <= 480:
		return withRoom(func(r *[480]byte) []byte { return r[:] })
	case size <= 544:
		return withRoom(func(r *[544]byte) []byte { return r[:] })
	}
	return &node{data: make([]byte, 0, size)}
}

// allocBranch returns a dirty branch with no children.
func allocBranch(pivot []byte, bit int) *node {
	n := alloc(len(pivot))
	n.data, n.kind, n.bit, n.dirty = append(n.data, pivot...), kindBranch, uint16(bit), true
	return n
}

func (n *node) pivot() []byte { return n.data }

func (n *node) page() page { return n.data }

// newPage returns a dirty page that holds a copy of the parts, and can grow to room bytes in place.
// They hold count entries, at least one.
func newPage(count, room int, parts ...page) *node {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	n := alloc(max(size, room))
	for _, part := range parts {
		n.data = append(n.data, part...)
	}
	n.size, n.count, n.kind, n.dirty = int64(size), uint32(count), kindPage, true
	return n
}

// roomy reports whether a copy of a page would take much less memory.
func (n *node) roomy() bool { return cap(n.data)-len(n.data) > len(n.data)/8+32 }

// splice replaces a part of a dirty page in place, and reports whether there was room.
func (n *node) splice(start, end int, entry page) bool {
	size := len(n.data) + len(entry) - (end - start)
	if size > cap(n.data) {
		return false
	}
	n.size, n.data = int64(size), slices.Replace(n.data, start, end, entry...)
	return true
}

// prefetch reads both ends of a node.
func (n *node) prefetch() {
	prefetch.Value(&n.child[0])
	prefetch.Value(&n.hash[len(n.hash)-1])
}
