package view_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/view"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The reference network: 12,000 switches, 180,000 links and 2M flows.
const switches, parallel, flowsEach = 12000, 15, 167

func applyAll(b *testing.B, v *view.View, entries []*evidence.Entry) *view.View {
	ed := v.Edit()
	ed.Expect(slices.Values(entries))
	for _, e := range entries {
		if err := ed.Apply(e, v.Time()+1000); err != nil {
			b.Fatal(err)
		}
	}
	return ed.Finish(v.Version()+1, v.Time()+1000)
}

// storm signs reports of one update each: half flows, a third cuts and a sixth repairs.
func storm(n *vt.Net, reports int) (entries []*evidence.Entry) {
	rng := rand.New(rand.NewPCG(1, 2))
	for i := range reports {
		l := n.Plan.Link(rng.Uint32N(switches * parallel))
		s, o := n.S[l.A], vt.Set(vt.Flow(rng.Uint32N(2*flowsEach), l.APort))
		switch i % 6 {
		case 0, 2:
			o = s.Down(l.APort)
		case 4:
			o, _ = vt.Handshake(s, l.APort, n.S[l.B], l.BPort, 20)
		}
		entries = append(entries, s.Report(o))
	}
	return entries
}

func BenchmarkFullNetwork(b *testing.B) {
	n := vt.New(b, vt.Ring(switches, parallel)).Boot().Connect()
	var flows []*pb.Observation
	for i := range uint32(flowsEach) {
		flows = append(flows, vt.Set(vt.Flow(i, "e0")))
	}
	var load []*evidence.Entry
	for _, s := range n.S {
		load = append(load, s.Report(flows...))
	}
	empty := n.View
	n.View, n.Blocks = applyAll(b, empty, load), nil
	b.Run("LoadFlows", func(b *testing.B) {
		for b.Loop() {
			v := empty
			for block := range slices.Chunk(load, 50) {
				v = applyAll(b, v, block)
			}
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*switches*flowsEach), "ns/flow")
	})
	var mem runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&mem)
	full, reports := n.View, storm(n, 60000)
	for _, size := range []int{25, 2000} {
		b.Run(fmt.Sprint("Storm", size), func(b *testing.B) {
			for b.Loop() {
				v := full
				for block := range slices.Chunk(reports, size) {
					v = applyAll(b, v, block)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(reports)), "ns/report")
		})
	}
	b.Run("Verify250", func(b *testing.B) {
		for b.Loop() {
			full.Verify(reports[:250])
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*250), "ns/report")
	})
	b.Run("Screen", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			_ = full.Screen(reports[i%len(reports)])
		}
	})
	b.Run("ProveStream", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			full.ProveStream(ident.Switch(i * 7919 % switches))
		}
		b.ReportMetric(float64(len(full.ProveStream(0))), "proof-B")
	})
	b.Run("VerifyStream", func(b *testing.B) {
		proof := full.ProveStream(0)
		for b.Loop() {
			if _, err := fact.VerifyStream(full.Root(), 0, proof); err != nil {
				b.Fatal(err)
			}
		}
	})
	for name, near := range map[string]*view.View{"FromTree": nil, "FromTreeSamePlan": full} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				v, err := view.FromTree(full.Tree(), 1, full.Time(), near)
				if err != nil {
					b.Fatal(err)
				}
				v.DeriveLinks()
			}
			b.ReportMetric(float64(full.Tree().Size())/1e6, "tree-MB")
			b.ReportMetric(float64(mem.HeapAlloc>>20), "heap-MiB")
		})
	}
	for name, edit := range map[string]*pb.PlanEdit{
		"Drain":  {Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Switch: 1}, Until: full.Time() + 1e6}}},
		"Unwire": {Unwire: []*pb.PlanPort{{Switch: 1, Port: "e0"}}},
	} {
		b.Run(name, func(b *testing.B) {
			change := []*evidence.Entry{n.Change(edit)}
			for b.Loop() {
				applyAll(b, full, change)
			}
		})
	}
}
