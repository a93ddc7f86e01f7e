package paths_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime/metrics"
	"runtime/pprof"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/cputime"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// soldWorld has lines, pairs and constraints on full links, and a past. With many services, a failure leaves dozens short.
func soldWorld(t *testing.T, seed uint64, services int) (*world, *netfile.Network) {
	rng := rand.New(rand.NewPCG(seed, 59))
	n := randomNetwork(rng)
	for i := range n.Links {
		n.Links[i].Capacity = pick[plan.Rate](rng, 0, 100, 100, 100, 200) * mega
	}
	w := newWorld(t, n, seed)
	app := w.Grant(&pb.PlanGrant{Name: "a", Sites: []*pb.PlanSite{{}, {Port: segment.HandOver}}})
	for i := range services {
		rate, from, to := pick[plan.Rate](rng, 10, 30, 40, 60)*mega/plan.Rate(1+services/40), pick(rng, n.Switches...).Name, pick(rng, n.Switches...).Name
		put := func(name string, c *pb.ServiceConstraints, octet int) *pb.Operation {
			return putUnder(name, plan.WithBandwidth(fmt.Sprintf("%d.%d.0.0/16", octet, i), rate), from, to, c)
		}
		name, twin := fmt.Sprint(i), fmt.Sprint("twin", i)
		puts := []*pb.Operation{put(name, nil, 11)}
		switch i % (12 + services/60*24) {
		case 2:
			puts[0].Put.Constraints = &pb.ServiceConstraints{AvoidSwitches: []string{pick(rng, n.Switches...).Name}}
		case 5:
			puts = []*pb.Operation{put(name, &pb.ServiceConstraints{DiverseFrom: twin}, 11), put(twin, &pb.ServiceConstraints{DiverseFrom: name}, 12)}
		case 7:
			puts[0] = viewtest.Put(name, plan.WithBandwidth(netfile.Line, rate), from, to)
			puts[0].Put.From.Port, puts[0].Put.To.Port = "line"+name, "line"+name
		case 9:
			puts[0].Put.Constraints = &pb.ServiceConstraints{MaxCost: 60 + rng.Uint64N(100)}
		}
		w.commit(time.Millisecond, app.Sign(puts...))
		w.step(longest)
	}
	w.settle()
	for range 1 + 12/services { // After a failure and a raise, services lie elsewhere than they would afresh.
		w.cut[wireOf(pick(rng, w.links()...))] = true
		w.outlastOverbooking()
		clear(w.cut)
		w.settle()
		if s, has := w.View.Service(app.ID, fmt.Sprint(rng.IntN(services))); has {
			s.Bandwidth += 20 * mega
			w.commit(time.Millisecond, app.Sign(&pb.Operation{Put: w.View.Plan().Spec(s)}))
			w.settle()
		}
	}
	return w, n
}

// outlive lets overbooking have its time. An uneven pace is a real cluster's, and the other is a rehearsal's.
func (w *world) outlive(uneven bool) {
	busy := true
	for until := w.View.Time() + (75 * time.Second).Microseconds(); w.View.Time() < until; {
		step := 32 * paths.Tick
		if busy {
			step = longest
		}
		if step -= time.Duration(w.View.Time()) * time.Microsecond % step; uneven {
			step = paths.Tick + time.Duration(w.rng.Int64N(int64(6*paths.Tick)))
		}
		w.report(step, 1)
		busy = slices.ContainsFunc(slices.Collect(maps.Values(w.decide(nil))), func(c *pb.RuleChange) bool {
			return slices.ContainsFunc(must(segment.Steps(c)), func(s segment.Step) bool { return segment.KindOf(s.Key) >= segment.KindIngress })
		})
		w.deliver()
	}
	w.settle()
}

// forecast is the services that are said to stop for want of a path and of room, and those of which either half may.
type forecast struct{ stopped, noRoom, unpaired []string }

