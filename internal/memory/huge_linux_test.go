package memory

import (
	"testing"

	"github.com/prometheus/procfs"
)

func TestOnlyTheHeapIsFound(t *testing.T) {
	writable, reserved := &procfs.ProcMapPermissions{Write: true}, &procfs.ProcMapPermissions{}
	maps := []*procfs.ProcMap{
		{StartAddr: 10, EndAddr: 20, Perms: writable},
		{StartAddr: 30, EndAddr: 40, Perms: writable, Inode: 7},
		{StartAddr: 40, EndAddr: 50, Perms: writable},
		{StartAddr: 50, EndAddr: 60, Perms: writable},
		{StartAddr: 60, EndAddr: 70, Perms: reserved},
		{StartAddr: 70, EndAddr: 80, Perms: writable},
	}
	for address, want := range map[uintptr][2]uintptr{5: {}, 10: {10, 20}, 35: {}, 40: {40, 60}, 59: {40, 60}, 60: {}, 79: {70, 80}, 80: {}} {
		if start, end := adjoining(maps, address); [2]uintptr{start, end} != want {
			t.Errorf("around %d: %d to %d; want %v", address, start, end, want)
		}
	}
}
