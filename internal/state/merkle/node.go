package merkle

import (
	"crypto/sha256"
	"encoding/binary"
	"sync/atomic"
	"unsafe"

	"github.com/cairn-sdn/cairn/internal/mem/arena"
	"github.com/cairn-sdn/cairn/internal/signed/sha16"
)

// Hash is the SHA-256 digest of a tree or a part of one.
type Hash = [sha256.Size]byte

type kind uint8

// The values are the tags of the partial tree encoding.
const (
	kindFreed kind = iota
	kindPage
	kindBranch
	kindStub // a subtree known by hash and size alone; never part of a Tree
)

// A ref names a node in the arena. The zero ref is the empty tree.
type ref arena.Ref

func (r ref) pointer() unsafe.Pointer { return arena.Ref(r).Pointer() }

func (r ref) node() *node { return (*node)(r.pointer()) }

// A node is a page, a branch or a stub. It is the first cache line of its cell.
//
// A node starts dirty: it has one parent, may change, and only the edit that made it can reach it.
// Once it is hashed, only refs changes.
type node struct {
	hash Hash
	// child is a branch's children. A page keeps the lines of its cell in child[0].
	child [2]ref
	// shape holds the size, the split position, the flag bits and the kind.
	shape uint64
	// count is the entries below; 0 in and above a stub.
	count uint32
	// refs counts the hashed branches and the pins that lead to a hashed node.
	refs int32
	// data is the start of a page's entries or a branch's pivot, which go on in the rest of the cell.
	data [8]byte
}

const (
	headBytes = int(unsafe.Offsetof(node{}.data))

	kindMask = 3
	dirtyBit = 4
	// roomyBit is on a dirty page whose cell is larger than it needs.
	roomyBit  = 8
	bitShift  = 4
	sizeShift = 16
)

func linesFor(data int) int { return (headBytes + data + arena.Line - 1) / arena.Line }

func (n *node) kind() kind { return kind(n.shape & kindMask) }

func (n *node) isBranch() bool { return n.kind() == kindBranch }

func (n *node) dirty() bool { return n.shape&dirtyBit != 0 }

// size returns the bytes of all pages below.
func (n *node) size() int64 { return int64(n.shape >> sizeShift) }

func (n *node) setSize(size int64) { n.shape = uint64(size)<<sizeShift | uint64(uint16(n.shape)) }

// setPageSize is setSize for a dirty page.
func (n *node) setPageSize(size int) {
	n.shape = uint64(size)<<sizeShift | uint64(kindPage) | dirtyBit
	if int(n.child[0]) > linesFor(size) {
		n.shape |= roomyBit
	}
}

// bit returns where a branch splits.
func (n *node) bit() int { return int(uint16(n.shape) >> bitShift) }

func (n *node) bytes(size int) []byte {
	return (*[arena.MaxLines * arena.Line]byte)(unsafe.Pointer(&n.data))[:size:size]
}

func (n *node) pivot() []byte { return n.bytes(int(uint(n.bit())/bitsPerByte + 1)) }

// page is where every walk down a tree ends, so it is what catches a walk into a freed node.
func (n *node) page() page {
	if n.kind() != kindPage {
		panic("merkle: a freed node was read")
	}
	return n.bytes(int(n.size()))
}

func (n *node) lines() int {
	switch n.kind() {
	case kindPage:
		return int(n.child[0])
	case kindBranch:
		return linesFor(len(n.pivot()))
	case kindStub:
		return 1
	default:
		panic("merkle: a node was freed twice")
	}
}

// toward returns the child of a branch below which key belongs.
func (n *node) toward(key []byte) ref { return n.child[bitAt(key, n.bit())] }

// total works out a branch's size and count from its children's.
func (n *node) total() {
	l, r := n.child[0].node(), n.child[1].node()
	n.setSize(l.size() + r.size())
	if n.count = l.count + r.count; l.count == 0 || r.count == 0 {
		n.count = 0
	}
}

// retain adds a reference to a hashed node, which the caller has reached through another.
func (r ref) retain() ref {
	if r != 0 && atomic.AddInt32(&r.node().refs, 1) <= 1 {
		panic("merkle: a freed node was used")
	}
	return r
}

// branchMessage returns what a branch's hash is taken of, in room if it fits.
func branchMessage(room *[sha16.Room]byte, left, right *Hash, leftSize, rightSize int64, pivot []byte) []byte {
	const sizesAt = 1 + 2*len(left)
	room[0], *(*Hash)(room[1:]), *(*Hash)(room[1+len(left):]) = 0, *left, *right
	end := sizesAt + binary.PutUvarint(room[sizesAt:], uint64(leftSize))
	end += binary.PutUvarint(room[end:], uint64(rightSize))
	return append(room[:end], pivot...)
}

func branchHash(left, right *Hash, leftSize, rightSize int64, pivot []byte) Hash {
	var room [sha16.Room]byte
	return sha256.Sum256(branchMessage(&room, left, right, leftSize, rightSize, pivot))
}
