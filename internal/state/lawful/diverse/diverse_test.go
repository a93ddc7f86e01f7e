package diverse_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

// randomPlan is a tree with more links, each to one of the span switches before. Half of them lie in ducts.
func randomPlan(t *testing.T, random *rand.Rand, switches, links, span int) (*plan.Plan, *route.Router) {
	net := viewtest.Ring(switches, 0)
	for i := 1; i <= links; i++ {
		a := i
		if i >= switches {
			a = 1 + random.IntN(switches-1)
		}
		l := netfile.Link{A: fmt.Sprint("s", a), APort: fmt.Sprint(i), B: fmt.Sprint("s", a-1-random.IntN(min(a, span))), BPort: fmt.Sprint(i), Cost: 1 + random.Uint32N(20)}
		if random.IntN(2) == 0 {
			l.Ducts = must.Get(netfile.ParseDucts(fmt.Sprint(3*a+random.IntN(12), ";", 3*a+random.IntN(12))))
		}
		net.Links = append(net.Links, l)
	}
	return planOf(t, net)
}

func planOf(t *testing.T, net *netfile.Network) (*plan.Plan, *route.Router) {
	p := viewtest.New(t, net).Plan
	table := costs.New(p.NumLinks()).Edit()
	for link := range uint32(p.NumLinks()) {
		table.Set(link, p.Link(link).Floor)
	}
	return p, must.Get(route.New(p.Topology())).At(table.Table())
}

func randomPair(random *rand.Rand, p *plan.Plan, router *route.Router) *diverse.Pair {
	pair, n := &diverse.Pair{Plan: p}, uint32(p.NumSwitches())
	ends := [2]uint32{random.Uint32N(n), random.Uint32N(n)}
	for i := range pair.Sides {
		from, to := ends[0], ends[1]
		pair.Sides[i] = diverse.Side{Ends: ends, Find: func(b diverse.Ban) (route.Route, bool) { return router.Avoiding(b.Switches, b.Links).Route(from, to) }}
		if random.IntN(2) == 0 {
			ends[random.IntN(2)] = random.Uint32N(n)
		}
	}
	return pair
}

func everyRoute(p *plan.Plan, r route.Route, to uint32) (all []route.Route) {
	at := ident.Switch(r.Switches[len(r.Switches)-1])
	if uint32(at) == to {
		return []route.Route{r}
	}
	for _, link := range p.LinksOf(at) {
		if next := uint32(p.Across(link, at)); !slices.Contains(r.Switches, next) {
			all = append(all, everyRoute(p, route.Route{Switches: append(slices.Clip(r.Switches), next), Links: append(slices.Clip(r.Links), link)}, to)...)
		}
	}
	return all
}

func apart(p *plan.Plan, a, b route.Route) bool {
	passes := func(r route.Route, sw uint32) bool {
		i := slices.Index(r.Switches, sw)
		return i > 0 && i < len(r.Switches)-1
	}
	return !slices.ContainsFunc(a.Switches, func(sw uint32) bool { return slices.Contains(b.Switches, sw) && (passes(a, sw) || passes(b, sw)) }) &&
		!slices.ContainsFunc(a.Links, func(x uint32) bool {
			return slices.ContainsFunc(b.Links, func(y uint32) bool { one, other := p.Risk(x), p.Risk(y); return one.Shares(&other) })
		})
}

func TestAPairIsFoundWheneverThereIsOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var traps, without int
	for range 150 {
		p, router := randomPlan(t, random, 9, 12+random.IntN(6), 9)
		for range 20 {
			pair := randomPair(random, p, router)
			var every [2][]route.Route
			for i, side := range pair.Sides {
				every[i] = everyRoute(p, route.Route{Switches: side.Ends[:1]}, side.Ends[1])
			}
			hasMatch := func(a route.Route) bool {
				return slices.ContainsFunc(every[1], func(b route.Route) bool { return apart(p, a, b) })
			}
			if _, ok := pair.Sides[1].Find(pair.Beside(every[0][0])); ok != hasMatch(every[0][0]) && len(every[1][0].Links) > 0 {
				t.Fatalf("beside %v the other side finds a route: %v", every[0][0], ok)
			}
			switch routes, ok, searches := pair.Find(); {
			case ok != slices.ContainsFunc(every[0], hasMatch) || ok && !apart(p, routes[0], routes[1]):
				t.Fatalf("%v and %v: found %v: %v", pair.Sides[0].Ends, pair.Sides[1].Ends, ok, routes)
			case !ok:
				without++
			case searches > 3:
				traps++
			}
		}
	}
	if t.Logf("%d pairs were found past a trap, and %d do not exist", traps, without); traps < 50 || without < 50 {
		t.Error("that tests too little")
	}
}

// Long, thin networks are the worst: routes have many risks in common, and often no pair exists.
func TestTheBoundOnSearchesIsSeldomReached(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var found, gaveUp, most int
	for range 10 {
		p, router := randomPlan(t, random, 150, 400, 7)
		for range 100 {
			if _, ok, searches := randomPair(random, p, router).Find(); ok {
				found, most = found+1, max(most, searches)
			} else if searches >= diverse.MaxSearches {
				gaveUp++
			}
		}
	}
	if t.Logf("of 1,000 pairs %d were found, in at most %d searches, and %d were given up", found, most, gaveUp); gaveUp > 0 {
		t.Fail()
	}
}

// Only the two dearest links have no duct in common.
func TestAPairIsFoundAmongFewLinksInManyDucts(t *testing.T) {
	net := viewtest.Ring(2, 0)
	for i, ducts := range strings.Fields("abdfgijlms abcfhimpqst cdeghjknqt aiklmqt beghjklnopqr elnost fhilmpqr fgjmoq hikmnpr abeiqrt ajrt cdeklo") {
		port := fmt.Sprint(i)
		net.Links = append(net.Links, netfile.Link{A: "s0", APort: port, B: "s1", BPort: port, Cost: uint32(i + 1), Ducts: netfile.Ducts(strings.Join(strings.Split(ducts, ""), ";"))})
	}
	p, router := planOf(t, net)
	side := diverse.Side{Ends: [2]uint32{0, 1}, Find: func(b diverse.Ban) (route.Route, bool) { return router.Avoiding(b.Switches, b.Links).Route(0, 1) }}
	if routes, ok, searches := (&diverse.Pair{Plan: p, Sides: [2]diverse.Side{side, side}}).Find(); !ok || !apart(p, routes[0], routes[1]) {
		t.Errorf("%d searches find %v", searches, routes)
	}
}
