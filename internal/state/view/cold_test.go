package view_test

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/memory"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var scale = flag.Int("scale", 1, "how many times the reference network BenchmarkCold uses")

// unevenNet is a network of the reference size whose switches differ in flows and in activity.
type unevenNet struct {
	*vt.Net
	rng   *rand.Rand
	flows []uint32
}

func newUnevenNet(b *testing.B) *unevenNet {
	n := &unevenNet{Net: vt.New(b, vt.Ring(*scale*switches, parallel)), rng: rand.New(rand.NewPCG(1, 2))}
	n.Unsigned = true
	for block := range slices.Chunk(slices.Concat(n.Boots(), n.Ups()), 50) {
		n.View = applyAll(b, n.View, block)
	}
	var load []*evidence.Entry
	for _, s := range n.S {
		count := 40 + uint32(n.rng.ExpFloat64()*120)
		if s.ID == 0 {
			count = 100000
		}
		var flows []*pb.Observation
		for i := range count {
			flows = append(flows, vt.Set(vt.Flow(i, "e0")))
		}
		load, n.flows = append(load, s.Reports(flows)...), append(n.flows, count)
		if len(load) >= 50 || int(s.ID) == len(n.S)-1 {
			n.View, load = applyAll(b, n.View, load), nil
		}
	}
	for range 2000 { // A minute of storm ages the heap.
		n.View = applyAll(b, n.View, n.storm(150))
	}
	return n
}

// storm makes reports of one update each, in the mix of the lab's storms. A tenth of the links have half of them.
func (n *unevenNet) storm(reports int) (entries []*evidence.Entry) {
	for range reports {
		id := n.rng.Uint32N(uint32(n.Plan.NumLinks()))
		if n.rng.IntN(9) < 4 {
			id = id%parallel + id/(10*parallel)*(10*parallel)
		}
		l := n.Plan.Link(id)
		s, flow := n.S[l.A], vt.Flow(n.rng.Uint32N(n.flows[l.A]*5/4), l.APort)
		var o *pb.Observation
		switch kind := n.rng.IntN(100); {
		case kind < 22:
			o = vt.Set(flow)
		case kind < 37:
			o = vt.Delete(flow)
		case kind < 74:
			o = s.Down(l.APort)
		default:
			o, _ = vt.Handshake(s, l.APort, n.S[l.B], l.BPort, 10+n.rng.Uint32N(100))
		}
		entries = append(entries, s.Report(o))
	}
	return entries
}

// stormBlocks applies blocks of a storm, and returns them.
func (n *unevenNet) stormBlocks(b *testing.B, blocks, size int) (run []*pb.Block) {
	for range blocks {
		block := n.storm(size)
		after := applyAll(b, n.View, block)
		var raw [][]byte
		for _, e := range block {
			raw = append(raw, e.Raw)
		}
		run, n.View = append(run, n.Propose(1, after.Root(), raw...)), after
	}
	return run
}

var ballast = make([]byte, 64<<20)

// cold times f alone, after emptying the caches as the rest of a controller's work does. It
// reports the median.
type cold struct {
	times                   []time.Duration
	bytes, objects, counted uint64
}

func (c *cold) run(f func()) {
	// Counting garbage disturbs the allocator, so one run in sixteen is for that alone.
	if uint64(len(c.times)) > 15*c.counted {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		f()
		runtime.ReadMemStats(&after)
		c.bytes, c.objects = c.bytes+after.TotalAlloc-before.TotalAlloc, c.objects+after.Mallocs-before.Mallocs
		c.counted++
		return
	}
	for i := 0; i < len(ballast); i += 64 {
		ballast[i]++
	}
	start := time.Now()
	f()
	c.times = append(c.times, time.Since(start))
}

func (c *cold) report(b *testing.B, each int) {
	slices.Sort(c.times)
	b.ReportMetric(float64(c.times[len(c.times)/2])/float64(each), "ns/op")
	b.ReportMetric(float64(c.bytes)/float64(c.counted)/float64(each), "garbage-B/op")
	b.ReportMetric(float64(c.objects)/float64(c.counted)/float64(each), "objects/op")
}

