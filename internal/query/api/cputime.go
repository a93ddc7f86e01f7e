package api

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// cpuSpent runs work, and returns the CPU time that it took on the calling goroutine. Waits for a core do not count.
func cpuSpent(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := threadTime()
	work()
	return threadTime() - began
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // A thread can always read its own clock.
	return time.Duration(t.Nano())
}
