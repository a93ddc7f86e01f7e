package merkle

import (
	"crypto/sha256"
	"sync"

	"github.com/cairn-sdn/cairn/internal/signed/sha16"
)

// maxUnhashed is how many nodes may wait for their hashes: enough to fill the lanes, and few enough to
// stay in a core's cache.
const maxUnhashed = 1024

// A sealer hashes nodes that do not depend on each other together.
type sealer struct {
	hasher *sha16.Hasher
	// pages are sorted by length, since a set of lanes takes as long as its longest.
	pages [pageBytes/sha256.BlockSize + 2][]*node
	// branches[i] depend only on pages, and on branches before i.
	branches [][]*node
	waiting  int
	// shared is the sealed nodes that have gained a parent. Atomic writes cost less together.
	shared []ref
}

// seal hashes the dirty nodes below r. It returns r or an equal page that takes less memory, and the
// caller is a holder of that.
func (w *workshop) seal(r ref) ref {
	if r == 0 {
		return 0
	}
	r, _ = w.enlist(r)
	w.hashWaiting()
	return r
}

// enlist lists the dirty nodes below r for hashing. It also returns the first level that may depend on r.
func (w *workshop) enlist(r ref) (_ ref, level int) {
	n := r.node()
	switch {
	case !n.dirty():
		w.shared = append(w.shared, r)
		return r, 0
	case n.isBranch():
		var left, right int
		n.child[0], left = w.enlist(n.child[0])
		n.child[1], right = w.enlist(n.child[1])
		for level = max(left, right); len(w.branches) <= level; {
			w.branches = append(w.branches, nil)
		}
		w.branches[level] = append(w.branches[level], n)
		level++
	case n.kind() == kindPage:
		if n.lines() > linesFor(int(n.size())) { // Room to grow is of no more use.
			roomy := r
			r = w.newPage(int(n.count), 0, n.page())
			w.free(roomy)
			n = r.node()
		}
		length := min(int(n.size()+8)/sha256.BlockSize, len(w.pages)-1)
		w.pages[length] = append(w.pages[length], n)
	}
	n.shape &^= dirtyMark
	if w.waiting++; w.waiting == maxUnhashed {
		w.hashWaiting()
	}
	return r, level
}

func (s *sealer) hashWaiting() {
	for i, pages := range s.pages {
		for _, n := range pages {
			s.hasher.Add(&n.hash, n.page())
		}
		s.pages[i], s.waiting = pages[:0], s.waiting-len(pages)
	}
	s.hasher.Flush()
	for i := 0; i < len(s.branches) && s.waiting > 0; i++ {
		level := s.branches[i]
		for _, n := range level {
			l, r := n.child[0].node(), n.child[1].node()
			s.hasher.Add(&n.hash, branchMessage(s.hasher.Buffer(), &l.hash, &r.hash, l.size(), r.size(), n.pivot()))
		}
		s.hasher.Flush()
		s.branches[i], s.waiting = level[:0], s.waiting-len(level)
	}
	for _, r := range s.shared {
		r.hold()
	}
	s.shared, s.waiting = s.shared[:0], 0
}

// sealOn is seal on up to that many cores.
func (w *workshop) sealOn(r ref, workers int) ref {
	if workers <= 1 || r == 0 || !r.node().dirty() || !r.node().isBranch() {
		return w.seal(r)
	}
	n := r.node()
	if c := &n.child; c[0].node().dirty() && c[1].node().dirty() {
		share := int((int64(workers)*c[0].node().size() + n.size()/2) / n.size())
		var wg sync.WaitGroup
		wg.Go(func() {
			other := takeWorkshop()
			defer other.leave()
			c[0] = other.sealOn(c[0], share)
		})
		c[1] = w.sealOn(c[1], workers-share)
		wg.Wait()
	} else {
		c[0], c[1] = w.sealOn(c[0], workers), w.sealOn(c[1], workers)
	}
	left, right := n.child[0].node(), n.child[1].node()
	n.hash = branchHash(&left.hash, &right.hash, left.size(), right.size(), n.pivot())
	n.shape &^= dirtyMark
	return r
}