// failAtRandom cuts a link or kills a switch, mostly one that leaves a shortage, and returns what was said of that.
func (w *world) failAtRandom(cabling *change.Cabling) forecast {
	base := w.View.Plan()
	kind := pick(w.rng, change.LinkFailure, change.LinkFailure, change.SwitchFailure)
	simulated, err := change.Simulate(w.tb.Context(), base, cabling, w.View, time.UnixMicro(w.View.Time()), []change.FailureKind{kind})
	if err != nil {
		w.tb.Fatal(err)
	}
	name := base.LinkText(pick(w.rng, w.links()...))
	if kind == change.SwitchFailure {
		name = base.Switch(pick(w.rng, w.devices...).id).Name
	}
	if short := slices.DeleteFunc(slices.Clone(simulated.Failures), func(f change.Failure) bool { return len(f.NoRoom) == 0 }); len(short) > 0 && w.rng.IntN(2) == 0 {
		name = short[0].Name
	}
	if kind == change.SwitchFailure {
		w.device(name).dead = true
	} else {
		w.cut[wireOf(w.links()[slices.IndexFunc(w.links(), func(l plan.Link) bool { return base.LinkText(l) == name })])] = true
	}
	w.tb.Logf("%s %s fails", kind, name)
	if i := slices.IndexFunc(simulated.Failures, func(f change.Failure) bool { return f.Name == name }); i >= 0 {
		return forecast{simulated.Failures[i].Lost, simulated.Failures[i].NoRoom, simulated.Failures[i].Unpaired}
	}
	return forecast{}
}

// changeAtRandom drains or unwires a link, or lowers its capacity, and returns what the preview said.
func (w *world) changeAtRandom(cabling *change.Cabling) forecast {
	base, now := w.View.Plan(), time.UnixMicro(w.View.Time())
	d, at := change.NewDraft(base), base.LinkRow(pick(w.rng, w.links()...)).Ends()[0]
	var p *change.Proposal
	switch w.rng.IntN(3) {
	case 0:
		p = must(change.Drain(base, now, at, time.Hour, ""))
	case 1:
		d.Unwire(at)
		p = must(d.Finish(""))
	case 2:
		d.SetCapacity(at, 35*mega)
		p = must(d.Finish(""))
	}
	p.Cabling = cabling
	if err := p.Rehearse(w.tb.Context(), func(context.Context, ...client.ReadOption) (*view.View, error) { return w.View, nil }); err != nil {
		w.tb.Fatal(err)
	}
	e := must(change.EffectOf(p, now))
	w.tb.Log(change.Describe(p))
	w.edit(must(p.Change.Edit()))
	return forecast{e.Stopped, e.NoRoom, e.Stopped}
}

// misnamed plays a failure or a change, and returns the services of which its forecast was wrong, and how many that left no room.
func misnamed(t *testing.T, seed uint64, services int, uneven bool) (wrong []string, short int) {
	w, n := soldWorld(t, seed, services)
	conditions := w.hinder(n)
	w.outlastOverbooking()
	carried := slices.DeleteFunc(slices.Collect(w.View.Services()), func(s plan.Service) bool { return !w.carries(s) })
	said := [...]func(*change.Cabling) forecast{w.failAtRandom, w.changeAtRandom}[seed%2](w.cabling(conditions))
	w.outlive(uneven)
	for _, s := range carried {
		name := "a/" + s.Name
		partner, paired := w.View.Partner(s)
		halved := slices.Contains(said.noRoom, name) != slices.Contains(said.noRoom, "a/"+partner.Name) && w.carries(s) != w.carries(partner)
		either, carries := paired && (halved || slices.Contains(said.unpaired, name)), w.carries(s) && !w.devices[s.From].dead
		if !either && carries == slices.Contains(slices.Concat(said.stopped, said.noRoom), name) {
			wrong = append(wrong, name)
		}
	}
	return wrong, len(said.noRoom)
}

func TestSimulationsAndPreviewsNameTheServicesThatTheControllersStopForWantOfRoom(t *testing.T) {
	t.Parallel()
	var short, most int
	for seed := *firstSeed; seed < *firstSeed+9**numSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			services := 12
			if seed/2%4 == 3 && seed < *firstSeed+4**numSeeds { // The large ones take most of the time.
				services = 120
			}
			wrong, named := misnamed(t, seed, services, services == 12)
			if short, most = short+min(1, named), max(most, named); len(wrong) > 0 {
				t.Errorf("the forecast was wrong of %v", wrong)
			}
		})
	}
	if t.Logf("%d trials foretold a shortage, of up to %d services", short, most); short < int(*numSeeds) || most <= 8 {
		t.Error("that is too few")
	}
}

