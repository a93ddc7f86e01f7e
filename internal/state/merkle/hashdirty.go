package merkle

import (
	"crypto/sha256"
	"sync"

	"github.com/cairn-sdn/cairn/internal/signed/sha16"
)

// A pileHasher hashes nodes that do not depend on each other together.
type pileHasher struct {
	hasher *sha16.Hasher
	// piles sorts the nodes that hashing meets.
	piles [piles][]ref
	// levels has the place in the pile of branches at which each depth starts.
	levels []int
}

const (
	// branchPile has the dirty branches, by depth.
	branchPile = iota
	// sharedPile has the hashed nodes that gain a parent.
	sharedPile
	// stubPile has the dirty stubs, which came with their hashes.
	stubPile
	// pagePile is the first of the dirty pages' piles. They go by length, since a set of lanes takes as long
	// as its longest.
	pagePile
	piles = pagePile + pageBytes/sha256.BlockSize + 2
)

// pileOf gives a node's first pile by its kind and dirty bit, and a mask for the size that moves it to a later
// one. A table needs no jump, and the processor could not predict one here.
var pileOf = [2 * dirtyBit]struct{ first, sizeMask int64 }{
	kindFreed: {sharedPile, 0}, kindPage: {sharedPile, 0}, kindBranch: {sharedPile, 0}, kindStub: {sharedPile, 0},
	dirtyBit | kindPage: {pagePile, -1}, dirtyBit | kindBranch: {branchPile, 0}, dirtyBit | kindStub: {stubPile, 0},
}

// hashDirty hashes the dirty nodes below r. It returns r or an equal page that takes less memory, and the
// caller owns a reference to that.
func (w *workshop) hashDirty(r ref) ref {
	if r == 0 {
		return 0
	}
	w.sort(&r)
	w.levels = append(w.levels[:0], 0)
	for start := 0; start < len(w.piles[branchPile]); {
		level := w.piles[branchPile][start:]
		for _, branch := range level {
			n := branch.node()
			w.sort(&n.child[0])
			w.sort(&n.child[1])
		}
		start += len(level)
		w.levels = append(w.levels, start)
	}
	w.hashPiles()
	return r
}

// sort puts a node on its pile.
func (w *workshop) sort(r *ref) {
	n := r.node()
	if n.shape&roomyBit != 0 { // Room to grow is of no more use.
		roomy := *r
		*r = w.newPage(int(n.count), 0, n.page())
		w.free(roomy)
		n = r.node()
	}
	of := &pileOf[n.shape%uint64(len(pileOf))]
	pile := &w.piles[of.first+min(((n.size()+8)&of.sizeMask)>>6, piles-1-pagePile)]
	*pile = append(*pile, *r)
}

func (s *pileHasher) hashPiles() {
	for _, r := range s.piles[sharedPile] {
		r.retain()
	}
	for _, r := range s.piles[stubPile] {
		r.node().shape &^= dirtyBit
	}
	for _, pages := range s.piles[pagePile:] {
		for _, r := range pages {
			n := r.node()
			n.shape &^= dirtyBit
			s.hasher.Add(&n.hash, n.page())
		}
	}
	s.hasher.Flush()
	for i := len(s.levels) - 1; i > 0; i-- {
		for _, r := range s.piles[branchPile][s.levels[i-1]:s.levels[i]] {
			n := r.node()
			n.shape &^= dirtyBit
			l, r := n.child[0].node(), n.child[1].node()
			s.hasher.Add(&n.hash, branchMessage(s.hasher.Buffer(), &l.hash, &r.hash, l.size(), r.size(), n.pivot()))
		}
		s.hasher.Flush()
	}
	for i := range s.piles {
		s.piles[i] = s.piles[i][:0]
	}
}

// hashDirtyOn is hashDirty on up to that many cores.
func (w *workshop) hashDirtyOn(r ref, workers int) ref {
	if workers <= 1 || r == 0 || !r.node().dirty() || !r.node().isBranch() {
		return w.hashDirty(r)
	}
	n := r.node()
	if c := &n.child; c[0].node().dirty() && c[1].node().dirty() {
		share := int((int64(workers)*c[0].node().size() + n.size()/2) / n.size())
		var wg sync.WaitGroup
		wg.Go(func() {
			other := takeWorkshop()
			defer other.leave()
			c[0] = other.hashDirtyOn(c[0], share)
		})
		c[1] = w.hashDirtyOn(c[1], workers-share)
		wg.Wait()
	} else {
		c[0], c[1] = w.hashDirtyOn(c[0], workers), w.hashDirtyOn(c[1], workers)
	}
	left, right := n.child[0].node(), n.child[1].node()
	n.hash = branchHash(&left.hash, &right.hash, left.size(), right.size(), n.pivot())
	n.shape &^= dirtyBit
	return r
}
