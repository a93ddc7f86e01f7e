package merkle

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/cairn-sdn/cairn/internal/cores"
)

// editsPerWorker is the fewest edits whose hashing repays waking another core.
const editsPerWorker = 128

// Batch edits a private copy of a Tree, and has no root until Commit.
// Dropping it undoes the edits. It is for one goroutine.
type Batch struct {
	root  *node
	edits int
	// hashLast keeps EditGroups from hashing.
	hashLast bool
	// Scratch.
	entry, overfull page
}

// Edit starts a batch of changes on top of t, which stays as it is.
func (t Tree) Edit() *Batch { return &Batch{root: t.root} }

// HashLast leaves all hashing to Commit. That pays if many calls of EditGroups come first, since they
// then change the same nodes in place.
func (b *Batch) HashLast() { b.hashLast = true }

// Get is Tree.Get with the edits so far. The value is good until the next edit.
func (b *Batch) Get(key []byte) (value []byte, ok bool) { return Tree{b.root}.Get(key) }

// Uncommitted returns the edits so far for reading. It is good until the next
// edit, and has no root and no proofs.
func (b *Batch) Uncommitted() Tree { return Tree{b.root} }

// Put stores a copy of value under key. It panics on an empty key, or an entry
// past MaxKey or MaxValue: callers bound their input first.
func (b *Batch) Put(key, value []byte) {
	if len(key) == 0 || len(key) > MaxKey || len(value) > MaxValue {
		panic(fmt.Sprintf("merkle: entry out of bounds: key of %d bytes, value of %d", len(key), len(value)))
	}
	b.edits++
	b.entry = appendEntry(b.entry[:0], key, value)
	copied, _, _ := b.entry.first() // the caller's key may lie in a page that is about to change
	b.root = b.edit(b.root, copied, b.entry)
}

// Delete removes key, and reports whether it was there.
func (b *Batch) Delete(key []byte) bool {
	if _, ok := b.Get(key); !ok {
		return false
	}
	b.edits++
	b.root = b.edit(b.root, key, nil)
	return true
}

// DeletePrefix removes every key that starts with prefix, without visiting them.
func (b *Batch) DeletePrefix(prefix []byte) {
	if b.Uncommitted().Count(Prefix(prefix)) > 0 {
		b.edits++
		b.root = prune(b.root, prefix)
	}
}

// Commit hashes what changed, on several cores if that is much, and returns the
// new Tree. The batch may go on from there.
func (b *Batch) Commit() Tree {
	workers := b.edits / editsPerWorker
	if workers > 1 {
		workers = min(workers, 2*cores.Count())
	}
	b.root = sealAll(b.root, workers)
	b.edits = 0
	return Tree{b.root}
}

// edit replaces key's entry below n. An empty entry removes it, and then the key
// must be there.
func (b *Batch) edit(n *node, key []byte, entry page) *node {
	if n == nil {
		return newPage(1, 0, entry)
	}
	if n.kind == kindPage {
		return b.editPage(n, key, entry)
	}
	if pos := firstDiff(key, n.pivot()); pos < int(n.bit) {
		pair := [2]*node{n, n}
		pair[bitAt(key, pos)] = newPage(1, 0, entry)
		return branchAt(key, pos, pair[0], pair[1])
	}
	pair, side := n.child, bitAt(key, int(n.bit))
	pair[side] = b.edit(pair[side], key, entry)
	return rejoin(n, pair[0], pair[1])
}

// prune removes the keys below n that start with prefix. There is at least one.
func prune(n *node, prefix []byte) *node {
	if n.kind == kindBranch {
		if int(n.bit) >= len(prefix)*bitsPerByte {
			return nil
		}
		pair, side := n.child, bitAt(prefix, int(n.bit))
		pair[side] = prune(pair[side], prefix)
		return rejoin(n, pair[0], pair[1])
	}
	var kept page
	count := 0
	for key, value := range (Tree{n}).Scan(Range{}) {
		if !bytes.HasPrefix(key, prefix) {
			kept, count = appendEntry(kept, key, value), count+1
		}
	}
	if count == 0 {
		return nil
	}
	return newPage(count, 0, kept)
}

// rejoin returns what becomes of a branch when its children change, or go.
func rejoin(n, left, right *node) *node {
	switch {
	case left == nil:
		return right
	case right == nil:
		return left
	case left.size+right.size <= pageBytes: // then both are pages
		return newPage(int(left.count+right.count), 0, left.page(), right.page())
	}
	return n.with(left, right)
}

func (b *Batch) editPage(n *node, key []byte, entry page) *node {
	p, count := n.page(), int(n.count)
	start, end, _ := p.find(key)
	switch {
	case start == end:
		count++
	case len(entry) == 0:
		count--
	}
	room := 0
	if n.dirty && start == end { // A page that has grown twice is likely to go on.
		room = pageBytes
	}
	switch {
	case count == 0:
		return nil
	case count > 1 && len(p)-(end-start)+len(entry) > pageBytes:
		b.overfull = append(append(append(b.overfull[:0], p[:start]...), entry...), p[end:]...)
		return split(b.overfull, count, room)
	case n.dirty && n.splice(start, end, entry):
		n.count = uint32(count)
		return n
	}
	return newPage(count, room, p[:start], entry, p[end:])
}

// split copies a run of entries into a subtree.
func split(p page, count, room int) *node {
	if len(p) <= pageBytes || count == 1 {
		return newPage(count, room, p)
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
	return branchAt(first, pos, split(p[:cut], left, room), split(p[cut:], count-left, room))
}

// sealAll hashes the dirty nodes below n, and returns n or an equal page that takes less memory.
func sealAll(n *node, workers int) *node {
	if n == nil || !n.dirty {
		return n
	}
	if n.kind == kindPage {
		if n.roomy() { // room to grow is of no more use
			n = newPage(int(n.count), 0, n.page())
		}
	} else if c := &n.child; workers > 1 && c[0].dirty && c[1].dirty {
		share := int((int64(workers)*c[0].size + n.size/2) / n.size)
		var wg sync.WaitGroup
		wg.Go(func() { c[0] = sealAll(c[0], share) })
		c[1] = sealAll(c[1], workers-share)
		wg.Wait()
	} else {
		c[0], c[1] = sealAll(c[0], workers), sealAll(c[1], workers)
	}
	n.seal()
	return n
}
