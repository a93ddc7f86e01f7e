package bgpls

import (
	"cmp"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
)

func liveMiB() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc) / (1 << 20)
}

// BenchmarkReferenceStorm plays the storm's links over TCP, with a version for each 50 ms of it. A withdrawal's delay
// runs from the publishing of its version until the peer has decoded it. Run it with -benchtime 1x.
func BenchmarkReferenceStorm(b *testing.B) {
	storm := must.Get(gen.Generate("meridian", 1, gen.Overrides{}))
	n := viewtest.New(b, storm.Network).Boot().Connect()
	before, told := liveMiB(), new(rib)
	told.aim(n.View.Plan(), n.View.Costs())
	b.ReportMetric(liveMiB()-before, "MiB/peer")
	runtime.KeepAlive(told)

	listener, ring, to := must.Get(net.Listen("tcp", "127.0.0.1:0")), freshRing(n), settings
	defer listener.Close()
	to.Address = listener.Addr().(*net.TCPAddr).AddrPort()
	run(b, New(to, ring, prometheus.NewRegistry(), slog.New(slog.DiscardHandler)))
	p, start := newPeer(b, must.Get(listener.Accept())).open(), time.Now()
	p.learn()
	b.ReportMetric(time.Since(start).Seconds(), "s/network")
	b.ReportMetric(float64(len(p.names)+len(p.metrics)), "routes")

	var delays []float64
	for events := storm.Events; len(events) > 0; {
		old := n.View.Costs()
		for end := events[0].At + 50*time.Millisecond; len(events) > 0 && events[0].At < end; events = events[1:] {
			sw, _ := n.Plan.Named(events[0].Switch)
			switch id, _ := n.Plan.LinkAt(sw, events[0].Port); {
			case events[0].Kind == workload.LinkDown:
				setLink(n, id, 0)
			case events[0].Kind == workload.LinkUp, events[0].Kind == workload.LinkCost && n.View.Costs().At(id) != 0:
				setLink(n, id, cmp.Or(events[0].Cost, n.Plan.Link(id).Floor))
			}
		}
		p.send(bgp.NewBGPKeepAliveMessage())
		published := time.Now()
		ring.Add(published, &versions.Version{View: n.View})
		for id := range costs.Diff(old, n.View.Costs()) {
			for i := 0; i < 2 && old.Weight(id) != n.View.Costs().Weight(id); i++ {
				if p.take(await[*bgp.BGPUpdate](p)) {
					delays = append(delays, time.Since(published).Seconds()*1000)
				}
			}
		}
	}
	p.check(b, n.View)
	slices.Sort(delays)
	b.ReportMetric(float64(len(delays)), "withdrawals")
	b.ReportMetric(delays[len(delays)*99/100], "p99-ms")
	b.ReportMetric(delays[len(delays)-1], "max-ms")
}
