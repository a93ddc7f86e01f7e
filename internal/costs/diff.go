package costs

import "iter"

// Diff yields the links whose cost differs between two tables of one length. It skips shared pages.
func Diff(a, b Table) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for p, before := range a.pages {
			after := b.pages[p]
			if before == after {
				continue
			}
			for i, cost := range before {
				if cost != after[i] && !yield(uint32(p*pageSize+i)) {
					return
				}
			}
		}
	}
}
