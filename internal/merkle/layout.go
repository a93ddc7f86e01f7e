package merkle

import (
	"unsafe"

	"github.com/cairn-sdn/cairn/internal/prefetch"
)

// Each page or branch is one object that starts with its node. A page then holds no pointer, so the
// collector never reads it, and neither kind costs a second cache miss. Only this file knows that:
// nodes are made here, their kind never changes, and each accessor checks it.

const (
	nodeSize   = unsafe.Sizeof(node{})
	branchSize = unsafe.Sizeof(branch{})
	shortPivot = 16
)

// A branch fills the 80-byte size class. A longer pivot runs on into the tail of a longBranch.
type branch struct {
	node
	child [2]*node
	pivot [shortPivot]byte
}

type longBranch[Tail any] struct {
	branch
	_ Tail
}

func pivotSize(bit int) int { return bit/bitsPerByte + 1 }

// allocBranch returns a dirty branch with no children, and room for the pivot of that position.
func allocBranch(bit int) *node {
	var n *node
	switch size := pivotSize(bit); {
	case size <= shortPivot:
		n = &new(branch).node
	case size <= 2*shortPivot:
		n = &new(longBranch[[shortPivot]byte]).node
	case size <= MaxKey+1:
		n = &new(longBranch[[MaxKey + 1 - shortPivot]byte]).node
	default:
		panic("merkle: a pivot is longer than any key")
	}
	n.kind, n.bit, n.dirty = kindBranch, uint16(bit), true
	return n
}

func (n *node) branch() *branch {
	if n.kind != kindBranch {
		panic("merkle: not a branch")
	}
	return (*branch)(unsafe.Pointer(n))
}

func (n *node) children() *[2]*node { return &n.branch().child }

func (n *node) pivot() []byte { return unsafe.Slice(&n.branch().pivot[0], pivotSize(int(n.bit))) }

// newPage returns a dirty page that holds a copy of the parts, and can grow to room bytes in place.
// They hold count entries, at least one.
func newPage(count, room int, parts ...page) *node {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	words := make([]uint64, (int(nodeSize)+max(size, min(room, pageBytes))+7)/8)
	n := (*node)(unsafe.Pointer(&words[0]))
	n.size, n.count, n.kind, n.dirty = int64(size), uint32(count), kindPage, true
	n.bit = uint16(8*len(words) - int(nodeSize) - size)
	rest := n.page()
	for _, part := range parts {
		rest = rest[copy(rest, part):]
	}
	return n
}

func (n *node) page() page {
	if n.kind != kindPage {
		panic("merkle: not a page")
	}
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(n), nodeSize)), n.size)
}

// spare returns the bytes by which a page could grow in place.
func (n *node) spare() int { return int(n.bit) }

// splice replaces a part of a dirty page in place, and reports whether there was room.
func (n *node) splice(start, end int, entry page) bool {
	old, growth := n.page(), len(entry)-(end-start)
	if growth > n.spare() || n.spare()-growth > pageBytes {
		return false
	}
	n.size, n.bit = n.size+int64(growth), uint16(n.spare()-growth)
	copy(n.page()[start+len(entry):], old[end:])
	copy(n.page()[start:], entry)
	return true
}

// prefetch asks for a whole branch, or the start of a page.
func (n *node) prefetch() { prefetch.Bytes(n, branchSize) }
