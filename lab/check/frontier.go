package check

import "math/bits"

type reached struct {
	sw       uint32
	distance uint64
}

// frontier is a radix heap of switches. It gives the nearest first, if none that is added is nearer
// than the last that was taken. Container/heap took most of the checker's time.
type frontier struct {
	last uint64
	// buckets holds the switches by the highest bit in which their distance differs from last.
	buckets [65][]reached
}

func (f *frontier) add(r reached) {
	i := bits.Len64(r.distance ^ f.last)
	f.buckets[i] = append(f.buckets[i], r)
}

func (f *frontier) take() (nearest reached, ok bool) {
	for i := 1; len(f.buckets[0]) == 0; i++ {
		if i == len(f.buckets) {
			f.last = 0
			return nearest, false
		}
		if bucket := f.buckets[i]; len(bucket) > 0 {
			f.last, f.buckets[i] = unreachable, bucket[:0]
			for _, r := range bucket {
				f.last = min(f.last, r.distance)
			}
			for _, r := range bucket {
				f.add(r)
			}
		}
	}
	n := len(f.buckets[0]) - 1
	nearest, f.buckets[0] = f.buckets[0][n], f.buckets[0][:n]
	return nearest, true
}
