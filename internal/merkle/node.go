package merkle

import (
	"crypto/sha256"
	"encoding/binary"
)

// Hash is the SHA-256 digest of a tree or a part of one.
type Hash = [sha256.Size]byte

type kind uint8

// The values are the tags of the partial tree encoding.
const (
	kindPage kind = iota + 1
	kindBranch
	kindStub // a subtree known by hash and size alone; never part of a Tree
)

// A node is a page, a branch or a stub. Only a dirty node may change, and only the Batch that made it
// can reach one.
type node struct {
	child [2]*node
	size  int64  // bytes of all pages below
	count uint32 // entries below; 0 in and above a stub
	bit   uint16 // where a branch splits
	kind  kind
	dirty bool
	data  []byte // a page's entries, or a branch's pivot
	hash  Hash
}

func newBranch(pivot []byte, left, right *node) *node {
	n := allocBranch(pivot, pivotBit(pivot))
	n.child = [2]*node{left, right}
	n.total()
	return n
}

// branchAt joins two subtrees whose keys, key among them, first differ at pos.
func branchAt(key []byte, pos int, left, right *node) *node {
	var buf [MaxKey + 1]byte
	return newBranch(appendPivot(buf[:0], key, pos), left, right)
}

// toward returns the child of a branch below which key belongs.
func (n *node) toward(key []byte) *node { return n.child[bitAt(key, int(n.bit))] }

// with returns a dirty branch that stands for n with other children.
func (n *node) with(left, right *node) *node {
	if !n.dirty {
		n = allocBranch(n.pivot(), int(n.bit))
	}
	n.child = [2]*node{left, right}
	n.total()
	return n
}

func (n *node) total() {
	l, r := n.child[0], n.child[1]
	n.size, n.count = l.size+r.size, l.count+r.count
	if l.count == 0 || r.count == 0 {
		n.count = 0
	}
}

// seal hashes a node whose children are sealed, and so freezes it.
func (n *node) seal() {
	if n.kind == kindPage {
		n.hash = sha256.Sum256(n.page())
	} else {
		l, r := n.child[0], n.child[1]
		n.hash = branchHash(&l.hash, &r.hash, l.size, r.size, n.pivot())
	}
	n.dirty = false
}

func branchHash(left, right *Hash, leftSize, rightSize int64, pivot []byte) Hash {
	var buf [119]byte // two SHA-256 blocks; only a long pivot outgrows it
	b := append(append(buf[:1], left[:]...), right[:]...)
	b = binary.AppendUvarint(b, uint64(leftSize))
	b = binary.AppendUvarint(b, uint64(rightSize))
	return sha256.Sum256(append(b, pivot...))
}
