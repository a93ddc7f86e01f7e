package prefetch

import "testing"

func TestRequestsNeitherFaultNorAllocate(t *testing.T) {
	allocations := testing.AllocsPerRun(10, func() {
		var local [100]uint64
		Value(&local)
		Value((*[300]byte)(nil))
		Slice(local[:])
		Slice([]byte(nil))
		Bytes(&local[99], 1<<20)
	})
	if allocations != 0 {
		t.Errorf("%v allocations", allocations)
	}
}
