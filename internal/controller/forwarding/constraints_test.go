package forwarding_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func putWith(name, prefix, from, to string, c *pb.ServiceConstraints) *pb.Operation {
	op := viewtest.Put(name, prefix, from, to)
	op.Put.Constraints = c
	return op
}

// wantWay checks the switches that an application's service is delivered by, or else why it is down.
func (w *world) wantWay(a *viewtest.Application, name, want string) {
	w.t.Helper()
	s, _ := w.View.Service(a.ID, name)
	way, _ := w.send(s)
	got := strings.Join(way.Switches(), " ")
	w.deriver.Statuses(w.View, func(status *forwarding.Status) {
		if status.Service == s && status.State == forwarding.Down && (way.Fate != trace.Delivered || s.Displaced() || status.Why == forwarding.LinkDown) {
			got = status.Why.String()
		}
	})
	if got != want {
		w.t.Errorf("%s: got %q, want %q", name, got, want)
	}
}

func TestAnApplicationsServiceComesAndGoesAndFreesItsNumber(t *testing.T) {
	t.Parallel()
	w := newWorld(t, viewtest.Ring(5, 1))
	a := w.Grant(&pb.PlanGrant{Name: "a"})
	a.Write(viewtest.Put("x", "10.0.0.0/8", "s0", "s2"), viewtest.Put("y", "11.1.0.0/16", "s0", "s2"))
	w.run(3)
	w.wantWay(a, "x", "s0 s1 s2")

	x, _ := w.View.Service(a.ID, "x")
	a.Write(viewtest.Remove("x"))
	w.Commit(w.Change(&pb.PlanEdit{Services: []*pb.PlanService{{Name: "own", Prefix: []byte{11, 0, 0, 0, 8}, To: 4}}}))
	w.checkPure(w.decide())
	w.settle()
	w.checkSettled()
	w.wantWay(a, "y", forwarding.Displaced.String())

	w.Pass(time.Minute)
	w.run(200)
	if a.Write(); w.View.Tree().Has(fact.NumberKey(x.ID)) {
		t.Error("the removed service's number is still held")
	}
}

func TestAPathKeepsToItsConstraintsOrIsDown(t *testing.T) {
	t.Parallel()
	net := viewtest.Ring(5, 1)
	net.Links[1].Ducts = "bridge"
	for _, c := range []*pb.ServiceConstraints{{AvoidSwitches: []string{"s1"}}, {AvoidLinks: []string{"s2:w0"}}, {AvoidDucts: []string{"bridge"}}} {
		w := newWorld(t, net)
		a := w.Grant(&pb.PlanGrant{Name: "a"})
		a.Write(viewtest.Put("x", "10.0.0.0/8", "s0", "s2"), putWith("cheap", "11.0.0.0/8", "s0", "s2", &pb.ServiceConstraints{MaxCost: 2 * viewtest.Floor}))
		w.settle()
		a.Write(putWith("x", "10.0.0.0/8", "s0", "s2", c))
		w.run(1)
		w.wantWay(a, "x", forwarding.Unmet.String())
		w.run(2)
		w.wantWay(a, "x", "s0 s4 s3 s2")
		w.wantWay(a, "cheap", "s0 s1 s2")

		w.settle()
		w.cut(w.linkAt("s3", "e0"))
		w.raise(w.linkAt("s0", "e0"), 1)
		w.run(1)
		w.wantWay(a, "x", forwarding.LinkDown.String())
		w.wantWay(a, "cheap", forwarding.Unmet.String())
		w.raise(w.linkAt("s3", "e0"), 0)
		w.run(3)
		w.wantWay(a, "x", "s0 s4 s3 s2")
	}
}

func TestServicesThatCanHaveNoPathHoldUpNoOther(t *testing.T) {
	t.Parallel()
	w := newWorld(t, viewtest.Ring(6, 1))
	a, thief := w.Grant(&pb.PlanGrant{Name: "a"}), w.Grant(&pb.PlanGrant{Name: "thief"})
	a.Write(putWith("x", "11.0.0.0/8", "s0", "s2", &pb.ServiceConstraints{MaxCost: 1000}))
	var hopeless []*pb.Operation
	for i := range 250 {
		hopeless = append(hopeless, putWith(fmt.Sprint(i), fmt.Sprintf("10.%d.0.0/16", i), "s0", fmt.Sprint("s", 1+i%3),
			&pb.ServiceConstraints{DiverseFrom: fmt.Sprint(i ^ 1), MaxCost: 2 * viewtest.Floor}))
	}
	thief.Write(hopeless...)
	w.settle()
	w.cut(w.linkAt("s1", "e0"))
	w.cut(w.linkAt("s1", "w0"))
	for round := range 30 {
		w.checkPure(w.decide())
		if w.deliver(); round == 1 {
			w.wantWay(a, "x", "s0 s5 s4 s3 s2")
		}
	}
}

