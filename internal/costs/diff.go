package costs

import "iter"

// Diff yields the links whose cost or vouching differs between two tables of one length. It skips shared pages.
func Diff(a, b Table) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for first := uint32(0); int(first) < a.links; first += pageSize {
			before, after := a.page(first), b.page(first)
			if before == after {
				continue
			}
			for i, cost := range before {
				if cost != after[i] && !yield(first+uint32(i)) {
					return
				}
			}
		}
	}
}
