package controller_test

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/controller/gateway"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/kit/cputime"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const benchSwitches = 30_000

// BenchmarkOrdering times reports from their homes to their receipts, among real controllers at the plan's defaults.
// It leaves out the switches and their datagrams. Run it with -benchtime 1x.
func BenchmarkOrdering(b *testing.B) {
	for _, l := range []load{
		{name: "idle", trips: "10,20,25", up: 7, rate: 2},
		{name: "normal", trips: "10,20,25", up: 7, rate: 800},
		{name: "storm", trips: "10,20,25", up: 7, rate: 5000},
		{name: "national", trips: "25,45,60", up: 7, rate: 20_000},
		{name: "peak", trips: "10,20,25", up: 7, rate: 60_000},
		{name: "burst", trips: "25,45,60", up: 5, rate: 15_000, together: 15_000},
		{name: "overload", trips: "10,20,25", up: 5, rate: 240_000},
	} {
		b.Run(l.name, l.run)
	}
}

// load is so many reports a second, which come that many together, and are dealt to the controllers that are up.
type load struct {
	name, trips        string
	up, rate, together int
}

func (l load) run(b *testing.B) {
	const seconds = 5
	cluster, homes := l.start(b)
	reports := signReports(cluster, 2*benchSwitches+seconds*l.rate)
	load{rate: benchSwitches}.play(homes, reports[:2*benchSwitches]) // This boots the switches and warms their keys.
	reports = reports[2*benchSwitches:]

	cpu, garbage := usage()
	began := time.Now()
	waits := l.play(homes, reports)
	took := time.Since(began)
	cpuAfter, garbageAfter := usage()
	each := float64(l.up * len(reports))
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(len(reports))/took.Seconds(), "reports/s")
	b.ReportMetric((cpuAfter-cpu).Seconds()/took.Seconds()/float64(l.up), "cores")
	b.ReportMetric(float64((cpuAfter-cpu).Microseconds())/each, "µs/report")
	b.ReportMetric(float64(garbageAfter-garbage)/each, "B/report")
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
}

func usage() (cpu time.Duration, allocated uint64) {
	var m runtime.MemStats
	cpu = cputime.Used()
	runtime.ReadMemStats(&m)
	return cpu, m.TotalAlloc
}

// start founds seven controllers, and runs the last of them.
func (l load) start(b *testing.B) (cluster *bootstrap.Cluster, homes []*feeder) {
	network, controllers, sites, dir := new(netfile.Network), bootstrap.Local(7), map[string]string{}, b.TempDir()
	for i := range benchSwitches {
		network.Switches = append(network.Switches, netfile.Switch{Name: fmt.Sprint("s", i), Region: "r", Role: netfile.Edge})
	}
	host, port, err := wan.FreePorts(3 * len(controllers))
	must.Pass(b, err)
	for i, c := range controllers {
		controllers[i] = bootstrap.At(c.Name, c.Site, host, port+3*i)
		sites[controllers[i].PeerAddress] = c.Site
	}
	distances := wan.Map{SiteOf: func(address string) string { return sites[address] }}
	must.Pass(b, distances.RoundTrips.Set(l.trips))
	cluster, err = bootstrap.New(network, bootstrap.Options{Controllers: controllers, RoundTrip: slices.Max(distances.RoundTrips[:])})
	must.Pass(b, err)
	must.Pass(b, install.Trial(dir, cluster))

	var running sync.WaitGroup
	b.Cleanup(running.Wait)
	for _, c := range controllers[len(controllers)-l.up:] {
		conf, err := config.LoadController(filepath.Join(dir, c.Name, config.ControllerFile))
		must.Pass(b, err)
		f, parts := new(feeder), controller.Standard()
		parts.Network, parts.RuntimeDir = distances.Host(c.PeerAddress, c.PeerAddress), filepath.Join(dir, "runtime")
		parts.Gateway = func(c gateway.Config) controller.Gateway { f.submit = c.Submit; return f }
		running.Go(func() {
			if err := controller.Run(b.Context(), conf, parts, slog.New(slog.DiscardHandler)); err != nil {
				b.Error(err)
			}
		})
		homes = append(homes, f)
	}
	for slices.ContainsFunc(homes, func(f *feeder) bool { return !f.open.Load() }) && !b.Failed() {
		time.Sleep(10 * time.Millisecond)
	}
	return cluster, homes
}

