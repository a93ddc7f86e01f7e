package route

import "math/bits"

type entry struct {
	key  int64
	node uint32
	// done is, in a route search, how many of the node's arcs have been followed already.
	done uint32
}

// queue is a radix heap: a priority queue for keys that are never below the last one taken. Adding costs
// one append, which matters because a search adds several times as many nodes as it takes. Of equal keys
// the newest is taken first, so among equal paths a search follows one to its end.
type queue struct {
	// level is the last key taken. An entry is in the bucket of the highest bit in which its key differs.
	level   int64
	buckets [64][]entry
	// filled has a bit for each bucket above the first that is not empty.
	filled uint64
}

// reset empties the queue. Keys must not be negative.
func (q *queue) reset() {
	for q.filled |= 1; q.filled != 0; q.filled &= q.filled - 1 {
		b := &q.buckets[bits.TrailingZeros64(q.filled)&63]
		*b = (*b)[:0]
	}
	q.level = 0
}

func (q *queue) push(e entry) {
	i := bits.Len64(uint64(e.key^q.level)) & 63
	q.buckets[i], q.filled = append(q.buckets[i], e), q.filled|1<<i
}

// peek returns an entry with the least key, and makes that the level.
func (q *queue) peek() (entry, bool) {
	if len(q.buckets[0]) == 0 {
		if q.filled &^= 1; q.filled == 0 {
			return entry{}, false
		}
		i := bits.TrailingZeros64(q.filled) & 63
		lowest := q.buckets[i]
		q.buckets[i], q.filled = lowest[:0], q.filled&(q.filled-1)
		level := lowest[0].key
		for _, e := range lowest {
			level = min(level, e.key)
		}
		q.level = level
		for _, e := range lowest {
			q.push(e)
		}
	}
	return q.buckets[0][len(q.buckets[0])-1], true
}

// drop removes the entry that peek has just returned.
func (q *queue) drop() { q.buckets[0] = q.buckets[0][:len(q.buckets[0])-1] }

func (q *queue) pop() (entry, bool) {
	e, ok := q.peek()
	if ok {
		q.drop()
	}
	return e, ok
}
