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
)

// spare covers the threads that sleep in system calls, and a few for the loop and the sockets.
const spare = 5

var count = runtime.GOMAXPROCS(0)

// Count returns the cores that the process had at its start. Long computations use no more goroutines.
func Count() int { return count }

// KeepSpareThreads lets the process run more goroutines at once than Count. GOMAXPROCS overrides it.
func KeepSpareThreads() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(count + spare)
	}
}