// BenchmarkCold measures what a controller pays for one report, with cold caches and an aged heap.
func BenchmarkCold(b *testing.B) {
	go memory.Tune(b.Context())
	n := newUnevenNet(b)
	b.Run("Collect", func(b *testing.B) {
		for b.Loop() {
			runtime.GC()
		}
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/objects:objects"}}
		metrics.Read(live)
		b.ReportMetric(float64(live[0].Value.Uint64()-uint64(len(ballast)))/(1<<20), "live-MiB")
		b.ReportMetric(float64(live[1].Value.Uint64()), "live-objects")
	})
	for _, size := range []int{25, 250, 600, 2000} {
		b.Run(fmt.Sprint("Apply", size), func(b *testing.B) {
			var c cold
			for b.Loop() {
				block := n.storm(size)
				c.run(func() { n.View = applyAll(b, n.View, block) })
			}
			c.report(b, size)
		})
	}
	const each = 25
	block, raws := n.storm(100*each), [][]byte{}
	n.View = applyAll(b, n.View, block)
	for _, e := range block {
		raws = append(raws, e.Raw)
	}
	for _, together := range []int{1, each} {
		b.Run(fmt.Sprint("Parse", together), func(b *testing.B) {
			var c cold
			for next := 0; b.Loop(); next = (next + each) % len(raws) {
				c.run(func() {
					for some := range slices.Chunk(raws[next:][:each], together) {
						for _, parsed := range evidence.ParseAll(some) {
							must.Get(parsed.Entry, parsed.Err)
						}
					}
				})
			}
			c.report(b, each)
		})
	}
	for _, warm := range []bool{false, true} {
		b.Run(fmt.Sprint("Prove/warmed=", warm), func(b *testing.B) {
			var c cold
			for b.Loop() {
				c.run(func() { n.proveSome(each, warm) })
			}
			c.report(b, each)
		})
	}
	b.Run("Diff", func(b *testing.B) {
		var c cold
		for b.Loop() {
			before := n.View
			n.View = applyAll(b, before, n.storm(each))
			c.run(func() {
				for change := range merkle.Diff(before.Tree(), n.View.Tree(), merkle.Range{}) {
					runtime.KeepAlive(change)
				}
			})
		}
		c.report(b, each)
	})
	b.Run("Replay", func(b *testing.B) {
		const blocks, size = 2000, 25
		before := n.View
		run := n.stormBlocks(b, blocks, size)
		for b.Loop() {
			if _, err := view.Replay(before, run); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*blocks*size), "ns/op")
	})
	// The slowest start: a snapshot, and the longest log of the highest rates. A storm's is half as long.
	b.Run("Start", func(b *testing.B) {
		const size, reportBytes = 25, 150
		saved, file := n.View, new(bytes.Buffer)
		_, _ = saved.Tree().WriteTo(file)
		run := n.stormBlocks(b, int(max(16<<20, saved.Tree().Size()/16)/reportBytes/size), size)
		for b.Loop() {
			tree := must.Get(merkle.Read(bytes.NewReader(file.Bytes()), saved.Root()))
			must.Get(view.Replay(must.Get(view.FromTree(tree, saved.Version(), saved.Time(), nil)), run)).DeriveLinks()
		}
		b.ReportMetric(float64(len(run)*size), "reports")
	})
	b.Run("Snapshot", func(b *testing.B) {
		for b.Loop() {
			if _, err := n.View.Tree().WriteTo(io.Discard); err != nil {
				b.Fatal(err)
			}
		}
	})
}

func (n *unevenNet) proveSome(count int, warm bool) {
	some := make([]ident.Switch, count)
	for i := range some {
		some[i] = ident.Switch(n.rng.IntN(len(n.S)))
	}
	if warm {
		n.View.WarmStreams(slices.Values(some))
	}
	for _, sw := range some {
		n.View.ProveStream(sw)
	}
}
