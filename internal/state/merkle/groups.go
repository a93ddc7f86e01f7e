package merkle

import (
	"sort"
	"sync"
	"sync/atomic"
)

// Groups is a list of edits in groups. All keys that a group reads or edits start with its prefix.
type Groups interface {
	Len() int
	// Prefix returns a group's prefix. The prefixes have one length, and rise.
	Prefix(i int) []byte
	// Prepare is called once for each run of groups, from lo up to hi, on the goroutine that edits them
	// next. It adds the keys that Edit will use to hints.
	Prepare(lo, hi int, hints *Hints)
	// Edit makes a group's edits. The batch may hold little more than the keys with that prefix, and
	// is good only during the call. Calls for different groups may run at once.
	Edit(i int, b *Batch)
}

// runGroups is the most groups in a run: enough for their cache misses to overlap, and few enough
// that their nodes stay in a core's own cache until they are hashed.
const runGroups = 48

// A run is the groups from lo up to hi, whose keys belong below root. Edited is what becomes of root.
type run struct {
	lo, hi       int
	root, edited ref
}

// EditGroups has the effect of calling Edit for each group in turn. It walks the path that several
// groups share only once, and uses up to that many cores.
func (b *Batch) EditGroups(groups Groups, workers int) {
	if groups.Len() == 0 {
		return
	}
	w := b.begin()
	whole, limit := run{hi: groups.Len(), root: b.tree.root}, runGroups
	if workers > 1 {
		limit = min(limit, 1+groups.Len()/workers)
	}
	if groups.Len() <= limit { // More edits may follow, so hashing can wait.
		b.end(w, w.editRun(groups, whole))
		return
	}
	runs := whole.cut(nil, groups, limit)
	editRuns(groups, runs, workers, !b.hashLast)
	var sealed []ref
	if b.hashLast {
		b.edits += groups.Len()
	} else {
		sealed = make([]ref, len(runs))
		for i, r := range runs {
			sealed[i] = r.edited
		}
	}
	b.end(w, w.rebuild(groups, whole, func(r run) (ref, bool) {
		if r.lo != runs[0].lo || r.root != runs[0].root {
			return 0, false
		}
		edited := runs[0].edited
		runs = runs[1:]
		return edited, true
	}), sealed...)
}

// editRuns edits the runs, and may seal each while it is at hand. Each worker takes the next that is
// left, so one that gets its core late holds nothing up.
func editRuns(groups Groups, runs []run, workers int, seal bool) {
	var taken atomic.Int64
	var left sync.WaitGroup
	left.Add(len(runs))
	work := func() {
		w := takeWorkshop()
		defer w.leave()
		for i := taken.Add(1) - 1; i < int64(len(runs)); i = taken.Add(1) - 1 {
			if runs[i].edited = w.editRun(groups, runs[i]); seal {
				runs[i].edited = w.seal(runs[i].edited)
			}
			left.Done()
		}
	}
	for range min(workers, len(runs)) - 1 {
		go work()
	}
	work()
	left.Wait()
}

// editRun fetches all that a run needs, and edits it.
func (w *workshop) editRun(groups Groups, r run) ref {
	Tree{root: r.root}.Warm(func(hints *Hints) { groups.Prepare(r.lo, r.hi, hints) })
	return w.rebuild(groups, r, func(r run) (ref, bool) {
		if r.divisible(groups) {
			return 0, false
		}
		w.group = Batch{tree: Tree{root: r.root}, within: w}
		for i := r.lo; i < r.hi; i++ {
			groups.Edit(i, &w.group)
		}
		return w.group.tree.root, true
	})
}

// cut appends parts of r in order, each of at most limit groups if the tree allows.
func (r run) cut(runs []run, groups Groups, limit int) []run {
	switch {
	case r.lo == r.hi:
		return runs
	case r.hi-r.lo <= limit || !r.divisible(groups):
		return append(runs, r)
	}
	left, right := r.halves(groups)
	return right.cut(left.cut(runs, groups, limit), groups, limit)
}

// rebuild halves r until edit takes each part that has groups, and joins the results.
func (w *workshop) rebuild(groups Groups, r run, edit func(run) (edited ref, taken bool)) ref {
	if r.lo == r.hi {
		return r.root
	}
	if edited, taken := edit(r); taken {
		return edited
	}
	left, right := r.halves(groups)
	return w.rejoin(r.root, w.rebuild(groups, left, edit), w.rebuild(groups, right, edit))
}

// divisible reports whether each group lies wholly on one side of the root.
func (r run) divisible(groups Groups) bool {
	return r.root != 0 && r.root.node().parts(groups.Prefix(r.lo)) && (r.hi-r.lo == 1 || r.root.node().parts(groups.Prefix(r.hi-1)))
}

func (r run) halves(groups Groups) (left, right run) {
	n := r.root.node()
	mid := r.lo + sort.Search(r.hi-r.lo, func(i int) bool { return bitAt(groups.Prefix(r.lo+i), n.bit()) == 1 })
	return run{lo: r.lo, hi: mid, root: n.child[0]}, run{lo: mid, hi: r.hi, root: n.child[1]}
}

// parts reports whether all keys with a prefix belong to the same side of n.
func (n *node) parts(prefix []byte) bool {
	return n.isBranch() && n.bit() < len(prefix)*bitsPerByte && firstDiff(prefix, n.pivot()) >= n.bit()
}
