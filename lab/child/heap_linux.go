package child

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// Memory returns the machine's memory, in bytes.
func Memory() int64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // It fails only for a bad address.
	return int64(info.Totalram) * int64(info.Unit)
}

// leastHugeHeap keeps small processes, of which there may be thousands, in small pages.
const leastHugeHeap = 64 << 20

// ExpectHeap has the kernel back the next size bytes of this process's heap with huge pages, which Go
// never asks for. Thousands of switches each touch their own few pages in turn, and in a virtual machine a
// miss of the TLB costs nearly as much as the read. See journal/harness-cost.md.
func ExpectHeap(size int) {
	if size = int(min(int64(size), debug.SetMemoryLimit(-1))); size < leastHugeHeap {
		return
	}
	// The advice stays with the addresses, and the heap fills the lowest first. A refusal costs only speed.
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
}
