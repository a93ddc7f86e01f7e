package plan_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// mesh founds a cluster with 15 links for each switch, between random switches and in random order.
func mesh(size int) *bootstrap.Cluster {
	r, n, used := rand.New(rand.NewPCG(1, 0)), new(netfile.Network), make([]int, size)
	for i := range size {
		n.Switches = append(n.Switches, netfile.Switch{Name: fmt.Sprint("s", i), Region: fmt.Sprint("region", i%40), Role: netfile.Edge})
	}
	for range 15 * size {
		a := r.IntN(size)
		b := (a + 1 + r.IntN(size-1)) % size
		used[a]++
		used[b]++
		n.Links = append(n.Links, netfile.Link{
			A: n.Switches[a].Name, APort: strconv.Itoa(used[a]), B: n.Switches[b].Name, BPort: strconv.Itoa(used[b]), Cost: 1 + r.Uint32N(1000),
		})
	}
	return must.Get(bootstrap.New(n, bootstrap.Options{Seed: 1}))
}

func heap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / (1 << 20)
}

func BenchmarkPlan(b *testing.B) {
	for _, size := range []int{12_000, 120_000} {
		b.Run(strconv.Itoa(size), func(b *testing.B) { benchmarkPlan(b, mesh(size)) })
	}
}

func benchmarkPlan(b *testing.B, c *bootstrap.Cluster) {
	p := c.Plan
	b.Run("ParseGenesis", func(b *testing.B) {
		var parsed *plan.Plan
		before := heap()
		for b.Loop() {
			parsed = must.Get(plan.ParseGenesis(c.Genesis))
		}
		b.ReportMetric(heap()-before, "MiB-held")
		b.ReportMetric(float64(len(c.Genesis))/(1<<20), "MiB-file")
		runtime.KeepAlive(parsed)
	})
	b.Run("FromRecords", func(b *testing.B) {
		var stored [][2][]byte
		for key, value := range p.Records() {
			stored = append(stored, [2][]byte{key, value})
		}
		for b.Loop() {
			must.Get(plan.FromRecords(func(yield func(key, value []byte) bool) {
				for i := 0; i < len(stored) && yield(stored[i][0], stored[i][1]); {
					i++
				}
			}))
		}
	})
	b.Run("Content", func(b *testing.B) {
		for b.Loop() {
			p.Content()
		}
	})
	for _, kind := range []struct {
		name string
		edit *pb.PlanEdit
	}{
		{"Drain", drain(p, 0, "1")},
		{"Rekey", rekey("s0", publicKey(1))},
		{"Rewire", &pb.PlanEdit{Wire: []*pb.PlanLink{{A: 0, APort: "new", B: 1, BPort: "new", Floor: 1}}}},
	} {
		// Two changes take turns, since a plan remembers the last that was applied to it.
		changes := [2][]byte{must.Get(p.NewChange(kind.edit, "a")).Bytes(), must.Get(p.NewChange(kind.edit, "b")).Bytes()}
		b.Run("Apply"+kind.name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				must.Get(p.Apply(changes[i%2]))
			}
		})
		b.Run("Diff"+kind.name, func(b *testing.B) {
			next, records := must.Get(p.Apply(changes[0])), 0
			for b.Loop() {
				for range plan.Diff(p, next) {
					records++
				}
			}
			b.ReportMetric(float64(records)/float64(b.N), "records")
		})
	}
}
