package forwarding

// slab hands out items from large arrays. The collector marks an array once, where it would miss the processor's cache
// at each of the millions of pointers to separate items. Its zero value is ready for use.
type slab[T any] struct {
	left []T
	made int
	// free has items that nothing refers to any more.
	free []*T
}

func (s *slab[T]) add(item T) (p *T) {
	const largest = 2048
	if last := len(s.free) - 1; last >= 0 {
		p, s.free = s.free[last], s.free[:last]
	} else {
		if len(s.left) == 0 {
			s.left = make([]T, min(s.made+1, largest))
		}
		p, s.left, s.made = &s.left[0], s.left[1:], s.made+1
	}
	*p = item
	return p
}
