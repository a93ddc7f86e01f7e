package paths_test

import (
	"cmp"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/query/census"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/cputime"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A census that skips versions, and goes back to old ones, must answer as a new one does, and as the fabric judges each service.
func TestAMovingCensusAnswersAsANewOne(t *testing.T) {
	states := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+max(*numSeeds/4, 1); seed++ {
		trial, moving, rng := newTrial(t, seed), census.New(), rand.New(rand.NewPCG(seed, 2))
		var seen []*view.View
		followers := map[[2]string]*census.Follower{}
		trial.observe = func(v *view.View) {
			if seen = append(seen, v); rng.IntN(8) == 0 {
				v = pick(rng, seen...)
			} else if rng.IntN(3) > 0 {
				return
			}
			f, fresh := fabric.New(v), census.New()
			f.Load(cores.Spread, nil)
			f.Listen(new(fabric.News))
			for _, q := range []*pb.ServicesQuestion{{}, {All: true}, {Application: "one"}, {Application: "two"}} {
				got, want := must(moving.Take(t.Context(), v, q)), must(fresh.Take(t.Context(), v, q))
				if !proto.Equal(got, want) {
					t.Fatalf("-paths.seed %d, version %d: the moving census says\n%v\nand a new one\n%v", seed, v.Version(), got, want)
				}
				for _, listed := range got.Listed {
					var owner ident.Application
					if g := v.Plan().GrantNamed(listed.Application); g != nil {
						owner = g.ID
					}
					if q.All || q.Application != "" {
						name := [2]string{listed.Application, listed.Name}
						followers[name] = cmp.Or(followers[name], &census.Follower{Application: name[0], Name: name[1]})
						if alone := followers[name].At(v).Info; !proto.Equal(alone, listed) {
							t.Fatalf("-paths.seed %d, version %d: the census says %v, and a follower %v", seed, v.Version(), listed, alone)
						}
					}
					s, _ := v.Service(owner, listed.Name)
					status := f.Status(&s)
					if states[listed.State]++; (status.State == fabric.Stopped) != slices.Contains([]string{"down", "breach", "unknown"}, listed.State) ||
						listed.State == "unknown" && !status.Why.Uncertain() || q.Application != "" && len(status.Path) != len(listed.Path) {
						t.Fatalf("-paths.seed %d, version %d: the census says %v, and the fabric %+v", seed, v.Version(), listed, status)
					}
				}
			}
		}
		trial.play()
	}
	if t.Log(states); len(states) < 5 && *numSeeds > 10 {
		t.Errorf("only these states came about: %v", states)
	}
}

// BenchmarkCensus counts a preset's services through its storm: five times a second, as for a reader who keeps asking, and as often as a
// controller does for its metrics. Run it with -benchtime 1x -v.
func BenchmarkCensus(b *testing.B) {
	made := must(gen.Generate(*preset, *stormSeed, gen.Overrides{Services: numServices, Seconds: stormSeconds}))
	constrain(made.Network)
	for b.Loop() {
		s := newStorm(b, made.Network, gen.Presets[slices.IndexFunc(gen.Presets, func(p gen.Preset) bool { return p.Name == *preset })].Rate)
		s.rest("laying", 2*time.Minute)
		s.census()
		c := census.New()
		takeOf := func(c *census.Census) (*pb.ServicesInfo, time.Duration) {
			began := cputime.Used()
			return must(c.Take(b.Context(), s.View, new(pb.ServicesQuestion))), cputime.Used() - began
		}
		take := func() (*pb.ServicesInfo, time.Duration) { return takeOf(c) }
		heap := func() int64 {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			return int64(stats.HeapAlloc)
		}
		before := heap()
		info, took := take()
		info.Listed = nil
		b.Logf("the first census takes %v, and holds %d MiB: %v", took, (heap()-before)>>20, info)
		s.tick()
		_, took = take()
		b.Logf("one of a quiet network takes %v", took)
		watched := census.New()
		takeOf(watched)
		var all, paced []time.Duration
		var sum, pacedSum, due time.Duration
		for left, now := made.Events, paths.Tick; len(left) > 0; now += paths.Tick {
			for ; len(left) > 0 && left[0].At < now; left = left[1:] {
				s.play(left[0])
			}
			if s.tick(); now%(200*time.Millisecond) == 0 {
				_, took = take()
				all, sum = append(all, took), sum+took
			}
			if now >= due {
				_, took = takeOf(watched)
				paced, pacedSum, due = append(paced, took), pacedSum+took, now+took+census.WatchRest(took)
			}
		}
		b.Logf("%d in the storm take %v at the median, p99 and worst, and %v in all", len(all), quantiles(all), sum)
		b.Logf("%d for the metrics take %v, and %v in all", len(paced), quantiles(paced), pacedSum)
		b.ReportMetric(sum.Seconds()*1000/float64(len(all)), "ms/census")
		info, _ = take()
		if fresh, _ := takeOf(census.New()); !proto.Equal(info, fresh) {
			b.Errorf("it ends with %v, and a new one has %v", info, fresh)
		}
		s.replan()
		_, took = take()
		b.Logf("the one after a new link and a new policy takes %v", took)
	}
}
