package route

type entry struct {
	key  uint64
	node uint32
	// by is, in a route search, the bundle by which node may be reached, or settle.
	by uint32
}

// queue is a four-way min-heap. container/heap would allocate for every entry.
type queue []entry

const fanOut = 4

func (q *queue) push(e entry) {
	h := append(*q, e)
	i := len(h) - 1
	for i > 0 && e.key < h[(i-1)/fanOut].key {
		h[i] = h[(i-1)/fanOut]
		i = (i - 1) / fanOut
	}
	h[i], *q = e, h
}

func (q *queue) pop() entry {
	h := *q
	top, last := h[0], h[len(h)-1]
	size := len(h) - 1
	i := 0
	for first := 1; first < size; first = i*fanOut + 1 {
		least := first
		for c := first + 1; c < min(first+fanOut, size); c++ {
			if h[c].key < h[least].key {
				least = c
			}
		}
		if last.key <= h[least].key {
			break
		}
		h[i], i = h[least], least
	}
	h[i], *q = last, h[:size]
	return top
}
