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

	"github.com/cairn-sdn/cairn/internal/cores"
)

const (
	period = 100 * time.Millisecond
	// startGrace puts off huge pages until a server has loaded its view and its switches have connected.
	startGrace = 5 * time.Second
)

// Tune looks after the heap until ctx ends. GOGC leaves its size and its collections to the runtime, and
// GOMEMLIMIT still applies.
func Tune(ctx context.Context) {
	steering, ownLimit := os.Getenv("GOGC") == "", debug.SetMemoryLimit(-1)
	tick := time.NewTicker(period)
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
			cores.WithoutSpares(runtime.GC)
		}
		if h.mapped != mapped && time.Since(began) > startGrace {
			mapped = h.mapped
			pages.cover()
		}
		pages.move(period / 5)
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
	var unused, free, released uint64
	fields := map[string]*uint64{
		"/gc/heap/live:bytes":                 &h.live,
		"/gc/heap/goal:bytes":                 &h.goal,
		"/gc/heap/allocs:bytes":               &h.allocated,
		"/gc/cycles/total:gc-cycles":          &h.collections,
		"/memory/classes/total:bytes":         &h.mapped,
		"/memory/classes/heap/objects:bytes":  &h.objects,
		"/memory/classes/heap/unused:bytes":   &unused,
		"/memory/classes/heap/free:bytes":     &free,
		"/memory/classes/heap/released:bytes": &released,
	}
	samples := []metrics.Sample{{Name: "/sched/pauses/total/gc:seconds"}}
	for name := range fields {
		samples = append(samples, metrics.Sample{Name: name})
	}
	metrics.Read(samples)
	for _, count := range samples[0].Value.Float64Histogram().Counts {
		h.pauses += count
	}
	for _, s := range samples[1:] {
		*fields[s.Name] = s.Value.Uint64()
	}
	h.overhead = h.mapped - h.objects - unused - free - released
	return h
}
