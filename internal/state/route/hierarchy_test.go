package route_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
)

// One hierarchy follows all the networks, and is not asked about every version.
func TestAHierarchyMatchesDijkstraAtEachVersion(t *testing.T) {
	byBothEngines(t, aHierarchyMatchesDijkstraAtEachVersion)
}

func aHierarchyMatchesDijkstraAtEachVersion(t *testing.T, layOut engine) {
	var h route.Hierarchy
	for seed := range uint64(120) {
		rng := rand.New(rand.NewPCG(seed, 4))
		switches := 1 + rng.Uint32N([]uint32{8, 40, 150}[seed%3])
		topology, table := randomNetwork(rng, int(switches))
		g, links := layOut(t, topology), uint32(len(topology.Links))
		for range 12 {
			editor, avoided := table.Edit(), make([]uint32, rng.IntN(3))
			for range rng.IntN(6) {
				link := rng.Uint32N(links)
				editor.Set(link, []uint32{costs.Unusable, 1, 1 + rng.Uint32N(2*table.At(link)%(1<<23)+1)}[rng.IntN(3)])
				editor.SetUnvouched(link, rng.IntN(8) == 0)
			}
			for i := range avoided {
				avoided[i] = rng.Uint32N(links)
			}
			table = editor.Table()
			o, r := newOracle(topology, table.Avoiding(avoided)), h.Follow(g.At(table), avoided)
			for range rng.IntN(6) {
				o.check(t, r, rng.Uint32N(switches), rng.Uint32N(switches))
			}
		}
	}
}

// BenchmarkHierarchy asks for 100 routes at each of 100 versions, 300 changes apart, just after a storm's second burst.
func BenchmarkHierarchy(b *testing.B) {
	for _, shape := range append([]string{"national"}, shapes()...) {
		b.Run(shape, func(b *testing.B) {
			s := stormOn(b, shape, gen.Overrides{Seconds: new(18), Services: new(0)}, 1200)
			g, n := layOut(b, s.Topology).Searched(), uint32(len(s.Switches))
			g.At(s.tables[0]).Prepare()
			h, began := new(route.Hierarchy), time.Now()
			h.Follow(g.At(s.tables[0]), nil).Route(0, 0)
			built := time.Since(began)
			for b.Loop() {
				for name, at := range map[string]func(costs.Table) *route.Router{
					"search": g.At, "hierarchy": func(t costs.Table) *route.Router { return h.Follow(g.At(t), nil) },
				} {
					var following, asking time.Duration
					rng := rand.New(rand.NewPCG(1, 1))
					for i := range 100 {
						began, r := time.Now(), at(s.tables[i*len(s.tables)/100])
						r.Segment(0, 0)
						following, began = following+time.Since(began), time.Now()
						for range 100 {
							r.Route(rng.Uint32N(n), rng.Uint32N(n))
						}
						asking += time.Since(began)
					}
					b.ReportMetric(float64(following.Microseconds())/100, name+"-µs/version")
					b.ReportMetric(float64(asking.Microseconds())/10_000, name+"-µs/route")
				}
			}
			b.ReportMetric(float64(built.Milliseconds()), "ms/build")
		})
	}
}
