// Package cores says how many cores long work may use, and keeps threads to spare for short work.
//
// Go runs as many goroutines at once as there are cores, for 10 ms each, and reads the network only between them. So while
// every core is busy, an ack or a cut waits that long, several times over, at each controller. With threads to spare the kernel
// shares the cores instead, and it runs a thread that has just woken first. See journal/changing-leader.md.
package cores

import (
	"runtime"
	"sync/atomic"
)

// spareThreads covers the loop, the disk and the peers' sockets, and the work that runs beside a full pool of jobs.
const spareThreads = 4

var spare atomic.Int32

// Count returns how many goroutines a long computation should use.
func Count() int { return runtime.GOMAXPROCS(0) - int(spare.Load()) }

// KeepSpareThreads has the process run more goroutines at once than Count. It is for the start of a controller's process.
func KeepSpareThreads() {
	runtime.GOMAXPROCS(Count() + spareThreads)
	spare.Store(spareThreads)
}
