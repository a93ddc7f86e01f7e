package prefetch

import (
	"testing"
	"unsafe"
)

func TestReadsNeitherFaultNorAllocate(t *testing.T) {
	allocations := testing.AllocsPerRun(10, func() {
		var local [100]byte
		Value(&local)
		Value((*[300]byte)(nil))
		First([]int(nil))
		All(local[:])
		var list List
		list.Add(nil)
		list.AddSpan(unsafe.Pointer(&local), 1<<20)
		list.Fetch()
		All([]byte(nil))
	})
	if allocations != 0 {
		t.Errorf("%v allocations", allocations)
	}
}
