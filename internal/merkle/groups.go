package merkle

import (
	"sort"
	"sync"
)

// Groups is a list of edits in groups. All keys that a group reads or edits start with its prefix.
type Groups interface {
	Len() int
	// Prefix returns a group's prefix. The prefixes have one length, and rise.
	Prefix(i int) []byte
	// Foresee adds the keys that Edit will use for the groups from lo up to hi. It is only a hint, and is
	// called on the goroutine that edits them next.
	Foresee(lo, hi int, hints *Hints)
	// Edit makes a group's edits. The batch may hold little more than the keys with that prefix, and
	// is good only during the call. Calls for different groups may run at once.
	Edit(i int, b *Batch)
}

// runGroups is the most groups in a run: enough for their cache misses to overlap, and few enough
// that their nodes stay in a core's own cache until they are hashed.
const runGroups = 48

// EditGroups has the effect of calling Edit for each group in turn. It walks the path that several
// groups share only once, and uses up to that many cores.
func (b *Batch) EditGroups(groups Groups, workers int) {
	if groups.Len() > 0 {
		b.root = b.editGroups(b.root, groups, 0, groups.Len(), workers, false)
	}
}

// editGroups edits the groups from lo up to hi, whose keys belong below n. It borrows b.root.
func (b *Batch) editGroups(n *node, groups Groups, lo, hi, workers int, inRun bool) *node {
	if !inRun && hi-lo <= runGroups && (workers <= 1 || hi-lo == 1) {
		return b.editRun(n, groups, lo, hi)
	}
	if n == nil || !n.parts(groups.Prefix(lo)) || hi-lo > 1 && !n.parts(groups.Prefix(hi-1)) {
		b.root = n
		for i := lo; i < hi; i++ {
			groups.Edit(i, b)
		}
		return b.root
	}
	mid := lo + sort.Search(hi-lo, func(i int) bool { return bitAt(groups.Prefix(lo+i), int(n.bit)) == 1 })
	left, right := n.children()[0], n.children()[1]
	if !inRun {
		n.prefetchChildren()
	}
	switch share := (workers*(mid-lo) + (hi-lo)/2) / (hi - lo); {
	case mid == hi:
		left = b.editGroups(left, groups, lo, hi, workers, inRun)
	case mid == lo:
		right = b.editGroups(right, groups, lo, hi, workers, inRun)
	case share > 0 && share < workers:
		wait := editAside(left, groups, lo, mid, share)
		right = b.editGroups(right, groups, mid, hi, workers-share, inRun)
		aside := wait()
		left, b.edits = aside.root, b.edits+aside.edits
	default:
		left = b.editGroups(left, groups, lo, mid, share, inRun)
		right = b.editGroups(right, groups, mid, hi, workers-share, inRun)
	}
	return rejoin(n, left, right)
}

// editRun fetches all that a few groups need, edits them, and hashes the result while it is at hand.
func (b *Batch) editRun(n *node, groups Groups, lo, hi int) *node {
	Tree{n}.Warm(func(hints *Hints) { groups.Foresee(lo, hi, hints) })
	edits := b.edits
	n = b.editGroups(n, groups, lo, hi, 0, true)
	if hi-lo == groups.Len() { // The whole is as small, and more edits may follow.
		return n
	}
	b.edits = edits
	return sealAll(n, 0)
}

// editAside starts editGroups on another goroutine, with a batch of its own.
func editAside(n *node, groups Groups, lo, hi, workers int) (wait func() *Batch) {
	var wg sync.WaitGroup
	b := new(Batch)
	wg.Go(func() { b.root = b.editGroups(n, groups, lo, hi, workers, false) })
	return func() *Batch {
		wg.Wait()
		return b
	}
}

// parts reports whether all keys with a prefix belong to the same side of n.
func (n *node) parts(prefix []byte) bool {
	return n.kind == kindBranch && int(n.bit) < len(prefix)*bitsPerByte && firstDiff(prefix, n.pivot()) >= int(n.bit)
}
