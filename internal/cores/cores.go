// Package cores says how many cores the process has, and keeps threads to spare.
//
// Go runs as many goroutines at once as there are cores, in turn, for 10 ms each. So while every core
// checks signatures, a vote waits that long at each step between the socket, the loop and the disk.
// With threads to spare it is the kernel that shares the cores, and it lets a thread that has just
// woken go first.
package cores

import (
	"os"
	"runtime"
	"sync/atomic"
)

const (
	// usualSpare covers the threads that sleep in system calls, and a few for the loop and the sockets.
	usualSpare = 5
	// fewest leaves threads to work beside those that sleep.
	fewest = 4
)

var (
	count = runtime.GOMAXPROCS(0)
	spare atomic.Int64
)

// Count returns the cores that the process had at its start. Long computations use no more goroutines.
func Count() int { return count }

// Spare returns how many more goroutines than Count the process runs at once.
func Spare() int { return int(spare.Load()) }

// SetSpare changes Spare.
func SetSpare(n int) {
	spare.Store(int64(n))
	runtime.GOMAXPROCS(count + n)
}

// KeepSpareThreads sets the Spare that suits a controller. GOMAXPROCS overrides it.
func KeepSpareThreads() {
	if os.Getenv("GOMAXPROCS") == "" {
		SetSpare(usualSpare)
	}
}

// WithoutSpares gives up the spare threads while it runs a collection of garbage. The collector fills every idle
// thread, and the kernel would then share the cores evenly between those and the few that have work.
func WithoutSpares(collect func()) {
	if threads := count + Spare(); threads > max(count, fewest) {
		runtime.GOMAXPROCS(max(count, fewest))
		defer runtime.GOMAXPROCS(threads)
	}
	collect()
}