// signReports has the switches set a flow each, in turn.
func signReports(cluster *bootstrap.Cluster, count int) [][]byte {
	reports, workers := make([][]byte, count), runtime.GOMAXPROCS(0)
	var signing sync.WaitGroup
	for w := range workers {
		signing.Go(func() {
			for i := w; i < count; i += workers {
				sw, round := i*7919%benchSwitches, i/benchSwitches
				r := &pb.Report{Switch: uint32(sw), Generation: cluster.Plan.Switch(ident.Switch(sw)).Generation, Boot: 1, Seq: uint64(round)}
				if round == 0 {
					r.Nonce = make([]byte, evidence.NonceSize)
				} else {
					r.Observations = []*pb.Observation{viewtest.Set(viewtest.Flow(uint32(round), "e0"))}
				}
				reports[i] = evidence.SignReport(cluster.Plan.Cluster(), cluster.Switches[sw], r)
			}
		})
	}
	signing.Wait()
	return reports
}

// play returns the reports' waits, in order of length.
func (l load) play(homes []*feeder, reports [][]byte) (waits []time.Duration) {
	began, together := time.Now(), max(l.together, 1)
	var feeding sync.WaitGroup
	for h, f := range homes {
		feeding.Go(func() {
			for i, raw := range reports {
				if i%benchSwitches%len(homes) == h {
					f.feed(raw, began.Add(time.Duration(i-i%together)*time.Second/time.Duration(l.rate)))
				}
			}
			f.await(0)
		})
	}
	feeding.Wait()
	for _, f := range homes {
		waits, f.waits = append(waits, f.waits...), nil
	}
	slices.Sort(waits)
	return waits
}

// feeder takes a gateway's place.
type feeder struct {
	controller.Gateway
	submit func(*evidence.Entry) bool
	open   atomic.Bool

	mu      sync.Mutex
	pending []fed
	waits   []time.Duration
}

type fed struct {
	sw  ident.Switch
	at  evidence.Position
	due time.Time
}

func (f *feeder) Serve(context.Context, gateway.Sockets) error { return nil }

func (f *feeder) Decide(ident.Switch, uint64, func() *pb.Decision) {}

func (f *feeder) Remember(iter.Seq[cert.Header]) {}

func (f *feeder) feed(raw []byte, due time.Time) {
	const credit = 8000
	time.Sleep(time.Until(due))
	f.await(credit)
	e, _ := evidence.Parse(raw)
	f.mu.Lock()
	f.pending = append(f.pending, fed{e.Report.Switch, e.Report.Position, due})
	f.mu.Unlock()
	f.submit(e)
}

// await returns once at most so many reports wait.
func (f *feeder) await(most int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for len(f.pending) > most {
		f.mu.Unlock()
		time.Sleep(time.Millisecond)
		f.mu.Lock()
	}
}

func (f *feeder) Follow(e *replica.Effects) {
	for _, r := range e.Refusals {
		time.AfterFunc(100*time.Millisecond, func() { f.submit(r.Entry) })
	}
	if n := len(e.Saved); n > 0 {
		f.open.Store(time.Now().Before(e.Status.WritableUntil))
		f.saved(e.Saved[n-1].Head.View)
	}
}

func (f *feeder) saved(v *view.View) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for now := time.Now(); len(f.pending) > 0 && f.pending[0].at.Compare(v.Position(f.pending[0].sw)) <= 0; f.pending = f.pending[1:] {
		f.waits = append(f.waits, now.Sub(f.pending[0].due))
	}
}
