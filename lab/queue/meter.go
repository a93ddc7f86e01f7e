//go:build linux

package main

import (
	"encoding/binary"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// metered calls run, and returns the CPU time of all processes that it starts, or 0 if the kernel will not count it.
// The times that wait gives leave out those that die with their namespace, as most of a case's do.
func metered(run func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	what := unix.PerfEventAttr{Type: unix.PERF_TYPE_SOFTWARE, Config: unix.PERF_COUNT_SW_TASK_CLOCK, Bits: unix.PerfBitInherit}
	what.Size = uint32(unsafe.Sizeof(what))
	fd, err := unix.PerfEventOpen(&what, 0, -1, -1, unix.PERF_FLAG_FD_CLOEXEC)
	if run(); err != nil {
		return 0
	}
	counter := os.NewFile(uintptr(fd), "task clock")
	defer counter.Close()
	var used time.Duration
	_ = binary.Read(counter, binary.NativeEndian, &used) // It is only shown.
	return used
}
