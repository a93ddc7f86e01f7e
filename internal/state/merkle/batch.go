package merkle

import (
	"bytes"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/process/cores"
)

// editsPerWorker is the fewest edits whose hashing repays waking another core.
const editsPerWorker = 256

// Batch edits a private copy of a Tree, and has no root until Commit.
// Dropping it undoes the edits. It is for one goroutine.
type Batch struct {
	tree Tree
	// drafting means that the tree's pin is the batch's own, and not yet that of a committed version.
	drafting bool
	edits    int
	// hashLast keeps EditGroups from hashing.
	hashLast bool
	// within is set in the batch of a group, whose nodes are pinned by the batch that runs the groups.
	within *workshop
	// sought means that the workshop's spot was found in this batch, and since its last edit.
	sought bool
}

// Edit starts a batch of changes on top of t, which stays as it is.
func (t Tree) Edit() *Batch { return &Batch{tree: t} }

// HashLast leaves all hashing to Commit. That pays if many calls of EditGroups come first, since they
// then change the same nodes in place.
func (b *Batch) HashLast() { b.hashLast = true }

// Get is Tree.Get with the edits so far.
func (b *Batch) Get(key []byte) (value []byte, ok bool) { return b.GetInto([]byte{}, key) }

// GetInto is Tree.GetInto with the edits so far. In a group, an edit of that key which comes next need not
// find it again.
func (b *Batch) GetInto(room, key []byte) (value []byte, ok bool) {
	if b.within == nil {
		return b.tree.GetInto(room, key)
	}
	b.sought = true
	if value, ok = b.within.spot.seek(b.tree.root, key); !ok {
		return nil, false
	}
	return append(room[:0], value...), true
}

// Uncommitted returns the edits so far for reading. It has no root and no proofs, and must not be used
// after the next edit or Commit.
func (b *Batch) Uncommitted() Tree { return b.tree }

// begin starts an edit, and end ends it with the new root.
func (b *Batch) begin() *workshop {
	if b.within != nil {
		return b.within
	}
	if !b.drafting {
		base := b.tree.pin
		b.tree.pin, b.drafting = newPin(b.tree.root.retain()), true
		base.keep()
	}
	return takeWorkshop()
}

func (b *Batch) end(w *workshop, root ref, hashed ...ref) {
	b.edits, b.sought = b.edits+1, false
	if b.tree.root = root; b.within == nil {
		b.tree.pin.setDraft(root, hashed...)
		w.leave()
	}
}

// Put stores a copy of value under key. It panics on an empty key, or an entry
// past MaxKey or MaxValue: callers bound their input first.
func (b *Batch) Put(key, value []byte) {
	if len(key) == 0 || len(key) > MaxKey || len(value) > MaxValue {
		panic(fmt.Sprintf("merkle: entry out of bounds: key of %d bytes, value of %d", len(key), len(value)))
	}
	w := b.begin()
	w.entry = appendEntry(w.entry[:0], key, value)
	b.edit(w, key, w.entry)
}

func (b *Batch) edit(w *workshop, key []byte, entry page) {
	if !b.sought || !bytes.Equal(key, w.spot.key) {
		w.spot.seek(b.tree.root, key)
	}
	b.end(w, w.edit(entry))
}

// Delete removes key, and reports whether it was there.
func (b *Batch) Delete(key []byte) bool {
	_, ok := b.GetInto(make([]byte, 0, 64), key)
	if ok {
		b.edit(b.begin(), key, nil)
	}
	return ok
}

// DeletePrefix removes every key that starts with prefix, without visiting them.
func (b *Batch) DeletePrefix(prefix []byte) {
	if b.tree.Count(Prefix(prefix)) > 0 {
		w := b.begin()
		b.end(w, w.prune(b.tree.root, prefix))
	}
}

// Commit hashes what changed, on several cores if that is much, and returns the
// new Tree. The batch may go on from there.
func (b *Batch) Commit() Tree {
	if b.drafting {
		w := takeWorkshop()
		defer w.leave()
		b.tree.root = w.hashDirtyOn(b.tree.root, min(b.edits/editsPerWorker, 2*cores.Count()))
		b.tree.pin.settle(w, b.tree.root)
		b.drafting, b.edits = false, 0
	}
	return b.tree
}
