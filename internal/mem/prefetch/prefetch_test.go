package prefetch

import "testing"

func TestReadsNeitherFaultNorAllocate(t *testing.T) {
	allocations := testing.AllocsPerRun(10, func() {
		var local [100]byte
		Value(&local)
		Value((*[300]byte)(nil))
		First([]int(nil))
		All(local[:])
		All([]byte(nil))
	})
	if allocations != 0 {
		t.Errorf("%v allocations", allocations)
	}
}
