// Package memory sets how far a server's heap may grow between collections.
package memory

import (
	"context"
	"math"
	"os"
	"runtime/debug"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/cairn-sdn/cairn/internal/mem/arena"
)

// gcPercent is half of Go's own, which saves a quarter of a controller's memory in a storm:
// see journal/runtime.md.
const gcPercent = 50

// Tune sets the heap's growth, unless GOGC does. Then, until ctx ends, it has the heap and the arena together
// keep within GOMEMLIMIT and the limit of the process's cgroup, if there is either.
func Tune(ctx context.Context) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	container, _ := memlimit.FromCgroup() // It is 0 if there is none.
	if total := totalLimit(debug.SetMemoryLimit(-1), container); total < math.MaxInt64 {
		share(ctx, total)
	}
}

// totalLimit leaves a tenth of a container for the program's code and the kernel's buffers.
func totalLimit(asked int64, container uint64) int64 {
	if container == 0 {
		return asked
	}
	return min(asked, int64(min(container, math.MaxInt64)/10*9))
}

// share gives Go's heap what the arena leaves of total.
func share(ctx context.Context, total int64) {
	tick := time.NewTicker(100 * time.Millisecond)
	defer tick.Stop()
	for last := int64(-1); ; {
		if _, mapped := arena.Usage(); mapped != last { // Each setting stops the world for a moment.
			last = mapped
			debug.SetMemoryLimit(max(total-mapped, 0))
		}
		select {
		case <-tick.C:
		case <-ctx.Done():
			return
		}
	}
}
