package route_test

import (
	"cmp"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/lab/kit/cputime"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
)

// BenchmarkStorm asks for routes between random switches, while 2,500 links change for each second
// of the process's CPU time. So its routes/cpu-s include all upkeep, on whatever goroutine.
func BenchmarkStorm(b *testing.B) { benchmarkShapes(b, 10*time.Millisecond) }

// BenchmarkCalm is BenchmarkStorm with no change.
func BenchmarkCalm(b *testing.B) { benchmarkShapes(b, time.Hour) }

// BenchmarkReturn builds the bounds while the links between a tenth of the pairs of regions are down, and then brings
// those back one by one. It reports how long the first route after each has to wait.
func BenchmarkReturn(b *testing.B) {
	s := stormOn(b, "meridian", gen.Overrides{Seconds: new(1), Switches: new(cmp.Or(*size, 12_000))}, 1)
	var cut []uint32
	for id, l := range s.Links {
		if from, to := s.Switches[l.A].Region, s.Switches[l.B].Region; from != to && (from+to)%10 == 0 {
			cut = append(cut, uint32(id))
		}
	}
	var waits []time.Duration
	for b.Loop() {
		g, table := layOut(b, s.Topology), s.tables[0].Avoiding(cut).Edit()
		g.At(table.Table()).Prepare()
		for _, link := range cut {
			table.Set(link, s.tables[0].At(link))
			began := time.Now()
			g.At(table.Table()).Route(0, 1)
			waits = append(waits, time.Since(began))
		}
	}
	b.ReportMetric(float64(slices.Max(waits).Microseconds())/1000, "longest-ms")
}

// BenchmarkServing is one controller's share of 2,000 questions a second, for the last 12 s of a storm: 9 at each of 100 versions a second.
// It reports the CPU time of a start and of a route, upkeep included, and how long the slowest versions' routes took.
func BenchmarkServing(b *testing.B) {
	const versions, each = 1200, 9
	for _, shape := range append([]string{"national", "national-grid"}, shapes()...) {
		b.Run(shape, func(b *testing.B) {
			stride := 1
			if strings.HasPrefix(shape, "national") {
				stride = 3
			}
			s := benchStorm(b, shape, versions*stride)
			for b.Loop() {
				g, rng, n := layOut(b, s.Topology), rand.New(rand.NewPCG(*seed, 0)), uint32(len(s.Switches))
				if *searched {
					g.Searched()
				}
				runtime.GC()
				began := cputime.Used()
				g.At(s.tables[0]).Prepare()
				b.ReportMetric(float64((cputime.Used() - began).Milliseconds()), "start-ms")
				var took []time.Duration
				began = cputime.Used()
				for version := 0; version < len(s.tables); version += stride {
					asked, r := time.Now(), g.At(s.tables[version])
					for range each {
						r.Route(rng.Uint32N(n), rng.Uint32N(n))
					}
					took = append(took, time.Since(asked))
				}
				b.ReportMetric(float64((cputime.Used()-began).Microseconds())/float64(each*len(took)), "cpu-µs/route")
				slices.Sort(took)
				b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "p99-ms")
				b.ReportMetric(took[len(took)-1].Seconds()*1000, "longest-ms")
			}
		})
	}
}

func benchStorm(b *testing.B, shape string, versions int) storm {
	o := gen.Overrides{Seconds: new(20), Services: new(0)}
	if *size > 0 {
		o.Switches = size
	}
	s := stormOn(b, shape, o, versions)
	if !*silent {
		return s
	}
	rest := s.tables[len(s.tables)/2:]
	last, table := rest[0], rest[0].Edit()
	for id, l := range s.Links {
		table.SetUnvouched(uint32(id), s.Switches[l.A].Region%3+s.Switches[l.B].Region%3 == 0)
	}
	for i, next := range rest {
		for link := range costs.Diff(last, next) {
			table.Set(link, next.At(link))
		}
		last, rest[i] = next, table.Table()
	}
	return s
}

func benchmarkShapes(b *testing.B, perVersion time.Duration) {
	for _, shape := range shapes() {
		b.Run(shape, func(b *testing.B) {
			s := benchStorm(b, shape, 1200)
			g, rng, n := layOut(b, s.Topology), rand.New(rand.NewPCG(*seed, 0)), uint32(len(s.Switches))
			r, version := g.At(s.tables[0]), 0
			r.Prepare()
			runtime.GC()
			var took []time.Duration
			began := cputime.Used()
			for i := 0; b.Loop(); i++ {
				if i%8 == 0 {
					if due := int((cputime.Used() - began) / perVersion); due > version {
						// The storm plays backwards once it has run out.
						last := len(s.tables) - 1
						r, version = g.At(s.tables[last-max(due%(2*last)-last, last-due%(2*last))]), due
					}
				}
				asked := time.Now()
				r.Route(rng.Uint32N(n), rng.Uint32N(n))
				took = append(took, time.Since(asked))
			}
			b.ReportMetric(float64(b.N)/(cputime.Used()-began).Seconds(), "routes/cpu-s")
			slices.Sort(took)
			b.ReportMetric(float64(took[len(took)*99/100].Microseconds()), "p99-µs")
		})
	}
}
