package paths

import (
	"context"
	"flag"
	"fmt"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/lab/kit/cputime"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
)

var (
	preset   = flag.String("preset", "tenth", "the workload")
	seed     = flag.Uint64("seed", 33, "its seed")
	switches = flag.Int("switches", 0, "its switches, if not the preset's")
	services = flag.Int("services", 0, "its services, if not the preset's")
	rate     = flag.Int("rate", 5000, "its updates a second, which the plan promises too")
	seconds  = flag.Int("seconds", 30, "the storm's length")
	commit   = flag.Duration("commit", 85*time.Millisecond, "from a report to its version")
	deliver  = flag.Duration("deliver", 50*time.Millisecond, "from a round's version to its switches")
	stride   = flag.Int("stride", 1, "decide one round in so many, as controllers that are behind do")
)

func given(n *int) *int {
	if *n == 0 {
		return nil
	}
	return n
}

func spread(all []time.Duration) string {
	if len(all) == 0 {
		return "none"
	}
	slices.Sort(all)
	at := func(percent int) time.Duration { return all[(len(all)-1)*percent/100].Round(time.Millisecond) }
	return fmt.Sprintf("%d, p50 %v, p90 %v, p99 %v, max %v", len(all), at(50), at(90), at(99), at(100))
}

func cpu() time.Duration { return cputime.Used().Round(time.Millisecond) }

func heapMiB() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc >> 20)
}

// phase prints what a part of the run cost, and labels it in a CPU profile.
func (m *model) phase(name string, do func()) {
	m.tally = tally{kinds: map[string][2]int{}}
	began, used := time.Now(), cpu()
	pprof.Do(context.Background(), pprof.Labels("phase", name), func(context.Context) { do() })
	fmt.Printf("%s: %v, and %v of CPU; %d decisions of %d steps; %d reports of %d changes; rounds: %s\n\t%v\n",
		name, time.Since(began).Round(time.Millisecond), cpu()-used, m.decisions, m.steps, m.reports, m.changes, spread(m.rounds), m.kinds)
}

func BenchmarkWorkload(b *testing.B) {
	load, err := gen.Generate(*preset, *seed, gen.Overrides{Switches: given(switches), Services: given(services), Rate: rate, Seconds: seconds})
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		m := newModel(b, load, *rate, delays{*commit, *deliver, *stride})
		var zero time.Duration
		var updates int
		m.phase("lay", func() { fmt.Println("laid in", m.rest(4*time.Second)) })
		m.phase("storm", func() { zero, updates = m.storm() })
		r, _ := paths.RoundAt(m.View, 0)
		m.deriver = paths.Deriver{}
		without := heapMiB()
		m.phase("restart", func() { m.deriver.Derive(r, m.routers.At(m.View)) })
		with, began := heapMiB(), cpu()
		runtime.GC()
		fmt.Println("a new index takes", with-without, "MiB, and a collection", cpu()-began)
		m.phase("settle", func() { m.rest(10 * time.Second) })
		m.phase("judge", func() {
			record := m.judge(zero)
			fmt.Printf("restored: %s\nwith no backup path: %s\nmended: %s\n", spread(append(make([]time.Duration, record.FailedOver), record.Waits...)), spread(record.Waits), spread(record.Mended))
			fmt.Printf("%.2f changes an update; %d paths broken; settled after %v; %+v\n", float64(record.StormChanges)/float64(updates), len(record.Unprovoked), record.Settled, record.End)
			for _, fault := range slices.Concat(record.Violations, record.Unprovoked[:min(3, len(record.Unprovoked))]) {
				b.Error(fault)
			}
		})
	}
}
