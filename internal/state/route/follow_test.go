package route_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/lab/kit/cputime"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
)

// BenchmarkSteady plays 30 s of the reference storm. Every 40 ms it asks for 40 routes that avoid each link that fell in the last 12 s.
func BenchmarkSteady(b *testing.B) {
	s := stormOn(b, "meridian", gen.Overrides{Seconds: new(30)}, 3000)
	for b.Loop() {
		g, rng, n := layOut(b, s.Topology), rand.New(rand.NewPCG(1, 0)), uint32(len(s.Switches))
		var h route.Hierarchy
		began, fell, routes := cputime.Used(), map[uint32]int{}, 0
		for version := 4; version < len(s.tables); version += 4 {
			for link := range costs.Diff(s.tables[version-4], s.tables[version]) {
				if s.tables[version].At(link) == costs.Unusable {
					fell[link] = version
				}
			}
			maps.DeleteFunc(fell, func(_ uint32, at int) bool { return version-at > 1200 })
			r := h.Follow(g.At(s.tables[version]), slices.Collect(maps.Keys(fell)))
			for range 40 {
				r.Route(rng.Uint32N(n), rng.Uint32N(n))
				routes++
			}
		}
		b.ReportMetric(float64((cputime.Used()-began).Microseconds())/float64(routes), "cpu-µs/route")
	}
}
