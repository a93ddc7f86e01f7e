// Package memory sets up a whole process's heap for a server.
package memory

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Go's fixed 100% collects a small heap needlessly often, and doubles one that should stay within a gibibyte.
const (
	// heapBudget leaves the rest of a gibibyte for stacks, the runtime and gaps between objects.
	heapBudget   = 672 << 20
	minGCPercent = 33
	maxGCPercent = 400
)

// Tune sizes the heap and keeps it in huge pages, until ctx ends. GOGC overrides the sizing.
func Tune(ctx context.Context) {
	sizing := os.Getenv("GOGC") == ""
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}}
	tick := time.NewTicker(250 * time.Millisecond)
	defer tick.Stop()
	pages := newHugePages()
	for current, mapped := 0, uint64(0); ; {
		metrics.Read(samples)
		// Setting it stops the world for a moment, so small changes are left alone.
		if next := gcPercent(samples[0].Value.Uint64()); sizing && 10*max(next-current, current-next) > current {
			current = next
			debug.SetGCPercent(current)
		}
		if now := samples[1].Value.Uint64(); now != mapped {
			mapped = now
			pages.cover()
		}
		select {
		case <-tick.C:
		case <-ctx.Done():
			return
		}
	}
}

// gcPercent lets the heap grow to the budget. A heap that has outgrown the budget belongs to a larger
// network, and gets as much room again as it is over, so that an update's share of collecting stays the same.
func gcPercent(live uint64) int {
	room := int(100*heapBudget/max(live, 1<<20)) - 100
	return min(max(room, -room, minGCPercent), maxGCPercent)
}