// Where many services move at once over full links, who finds room depends on when the rounds fall. It searches on from a seed that has shown that.
func TestALargeShortageStopsThoseThatWereNamedAtAnyPace(t *testing.T) {
	t.Parallel()
	differing := 0
	for seed := uint64(478); seed < 478+400 && differing == 0; seed++ {
		wrong, _ := misnamed(t, seed, 120, true)
		differing = min(1, len(wrong))
	}
	known.Bug(t, "large-shortage-depends-on-timing", "trials that stopped others than were named", differing, 1)
}

var failing = flag.String("paths.each", "link,duct,switch", "the kinds of failure that BenchmarkForecast tries")

// BenchmarkForecast lays a preset's services, a tenth of whose links are full, and times the rehearsals of a drain and of every failure.
// Run it with -benchtime 1x -v, and -paths.preset meridian -paths.services 100000.
func BenchmarkForecast(b *testing.B) {
	made := must(gen.Generate(*preset, *stormSeed, gen.Overrides{Services: numServices, Bandwidth: true}))
	s := newStorm(b, made.Network, 5000)
	s.every = 8
	s.rest("laying", 2*time.Minute)
	v, busiest := s.View, ident.Switch(0)
	cabling, now := (&world{Net: s.Net}).cabling(nil), time.UnixMicro(v.Time())
	s.deriver = nil
	timed := func(what string, do func() int) {
		began, heap := cputime.Used(), liveHeap()
		var most atomic.Uint64
		var n int
		pprof.Do(b.Context(), pprof.Labels("phase", what), func(ctx context.Context) {
			ctx, done := context.WithCancel(ctx)
			defer done()
			go func() {
				for sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}; elapsed.Pause(ctx, time.Second/10); {
					metrics.Read(sample)
					most.Store(max(most.Load(), sample[0].Value.Uint64()))
				}
			}()
			n = do()
		})
		fmt.Printf("%s names %d, in %v of CPU and %d MiB\n", what, n, cputime.Used()-began, max(0, int64(most.Load())-heap)>>20)
	}
	for sw := range ident.Switch(len(s.S)) {
		if len(s.plan.LinksOf(sw)) > len(s.plan.LinksOf(busiest)) {
			busiest = sw
		}
	}
	for b.Loop() {
		for _, sw := range []ident.Switch{ident.Switch(len(s.S) / 2), busiest} {
			timed("the drain of "+s.plan.Switch(sw).Name, func() int {
				p := must(change.Drain(s.plan, now, netfile.Port{Switch: s.plan.Switch(sw).Name}, time.Hour, ""))
				return len(must(paths.NewRehearsal(v).Change(b.Context(), p.Next)).Stopped)
			})
		}
		for _, kind := range change.FailureKinds {
			if !strings.Contains(*failing, string(kind)) {
				continue
			}
			timed("simulate --each "+string(kind), func() (n int) {
				for _, f := range must(change.Simulate(b.Context(), s.plan, cabling, v, now, []change.FailureKind{kind})).Failures {
					n += len(f.NoRoom)
				}
				return n
			})
		}
	}
}

// Both overbook a-m, where the later must give way. But the earlier has to stop anyway, for want of room on m-z.
func TestNoServiceIsStoppedThatFitsOnceAnotherHasLeftADifferentLink(t *testing.T) {
	s := newShop(t, "a-z a-m m-z m-n n-z")
	s.setCapacity("a", "z", 200)
	for _, put := range [][3]string{{"early", "a", "m:n"}, {"late", "a", "m:z"}, {"stays", "m", "m:n"}} {
		spec := s.spec(put[0], "10.0.0.0/8 60M", put[1])
		spec.Constraints = &pb.ServiceConstraints{AvoidLinks: []string{put[2]}}
		s.commit(time.Millisecond, s.app.Sign(&pb.Operation{Put: spec}))
	}
	s.settle()
	s.report(time.Minute, 1)
	s.cut[s.link("a", "z")] = true
	s.settle()
	s.report(30*time.Second, 1)
	s.loseNone("early")
}

func TestALinkThatOnlyBlinksMovesNoServiceWithABandwidth(t *testing.T) {
	s := newShop(t, "a-z a-b b-z")
	s.put("pay", "10.0.0.0/8 60M", "a")
	s.put("web", "10.0.0.0/8 60M", "a")
	s.pass(15 * time.Second)
	s.cut[s.link("a", "z")] = true
	for range time.Second / paths.Tick {
		s.tick()
	}
	clear(s.cut)
	s.stands("pay: a z 60M, web: a b z 60M")
}
