package workers

import (
	"time"

	"golang.org/x/sys/unix"
)

// nap sleeps in the kernel, so the goroutine keeps its thread, and most likely its core and that core's cache.
func nap(d time.Duration) {
	_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(d))), nil) // A signal only cuts it short.
}
