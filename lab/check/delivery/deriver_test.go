package delivery_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/check/delivery"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
)

var (
	seeds    = flag.Uint64("seeds", 12, "the networks on which the deriver is judged")
	switches = flag.Int("switches", 2400, "the size of the benchmark's network, which has five services for three switches")
	seconds  = flag.Int("seconds", 5, "the length of the benchmark's storm")
)

// mesh is a ring with chords, bundles, ducts and two firewalls. Its services have ports, nested prefixes and each kind of constraint.
func mesh(rng *rand.Rand) *netfile.Network {
	const size = 12
	n := viewtest.Ring(size, 1)
	name := func(sw int) string { return n.Switches[sw%size].Name }
	for i := range 10 {
		a, cost := rng.IntN(size), uint32(10+rng.IntN(2)*rng.IntN(30))
		b := a + 1 + rng.IntN(size/2)
		for k := range 1 + rng.IntN(2) {
			port := fmt.Sprint("x", i, k)
			n.Links = append(n.Links, netfile.Link{A: name(a), APort: port, B: name(b), BPort: port, Cost: cost, Ducts: []netfile.Ducts{"", "", "d1", "d2", "d3"}[rng.IntN(5)]})
		}
	}
	n.Links[0].Ducts = "d1"
	n.Switches[2].Role, n.Switches[8].Role, n.Switches[5].Region, n.Switches[11].Region = netfile.Firewall, netfile.Firewall, "far", "far"
	n.Policies = []netfile.Policy{{FromRegion: "r", ToRegion: "far", Via: netfile.Firewall}}
	for i := range 24 {
		from := rng.IntN(size)
		s := netfile.Service{Name: fmt.Sprint("v", i), Prefix: netip.PrefixFrom(prefix.Addr(), 8+i), From: name(from), To: name(from + rng.IntN(size))}
		switch i {
		case 0, 1:
			s.AvoidSwitches = netfile.List(name(from + 1))
			s.To = name(from + 2 + i)
		case 2:
			s.AvoidDucts = "d1"
		case 3:
			s.AvoidLinks = netfile.List(name(from) + ":e0")
		case 4:
			s.MaxCost = 70
		case 5, 7:
			s.DiverseFrom, s.To = fmt.Sprint("v", i+1), name(from+3)
		case 6, 8:
			s.From, s.To, s.DiverseFrom = n.Services[i-1].From, n.Services[i-1].To, n.Services[i-1].Name
		case 9, 10:
			s.FromPort, s.FromVLAN, s.ToPort, s.ToVLAN, s.ToMAC = "in", uint32(i), "out", uint32(100+i), "02:00:00:00:00:0a"
		}
		n.Services = append(n.Services, s)
	}
	return n
}

// upset fails a link or a switch, or brings one back.
func (w *world) upset() {
	link := w.rng.IntN(len(w.network.Links))
	l := w.network.Links[link]
	e := workload.Event{Kind: workload.LinkUp, Switch: l.A, Port: l.APort, Cost: l.Cost}
	dead := slices.IndexFunc(w.devices, func(d device) bool { return !d.booted })
	switch draw := w.rng.IntN(8); {
	case draw < 2 && dead >= 0:
		e = workload.Event{Kind: workload.SwitchUp, Switch: w.network.Switches[dead].Name}
	case draw < 2:
		e = workload.Event{Kind: workload.SwitchDown, Switch: l.A}
	case draw < 5:
		e.Kind = workload.LinkDown
	}
	w.play(e)
}

