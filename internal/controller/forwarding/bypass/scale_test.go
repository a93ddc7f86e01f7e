package bypass_test

import (
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func BenchmarkNational(b *testing.B)  { atScale(b, "national", 200_000) }
func BenchmarkReference(b *testing.B) { atScale(b, "meridian", 100_000) }
func BenchmarkEveryLink(b *testing.B) { atScale(b, "national", 0) }

// atScale lays the bypasses for a preset's routes, or with no services for all of its links,
// and plays the cuts of the first 30 s of its storm. The services stay where they are.
// A change is reported three rounds after it was decided. The times are the planner's and the diff's.
func atScale(b *testing.B, preset string, services int) {
	load := must.Get(gen.Generate(preset, 1, gen.Overrides{Services: &services, Seconds: new(30)}))
	load.Flows = nil
	for b.Loop() {
		w := newWorld(b, load.Network)
		w.Commit(w.Change(&pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: uint32(must.Get(gen.Lookup(preset)).Rate)}}))
		p, router := w.View.Plan(), new(routers.Cache).At(w.View)
		for _, s := range p.Services() {
			r, _ := router.Route(uint32(s.From), uint32(s.To))
			for i, link := range r.Links {
				w.carried[port{ident.Switch(r.Switches[i]), p.Link(link).From(ident.Switch(r.Switches[i])).Port}] = true
			}
		}
		if w.large = true; services == 0 {
			for _, p := range w.ports() {
				w.carried[p] = true
			}
		}
		w.measure("laying", func(time.Duration) bool { return false })
		state, events := workload.NewState(load.Network), load.Events
		w.storm = true
		w.measure("the storm", func(now time.Duration) bool {
			var touched []int
			for ; len(events) > 0 && events[0].At <= now; events = events[1:] {
				e := events[0]
				if link, _ := state.LinkAt(e.Switch, e.Port); e.Kind.IsLink() {
					touched = append(touched, link)
				} else if e.Kind == workload.SwitchDown || e.Kind == workload.SwitchUp {
					touched = append(touched, state.LinksOf(int(w.at(e.Switch).sw))...)
				}
				state.Apply(e)
			}
			slices.Sort(touched)
			var reports []*evidence.Entry
			for _, link := range slices.Compact(touched) {
				l := load.Network.Links[link]
				switch at := w.at(l.A + " " + l.APort); {
				case state.Up(link) == w.Forwards(at.sw, w.link(at)):
				case state.Up(link):
					reports = append(reports, w.up(at))
				default:
					reports = append(reports, w.down(at))
				}
			}
			w.Commit(reports...)
			return len(events) > 0
		})
		w.storm = false
		w.measure("afterwards", func(time.Duration) bool { return false })
		var restarted controller
		size, walk := heap()
		restarted.derive(w)
		newSize, newWalk := heap()
		b.Logf("a restart: %v, %d MiB, and %v more CPU for a collection", restarted.took, (newSize-size)>>20, newWalk-walk)
		runtime.KeepAlive([]any{&restarted, w, router})
	}
}

// heap returns the live bytes, and the least CPU time that a collection takes.
func heap() (size int64, walk time.Duration) {
	var walks []time.Duration
	for range 5 {
		var before, after syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before) // It cannot fail for the process itself.
		runtime.GC()
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
		walks = append(walks, time.Duration(after.Utime.Nano()-before.Utime.Nano()))
	}
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc), slices.Min(walks)
}

// measure runs rounds while more says so, and if it is calm, until the rules are at rest.
func (w *world) measure(name string, more func(now time.Duration) bool) {
	var took []time.Duration
	var sent [3]decided
	var last, total time.Duration
	changes, barriers := 0, 0
	for now := tick; more(now) || !w.storm && now < last+7*time.Second; now += tick {
		w.nextTick()
		out := w.derive(w)
		took, total = append(took, w.took), total+w.took
		sent = [3]decided{sent[1], sent[2], out}
		var reports []*evidence.Entry
		for sw, change := range sent[0] {
			if change.Barrier > w.View.Acknowledged(sw) {
				barriers++
			}
			if n := w.devices[sw].install(change); n > 0 {
				changes, last = changes+n, now
			}
			reports = append(reports, w.reportsOf(int(sw))...)
		}
		w.Commit(reports...)
	}
	protected, spurs, hops := 0, 0, 0
	for p := range w.carried {
		if w.planner.Protected(p.sw, w.link(p)) {
			protected, hops = protected+1, hops+len(w.tunnel(p))
		} else if w.planner.Spur(w.link(p)) {
			spurs++
		}
	}
	slices.Sort(took)
	protections, transits := w.count()
	w.t.Logf("%s: %d changes and %d barriers in %v; a round takes %v on average, %v at p99, %v at most", name, changes, barriers, last,
		total/time.Duration(len(took)), took[len(took)*99/100], took[len(took)-1])
	w.t.Logf("  of %d ports, %d are spurs and %d protected, over %d hops, by %d protections and %d transit rules", len(w.carried), spurs, protected, hops, protections, transits)
}
