// Package memory sets up a whole process's heap for a server: how far it may grow, when it is
// collected, and the size of its pages.
package memory

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// startGrace keeps huge pages until a server has loaded its view and its switches have connected. Moving to
// them takes a third as much CPU as the loading, and holds up the threads that it allocates on.
const startGrace = 5 * time.Second

// Tune looks after the heap until ctx ends. GOGC leaves its size and its collections to the runtime, and
// GOMEMLIMIT still applies.
func Tune(ctx context.Context) {
	steering, ownLimit := os.Getenv("GOGC") == "", debug.SetMemoryLimit(-1)
	tick := time.NewTicker(100 * time.Millisecond)
	defer tick.Stop()
	var (
		pages   = newHugePages()
		timer   collectionTimer
		current size
		mapped  uint64
		began   = time.Now()
	)
	for {
		h := readHeap()
		// Each setting stops the world for a moment, so small changes are left alone.
		if next := sizeFor(h); steering && next.differs(current) {
			current = next
			debug.SetGCPercent(current.percent)
			debug.SetMemoryLimit(min(current.limit, ownLimit))
		} else if steering && timer.due(h) {
			runtime.GC()
		}
		if h.mapped != mapped && time.Since(began) > startGrace {
			mapped = h.mapped
			pages.cover()
		}
		select {
		case <-tick.C:
		case <-ctx.Done():
			return
		}
	}
}

// heap is what the runtime says of its memory, in bytes.
type heap struct {
	// live is what the last collection found, and goal the size by which the next should end.
	live, goal uint64
	// allocated is the sum of all objects ever made, and objects of those not yet swept away.
	allocated, objects uint64
	// mapped is all the runtime's memory, and overhead the part that can hold no objects.
	mapped, overhead uint64
	// collections counts those that have ended. Each makes a pause as it starts, and another as it ends.
	collections, pauses uint64
}

func readHeap() (h heap) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/gc/heap/goal:bytes"},
		{Name: "/gc/heap/allocs:bytes"},
		{Name: "/gc/cycles/total:gc-cycles"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/sched/pauses/total/gc:seconds"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	for i, field := range []*uint64{&h.live, &h.goal, &h.allocated, &h.collections, &h.mapped} {
		*field = samples[i].Value.Uint64()
	}
	for _, count := range samples[5].Value.Float64Histogram().Counts {
		h.pauses += count
	}
	h.objects, h.overhead = samples[6].Value.Uint64(), h.mapped
	for _, s := range samples[6:] {
		h.overhead -= s.Value.Uint64()
	}
	return h
}