// The judge and the product follow packets by code of their own, so each checks the other.
func TestTheDeriversTablesAreJudgedAsTheProductFollowsThem(t *testing.T) {
	var failedOver, mended, restarted, healed int
	for seed := range *seeds {
		w := newWorld(t, mesh(rand.New(rand.NewPCG(seed, 2))), seed)
		agree := func() delivery.Record {
			got, want := w.measure(), w.certified()
			for _, p := range got.Paths {
				if p.Path != want[p.Name] {
					t.Fatalf("seed %d, at %v: the judge has %v, and the product %q", seed, w.now, p, want[p.Name])
				}
			}
			// Until they have settled, some are left out.
			if unsafe := len(got.Violations) - min(got.LeftOut, 1); unsafe > 0 || len(got.Paths) != len(want) {
				t.Fatalf("seed %d, at %v: %d paths, and %q", seed, w.now, len(got.Paths), got.Violations)
			}
			return got
		}
		agree()
		w.lateness = 0.5
		for range 30 {
			w.upset()
			for range 1 + w.rng.IntN(6) {
				w.step(paths.Tick)
				agree()
			}
		}
		w.settle()
		got := agree()
		failedOver, mended, restarted = failedOver+got.FailedOver, mended+len(got.Mended), restarted+len(got.Restarted)
		if healed += got.Healed; len(got.Unprovoked) > got.Healed || got.LeftOut > 0 {
			t.Errorf("seed %d: %q; %q", seed, got.Unprovoked, got.Violations)
		}
	}
	// This is the known issue healed-half-is-stopped, which package paths shows. It must not grow.
	if most := 1 + int(*seeds)/30; healed > most {
		t.Errorf("%d halves of pairs were stopped just after they had healed, and at most %d are known", healed, most)
	}
	if min(failedOver, mended, restarted) == 0 {
		t.Errorf("%d failed over, %d mended and %d restarted", failedOver, mended, restarted)
	}
}

// hurricane plays the national storm on a network of some size, until it has settled.
func hurricane(tb testing.TB, switches, seconds int, bandwidth bool) *world {
	made := must.Get(gen.Generate("national", 1, gen.Overrides{Switches: &switches, Services: new(switches * 5 / 3), Rate: new(switches / 6), Seconds: &seconds, Bandwidth: bandwidth}))
	w := newWorld(tb, made.Network, 1)
	for _, e := range made.Events {
		for w.now+paths.Tick < e.At {
			w.step(paths.Tick)
		}
		if !e.Kind.IsFlow() {
			w.play(e)
		}
	}
	for range 25 {
		w.step(paths.Tick)
	}
	w.settle()
	return w
}

func TestAHurricaneEndsWithNoServiceLeftOut(t *testing.T) {
	got := hurricane(t, 600, 5, false).measure()
	if len(got.Violations)+len(got.Unprovoked) > 0 || got.FailedOver == 0 || got.Protected == 0 || got.Changes == 0 {
		t.Errorf("%q; %q; %d failed over, %d changes, %+v", got.Violations, got.Unprovoked, got.FailedOver, got.Changes, got.End)
	}
}

func TestAHurricaneAmongFullLinksEndsWithNoneOverbooked(t *testing.T) {
	w := hurricane(t, 600, 5, true)
	for range 2 {
		w.step(31 * time.Second)
		w.settle()
	}
	if got := w.measure(); len(got.Violations) > 0 || got.Overbooked > 0 || got.FailedOver == 0 || len(got.Unprovoked) > got.NoRoom {
		t.Errorf("%q; %q; %d failed over, %+v", got.Violations, got.Unprovoked, got.FailedOver, got.End)
	}
}

func BenchmarkHurricane(b *testing.B) {
	w := hurricane(b, *switches, *seconds, false)
	w.Net, w.deriver, w.devices = nil, paths.Deriver{}, nil
	runtime.GC()
	b.ReportAllocs()
	var got delivery.Record
	for b.Loop() {
		got = w.measure()
	}
	slices.Sort(got.Waits)
	b.Logf("%d services, %d events, %d reports: %d failed over; %d waits, the longest %v; %d relapses; %d unprovoked %q; %d changes; %+v; %q",
		len(got.Paths), len(w.events), len(w.reports), got.FailedOver, len(got.Waits), slices.Max(append(got.Waits, time.Duration(0))), got.Relapses,
		len(got.Unprovoked), got.Unprovoked[:min(3, len(got.Unprovoked))], got.Changes, got.End, got.Violations)
}
