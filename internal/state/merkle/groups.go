package merkle

import (
	"slices"
	"sync"
	"sync/atomic"
)

// Groups is a list of edits in groups. All keys that a group reads or edits start with its prefix.
type Groups interface {
	Len() int
	// Prefix returns a group's prefix. The prefixes have one length, of at most eight bytes, and rise.
	Prefix(i int) []byte
	// Prepare is called once for each run of groups, on the goroutine that edits them next.
	// The Run is good only during the call.
	Prepare(run *Run)
	// Edit makes a group's edits. The batch may hold little more than the keys with that prefix, and
	// is good only during the call. Groups are edited in no set order, and several at once.
	Edit(i int, b *Batch)
}

// runGroups is the most groups in a run: enough for their cache misses to overlap and for their nodes to
// fill the hash's lanes, and few enough that those stay in a core's own cache until they are hashed.
const runGroups = 64

// Run is the groups from Lo up to Hi, before their edits.
type Run struct {
	Lo, Hi int
	// roots has the subtree that holds each group's keys.
	roots []ref
	hints Hints
}

// Hint lists a key that a group will use, and reports whether there is room for more.
func (r *Run) Hint(group int, key []byte) bool { return r.hints.add(r.roots[group-r.Lo], key) }

// Fetch brings the paths of the listed keys into this core's cache, as Tree.Warm does.
func (r *Run) Fetch() { r.hints.fetch() }

// Tree returns a tree that has a group's keys, and perhaps others. It has no root and no proofs.
func (r *Run) Tree(group int) Tree { return Tree{root: r.roots[group-r.Lo]} }

// EditGroups has the effect of calling Edit for each group in turn. It walks the path that several
// groups share only once, and uses up to that many cores.
func (b *Batch) EditGroups(groups Groups, workers int) {
	count := groups.Len()
	if count == 0 {
		return
	}
	w := b.begin()
	all, limit := w.prefixes.of(groups), runGroups
	if workers > 1 {
		limit = min(limit, 1+count/workers)
	}
	whole := part{root: b.tree.root, hi: count}
	if count <= limit { // More edits may follow, so hashing can wait.
		b.end(w, w.editRun(groups, all, whole))
		return
	}
	w.top = w.divide(w.top, all, whole, limit)
	var runs []*part
	for i := range w.top {
		if !w.top[i].divided {
			runs = append(runs, &w.top[i])
		}
	}
	editRuns(groups, all, runs, workers, !b.hashLast)
	var hashed []ref
	if b.hashLast {
		b.edits += count
	} else {
		hashed = make([]ref, len(runs))
		for i, r := range runs {
			hashed[i] = r.root
		}
	}
	b.end(w, w.join(w.top), hashed...)
}

// editRuns edits the runs, and may hash each while it is at hand. Each worker takes the next that is
// left, so one that gets its core late holds nothing up.
func editRuns(groups Groups, all prefixes, runs []*part, workers int, hashDirty bool) {
	var taken atomic.Int64
	var left sync.WaitGroup
	left.Add(len(runs))
	work := func() {
		w := takeWorkshop()
		defer w.leave()
		for i := taken.Add(1) - 1; i < int64(len(runs)); i = taken.Add(1) - 1 {
			r := runs[i]
			if r.root = w.editRun(groups, all, *r); hashDirty {
				r.root = w.hashDirty(r.root)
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

// editRun fetches all that a run needs, edits it, and returns what becomes of its root.
func (w *workshop) editRun(groups Groups, all prefixes, whole part) ref {
	w.parts = w.divide(w.parts, all, whole, 0)
	r := &w.run
	r.Lo, r.Hi, r.roots = whole.lo, whole.hi, slices.Grow(r.roots[:0], whole.hi-whole.lo)[:whole.hi-whole.lo]
	ends := w.ends[:0]
	for i := range w.parts {
		if p := &w.parts[i]; !p.divided {
			ends = append(ends, i)
			for g := p.lo; g < p.hi; g++ {
				r.roots[g-r.Lo] = p.root
			}
		}
	}
	groups.Prepare(r)
	r.Fetch()
	for _, i := range ends {
		p := &w.parts[i]
		w.group.tree.root, w.group.within, w.group.sought = p.root, w, false
		for g := p.lo; g < p.hi; g++ {
			groups.Edit(g, &w.group)
		}
		p.root = w.group.tree.root
	}
	w.ends = ends
	return w.join(w.parts)
}

// A part is the groups from lo up to hi, whose keys belong below root. Editing replaces the root.
type part struct {
	lo, hi int
	root   ref
	// A part is one side of an earlier one in its list, unless it is the first.
	parent int32
	side   uint8
	// A divided part's groups are edited in its sides, which leave their roots in child.
	divided bool
	child   [2]ref
}

// divide lists the whole in place of parts, and then the sides of each part that has over limit groups, as far as the
// tree allows. It goes a level at a time, so that the cache misses overlap.
func (w *workshop) divide(parts []part, all prefixes, whole part, limit int) []part {
	parts = append(parts[:0], part{lo: whole.lo, hi: whole.hi, root: whole.root})
	for i, level := 0, 1; i < len(parts); i++ {
		if i == level {
			w.fetching.Fetch()
			level = len(parts)
		}
		p := &parts[i]
		if p.hi-p.lo <= limit || p.root == 0 {
			continue
		}
		n := p.root.node()
		mid, ok := all.split(n, p.lo, p.hi)
		if !ok {
			continue
		}
		p.divided, p.child = true, n.child
		w.fetching.Add(n.child[0].pointer())
		w.fetching.Add(n.child[1].pointer())
		// Both sides are written and an empty one is taken back, since which it is cannot be predicted.
		lo, hi, end := p.lo, p.hi, len(parts)
		parts = slices.Grow(parts, 2)[:end+2]
		parts[end] = part{lo: lo, hi: mid, root: n.child[0], parent: int32(i)}
		end += oneIf(lo < mid)
		parts[end] = part{lo: mid, hi: hi, root: n.child[1], parent: int32(i), side: 1}
		parts = parts[:end+oneIf(mid < hi)]
	}
	w.fetching.Fetch()
	return parts
}

func oneIf(is bool) int {
	if is {
		return 1
	}
	return 0
}

// join returns what becomes of the first of the parts, once all that are not divided have been edited.
func (w *workshop) join(parts []part) ref {
	for i := len(parts) - 1; ; i-- {
		p := &parts[i]
		if p.divided {
			p.root = w.rejoin(p.root, p.child[0], p.child[1])
		}
		if i == 0 {
			return p.root
		}
		parts[p.parent].child[p.side] = p.root
	}
}
