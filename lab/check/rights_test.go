package check_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// anyIngress returns a report of some service's ingress rule, mostly by its first switch.
func (d *drill) anyIngress(rng *rand.Rand) []byte {
	services := slices.Collect(d.view.Services())
	s := services[rng.IntN(len(services))]
	s.ID = max(s.ID, 1)
	chain := segment.Chain{Stops: []segment.Stop{{Switch: s.From}, {Switch: ident.Switch(rng.IntN(2))}}}
	r := fabric.New(d.view).Terms(&s).Rule(&chain, 0, []segment.Hops{{1}, {1}, {2, 300}, {segment.Nowhere}}[rng.IntN(4)])
	if rng.IntN(8) == 0 {
		r = fabric.New(d.view).Terms(&s).Rule(&segment.Chain{Stops: []segment.Stop{{Switch: s.From, Filter: true}}}, 0, nil)
		r.Reserved = []segment.Way{{Hops: segment.Hops{1, 200}}}[:rng.IntN(2)]
	}
	r.Rate, r.Refused.Rate = rng.Uint64N(4)*10e6, rng.Uint64N(2)*rng.Uint64N(4)*10e6
	if rng.IntN(8) == 0 {
		s.From++
	}
	return d.report(int(s.From), viewtest.Set(r.Entry().Flow()))
}

func TestCheckerAndViewAgreeOnRightsBeforeAndAfterFinalizing(t *testing.T) {
	d, rng := newDrillUnder(t, must.Get(gen.Generate("small", 1, gen.Overrides{Seconds: new(1)})), evidence.Rules4), rand.New(rand.NewPCG(5, 1))
	d.play(100*time.Millisecond, 1)
	d.grant(&pb.PlanGrant{Name: "a"})
	own := func(i int) []byte {
		prefix := evidence.PrefixBytes(netip.MustParsePrefix(fmt.Sprintf("10.%d.0.0/16", i%2)))
		return d.change(&pb.PlanEdit{Services: []*pb.PlanService{{Name: fmt.Sprint("own", i%2), Prefix: prefix, To: 1 + rng.Uint32N(2), Bandwidth: rng.Uint64N(3) * 10e6}}})
	}
	var overbooked, moved bool
	for i := range 240 {
		switch {
		case i == 80:
			d.commit(evidence.Rules5.Entry().Raw, d.change(&pb.PlanEdit{Rules: uint32(evidence.Rules5)}))
		case i == 235:
			if s, has := d.view.Plan().Service("own1"); has {
				d.commit(d.change(&pb.PlanEdit{Services: []*pb.PlanService{{Name: "own1"}, {Name: "own2", Prefix: evidence.PrefixBytes(s.Prefix), To: uint32(s.To), Bandwidth: 10e6}}}))
			}
		case i%21 == 0:
			d.commit(own(i))
		}
		n := rng.IntN(5)
		o := viewtest.Put(fmt.Sprint(n), fmt.Sprintf("10.%d.0.0/16%s", n, []string{"", " 10M", " 30M", " 30M"}[rng.IntN(4)]), d.Plan.Switch(ident.Switch(rng.IntN(8)/7)).Name, d.Plan.Switch(ident.Switch(1+rng.IntN(2))).Name)
		if rng.IntN(8) == 0 {
			o = viewtest.Remove(fmt.Sprint(n))
		}
		operations := []*pb.Operation{o, viewtest.Put("bad", "no prefix", "", "")}[:1+rng.IntN(8)/7]
		if i%4 == 0 {
			operations = slices.Insert(operations, 0, viewtest.Remove(fmt.Sprint(n)))
		}
		if i%4 == 1 && o.Put != nil { // It takes another name, and then its own again.
			renamed := viewtest.Put("renamed", o.Put.Prefix, o.Put.From.Switch, o.Put.To.Switch)
			_, _ = d.call("a", viewtest.Remove(o.Put.Name), renamed)
			operations = slices.Insert(operations, 0, viewtest.Remove("renamed"))
		}
		_, _ = d.call("a", operations...)
		d.commit(d.anyIngress(rng), d.anyIngress(rng), d.anyIngress(rng))
		for _, record := range d.view.Tree().Scan(merkle.Prefix(fact.RightsPrefix())) {
			right := must.Get(fact.DecodeRight(record))
			overbooked, moved = overbooked || right.Overbooks, moved || right.Former != ""
			if i < 80 {
				t.Fatal("rules 4 keep a right")
			}
		}
	}
	for sw := range ident.Switch(3) { // No export has entries.
		fabric.New(d.view).Entries(sw, 0, func(e segment.Entry, _ int64) bool {
			d.commit(d.report(int(sw), viewtest.Delete(e.Flow())))
			return true
		})
	}
	if d.expectClean(d.checkIn(d.write())); !overbooked || !moved {
		t.Error("the reports showed too little")
	}
}
