package route

import "sync"

// wear tells how far bounds have fallen behind the network, by the work of their searches.
type wear struct {
	// admitted is how many versions the metric had admitted when the bounds were taken.
	admitted uint64
	// formerUsual is the usual work under the bounds before, or 0. It guards against a cut just after a build.
	formerUsual int64

	mu                             sync.Mutex
	searches, early, total, excess int64
}

// usual returns the mean work of the first searches, or 0 before there have been enough.
func (w *wear) usual() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.searches < usualSearches {
		return 0
	}
	return w.early / usualSearches
}

// add notes a search, and reports whether new bounds are worth their price. The excess is the work well
// over the usual, as a sum that never falls below zero, so that a calm past does not hide a sudden change.
func (w *wear) add(work, price int64, admitted uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.searches++; w.searches <= usualSearches {
		w.early += work
	}
	usual := w.early / min(w.searches, usualSearches)
	if w.formerUsual > 0 {
		usual = min(usual, w.formerUsual)
	}
	w.total, w.excess = w.total+work, max(0, w.excess+work-usual*3/2)
	return w.worn(price, admitted)
}

// waste is add for a search that found no route. New bounds would have known that at once, so all of its work is
// excess. Taken for usual, it would keep bounds that were built just before the network split.
func (w *wear) waste(work, price int64, admitted uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.excess += work
	return w.worn(price, admitted)
}

// worn needs the lock.
func (w *wear) worn(price int64, admitted uint64) bool {
	return admitted > w.admitted && (w.excess > price || w.total > lifetime*price)
}
