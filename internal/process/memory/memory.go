// Package memory sets how far a server's heap may grow between collections.
package memory

import (
	"context"
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/cairn-sdn/cairn/internal/mem/arena"
)

// The heap grows by gcPercent between collections. That is half of Go's own, which saves a quarter of a
// controller's memory in a storm: see journal/runtime.md. Less costs too much CPU: see journal/background-work.md.
const gcPercent = 50

// A server that starts on a large view builds tables of about its size. Growing into those by steps takes dozens of
// collections. So until startingFor has passed, the heap may come within startingMargin of the arena at once.
const startingFor, startingMargin = 30 * time.Second, 128 << 20

// Tune sets the heap's growth until ctx ends, unless GOGC does. It also has the heap and the arena together
// keep within GOMEMLIMIT and the limit of the process's cgroup, if there is either.
func Tune(ctx context.Context) {
	container, _ := memlimit.FromCgroup() // It is 0 if there is none.
	total := totalLimit(debug.SetMemoryLimit(-1), container)
	tick := time.NewTicker(100 * time.Millisecond)
	defer tick.Stop()
	began, live := time.Now(), []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	// Each setting stops the world for a moment, so it is made only when it changes.
	for lastMapped, lastPercent := int64(-1), 0; ; {
		_, mapped := arena.Usage()
		percent := gcPercent
		if time.Since(began) < startingFor {
			metrics.Read(live)
			percent = max(percent, growthTo(mapped-startingMargin, int64(live[0].Value.Uint64())))
		}
		if percent != lastPercent && os.Getenv("GOGC") == "" {
			lastPercent = percent
			debug.SetGCPercent(percent)
		}
		if mapped != lastMapped && total < math.MaxInt64 {
			lastMapped = mapped
			debug.SetMemoryLimit(max(total-mapped, 0))
		}
		select {
		case <-tick.C:
		case <-ctx.Done():
			return
		}
	}
}

// growthTo returns the growth that takes a heap to at most a size. It is a multiple of gcPercent, and so seldom changes. It is
// bounded, since it also holds for a moment after the next collection.
func growthTo(size, live int64) (percent int) {
	const most = 400
	return int(min(100*(size-live)/max(live, 1), most)) / gcPercent * gcPercent
}

// totalLimit leaves a tenth of a container for the program's code and the kernel's buffers.
func totalLimit(asked int64, container uint64) int64 {
	if container == 0 {
		return asked
	}
	return min(asked, int64(min(container, math.MaxInt64)/10*9))
}