// laid follows a service's own rules in the switches, over usable links.
func (w *world) laid(s plan.Service) (r route.Route, delivered bool) {
	p, at, match := w.View.Plan(), s.From, rule.Match{Prefix: s.Prefix}
	for r.Switches = []uint32{uint32(at)}; ; {
		flow := w.devices[at].flows[string(fact.AppendFlowKey(nil, 0, rule.Rule{Match: match}.Flow()))]
		if flow == nil {
			return r, false
		}
		found, _ := rule.Parse(flow)
		link, planned := p.LinkAt(at, found.Port)
		if match = (rule.Match{Label: found.Next}); found.Filter {
			continue
		}
		if !planned || w.View.Costs().At(link) == costs.Unusable {
			return r, found.Deliver
		}
		at = p.Across(link, at)
		r.Switches, r.Links, r.Cost = append(r.Switches, uint32(at)), append(r.Links, link), r.Cost+uint64(w.View.Costs().At(link))
	}
}

// checkPair checks that both carry if they can, and that else one does if any can. It returns how many do.
func (w *world) checkPair(both [2]plan.Service) (carrying int) {
	p, router := w.View.Plan(), w.routers.At(w.View)
	pair, want := diverse.Pair{Plan: p}, 0
	var paths [2]route.Route
	for i, s := range both {
		limits := p.Limits(s.Constraints)
		pair.Sides[i] = diverse.Side{Ends: [2]uint32{uint32(s.From), uint32(s.To)}, Find: func(b diverse.Ban) (route.Route, bool) {
			r, ok := router.Avoiding(slices.Concat(b.Switches, limits.Switches), slices.Concat(b.Links, limits.AllLinks(p))).Route(uint32(s.From), uint32(s.To))
			return r, ok && limits.Allow(p, r)
		}}
		if _, ok := pair.Sides[i].Find(diverse.Ban{}); ok {
			want = 1
		}
		var delivered bool
		if paths[i], delivered = w.laid(s); delivered {
			if carrying++; !limits.Allow(p, paths[i]) {
				w.t.Fatalf("%s takes %v against %+v", s.Name, paths[i], limits)
			}
		}
	}
	if _, ok, _ := pair.Find(); ok {
		want = 2
	}
	if carrying != want || want == 2 && pair.Share(paths) {
		w.t.Fatalf("%d of %s and %s carry, by %v; want %d", carrying, both[0].Name, both[1].Name, paths, want)
	}
	return carrying
}

func TestPairsComeToRestApartWhateverTheLinksDo(t *testing.T) {
	t.Parallel()
	var outcomes [3]int
	for seed := range seeds(16) {
		t.Log("seed", seed)
		rng := rand.New(rand.NewPCG(seed, 7))
		net := randomNetwork(rng)
		net.Services, net.Policies = nil, net.Policies[1:]
		if seed%16 >= 12 {
			addRoles(net, rng)
		}
		for i := range net.Links {
			net.Links[i].Ducts = netfile.Ducts(fmt.Sprint(i - rng.IntN(4)/3*rng.IntN(i+1)))
		}
		w := newWorld(t, net)
		a, anywhere := w.Grant(&pb.PlanGrant{Name: "a"}), func() string { return fmt.Sprint("s", rng.IntN(len(w.S))) }
		putPair := func(n int) {
			from, to := anywhere(), anywhere()
			a.Write(
				putWith(fmt.Sprint("a", n), fmt.Sprintf("10.%d.0.0/16", n), from, to, &pb.ServiceConstraints{DiverseFrom: fmt.Sprint("b", n), MaxCost: rng.Uint64N(2) * 9}),
				putWith(fmt.Sprint("b", n), fmt.Sprintf("11.%d.0.0/16", n), from, []string{to, anywhere()}[n%2], &pb.ServiceConstraints{DiverseFrom: fmt.Sprint("a", n), AvoidDucts: []string{"0"}[:rng.IntN(2)]}))
		}
		checkPairs := func() {
			for n := range 4 {
				first, _ := w.View.Service(a.ID, fmt.Sprint("a", n))
				second, _ := w.View.Partner(first)
				outcomes[w.checkPair([2]plan.Service{first, second})]++
			}
		}
		for n := range 4 {
			putPair(n)
		}
		for range 3 {
			for range 20 {
				switch link := rng.Uint32N(uint32(len(net.Links))); rng.IntN(12) {
				case 0, 1:
					w.cut(link)
				case 2, 3, 4, 5:
					w.raise(link, rng.Uint32N(4))
				case 6:
					putPair(rng.IntN(4))
				case 7:
					w.wipe(rng.IntN(len(w.S)))
				}
				if w.checkPure(w.decide()); rng.IntN(2) == 0 {
					w.deliver()
				}
			}
			for range 70 {
				w.checkPure(w.decide())
				w.deliver()
			}
			checkPairs()
			w.run(400) // One of a pair may move to a cheaper route only at the review after the other's.
			w.settle()
			checkPairs()
		}
	}
	if slices.Min(outcomes[:]) == 0 {
		t.Errorf("none, one and both carried %v times, which tests too little", outcomes)
	}
}
