package paths

const slabSize = 512

// slab keeps many values in few objects, which the garbage collector passes quickly. A number is half a pointer, and no work for it at all.
// No value has the number 0, and none ever moves.
type slab[ID ~uint32, T any] struct {
	chunks []*[slabSize]T
	last   ID
	free   []ID
}

func (s *slab[ID, T]) at(id ID) *T { return &s.chunks[id/slabSize][id%slabSize] }

func (s *slab[ID, T]) take() (id ID) {
	if n := len(s.free); n > 0 {
		id, s.free = s.free[n-1], s.free[:n-1]
		return id
	}
	if s.last++; int(s.last/slabSize) == len(s.chunks) {
		s.chunks = append(s.chunks, new([slabSize]T))
	}
	return s.last
}

// release zeroes a value, whose number may then be taken again.
func (s *slab[ID, T]) release(id ID) {
	*s.at(id), s.free = *new(T), append(s.free, id)
}

func (s *slab[ID, T]) len() int { return int(s.last) - len(s.free) }
