package child

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"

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

// WarmHeap collects the garbage, and has the kernel supply all the pages that the heap will grow into
// before the next collection. A virtual machine can take 10 ms over one, while any thread that wants it waits.
func WarmHeap() {
	runtime.GC()
	runtime.GC() // What lies in pools outlasts one.
	heap := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(heap)
	room := int64(heap[0].Value.Uint64()) - int64(heap[1].Value.Uint64())
	if room = min(room, Memory()/4); room < leastHugeHeap {
		return
	}
	// Small pieces go where the garbage will, among what is live. One large one would get pages of its own.
	const piece = 64 << 10
	pieces := make([][]byte, room*9/10/piece) // All of it would start a collection.
	var touching sync.WaitGroup
	for share := range slices.Chunk(pieces, len(pieces)/runtime.GOMAXPROCS(0)+1) {
		touching.Go(func() {
			for i := range share {
				share[i] = make([]byte, piece)
				for at := 0; at < piece; at += os.Getpagesize() {
					share[i][at] = 1
				}
			}
		})
	}
	touching.Wait()
	clear(pieces)
	runtime.GC()
}
