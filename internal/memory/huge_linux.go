package memory

import (
	"os"
	"strings"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// fringe is the least that is left in small pages at the heap's end, and the least that is asked for at
// once. The end comes and goes, and a virtual machine can take 10 ms to supply a huge page, while any
// thread that touches it waits.
const fringe = 64 << 20

// hugePages asks for huge pages where the kernel gives them only on request, which Go never makes.
// A server's reads are scattered over its heap, so with small pages most also miss the TLB, and in a
// virtual machine that costs nearly as much as the read.
type hugePages struct {
	// inHeap is any object in the heap, or nil if there is nothing to ask.
	inHeap *[1 << 10]byte
	// covered is where the part of the heap that has been asked for ends, and moved how far into it
	// the small pages have been replaced.
	covered, moved uintptr
}

// newHugePages is not inlined, so that what it makes is in the heap.
//
//go:noinline
func newHugePages() *hugePages {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if !strings.Contains(string(mode), "[madvise]") || strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") {
		return &hugePages{}
	}
	return &hugePages{inHeap: new([1 << 10]byte)}
}

// cover asks for what the heap has grown by. A failure costs only speed, so none is reported.
func (h *hugePages) cover() {
	if h.inHeap == nil {
		return
	}
	self, err := procfs.Self()
	if err != nil {
		return
	}
	maps, _ := self.ProcMaps()
	start, end := adjoining(maps, uintptr(unsafe.Pointer(h.inHeap)))
	h.moved = max(h.moved, start)
	if start = max(start, h.covered); start+2*fringe > end {
		return
	}
	h.covered = end - fringe
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, h.covered-start, unix.MADV_HUGEPAGE)
}

// move replaces some small pages that are already in use, which would wait minutes for the kernel's own
// thread. It stops after about that long, as each move holds up the threads that touch those pages.
func (h *hugePages) move(limit time.Duration) {
	const hugePage = 2 << 20
	for began := time.Now(); h.moved < h.covered && time.Since(began) < limit; {
		size := min(hugePage, h.covered-h.moved)
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, h.moved, size, unix.MADV_COLLAPSE)
		h.moved += size
	}
}

// adjoining returns the unbroken run of anonymous, writable memory around an address.
func adjoining(maps []*procfs.ProcMap, address uintptr) (start, end uintptr) {
	for _, m := range maps {
		if !m.Perms.Write || m.Inode != 0 {
			continue
		}
		if m.StartAddr != end {
			if end > address {
				break
			}
			start = m.StartAddr
		}
		end = m.EndAddr
	}
	if start > address || end <= address {
		return 0, 0
	}
	return start, end
}
