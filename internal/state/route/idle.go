package route

import "sync"

// idleSearches holds the searches that are not in use. Each has labels for every switch, so unlike a
// sync.Pool it makes no more than have run at once, and reuses the one that the caches still hold.
type idleSearches struct {
	mu    sync.Mutex
	stack []*search
}

func (i *idleSearches) take(g *Graph) (s *search) {
	i.mu.Lock()
	if last := len(i.stack) - 1; last >= 0 {
		s, i.stack = i.stack[last], i.stack[:last]
	}
	if i.mu.Unlock(); s == nil {
		return newSearch(g)
	}
	return s
}

func (i *idleSearches) put(s *search) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.stack = append(i.stack, s)
}
