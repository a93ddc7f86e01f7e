package arena

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// newSlab maps a slab. Reads are scattered over the arena, so with small pages most would also miss the TLB.
// But a virtual machine can take 10 ms to supply a huge page, so those are asked for in the background.
func newSlab(huge bool) unsafe.Pointer {
	const hugePage = 2 << 20
	mapped, err := unix.Mmap(-1, 0, slabBytes+hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic("arena: out of memory: " + err.Error())
	}
	slab := aligned(mapped, hugePage)
	if huge {
		_ = unix.Madvise(slab, unix.MADV_HUGEPAGE) // A refusal costs only speed.
		go func() { _ = unix.Madvise(slab, unix.MADV_POPULATE_WRITE) }()
	}
	return unsafe.Pointer(&slab[0])
}
