package forwarding_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// There is more to do than a round allows, so the order of every queue shows in the decisions.
// Past 2,048 switches, a first reading of the view uses its buffers again.
func TestRestartedAndSlowControllersAgreeUnderABacklog(t *testing.T) {
	t.Parallel()
	for seed := range seeds(2) {
		switches := []int{2200, 60}[seed%2]
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			made := must.Get(gen.Generate(map[bool]string{true: "national", false: "small"}[switches > 1000], seed, gen.Overrides{Switches: &switches, Services: new(2500), Seconds: new(1)}))
			w, rng := newWorld(t, made.Network), rand.New(rand.NewPCG(seed, 9))
			if seed%2 == 1 {
				w.failOver()
			}
			var apps []*viewtest.Application
			for _, name := range []string{"a", "b", "c"} {
				apps = append(apps, w.Grant(&pb.PlanGrant{Name: name}))
			}
			anywhere := func() string { return made.Network.Switches[rng.IntN(len(w.S))].Name }
			var skipper forwarding.Deriver
			var cut []uint32
			for round := range 20 {
				switch rng.IntN(16) {
				case 0, 1, 2, 3, 4:
					var operations []*pb.Operation
					app := rng.IntN(len(apps))
					for _, i := range rng.Perm(1500)[:200] {
						o := viewtest.Put(fmt.Sprint(i), fmt.Sprintf("%d.%d.%d.0/24", 200+app, i/256, i%256), anywhere(), anywhere())
						if rng.IntN(5) == 0 {
							o = viewtest.Remove(fmt.Sprint(i))
						} else if rng.IntN(8) == 0 {
							o.Put.Constraints = &pb.ServiceConstraints{MaxCost: 1 + rng.Uint64N(3000)}
						}
						operations = append(operations, o)
					}
					apps[app].Write(operations...)
				case 5, 6:
					for _, link := range w.View.Plan().LinksOf(w.id(anywhere())) {
						w.cut(link)
						cut = append(cut, link)
					}
				case 7:
					for ; len(cut) > 0 && rng.IntN(20) > 0; cut = cut[1:] {
						w.raise(cut[0], rng.Uint32N(50))
					}
				case 8:
					w.wipe(rng.IntN(len(w.S)))
				case 9:
					w.recast(rng)
				case 10:
					w.Pass(time.Duration(rng.IntN(3000)) * time.Millisecond)
				case 11:
					if rng.IntN(3) == 0 {
						w.tempest()
					}
				}
				changes := w.decide()
				want := decision.NewSet(changes).Root()
				for i, other := range []*forwarding.Deriver{new(forwarding.Deriver), &skipper} {
					if rng.IntN(3) > 0 {
						continue
					}
					got := other.Derive(w.round, new(routers.Cache).At(w.View))
					if decision.NewSet(got).Root() != want || other.Summary() != w.deriver.Summary() {
						t.Fatalf("in round %d, deriver %d changes %d switches and counts %+v; want %d and %+v", round, i, len(got), other.Summary(), len(changes), w.deriver.Summary())
					}
				}
				if rng.IntN(3) > 0 {
					w.deliverInOneBlock()
				}
			}
		})
	}
}
