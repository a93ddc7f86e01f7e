package trees

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
)

func TestTwoServicesToOneSwitchShareTheirChanges(t *testing.T) {
	way := func(switches []uint32, links ...uint32) route.Route {
		return route.Route{Switches: switches, Links: links, Waypoint: -1}
	}
	old := []route.Route{way([]uint32{0, 1, 2}, 10, 12), way([]uint32{1, 2}, 12)}
	next := []route.Route{way([]uint32{0, 1, 3, 2}, 10, 13, 32), way([]uint32{1, 3, 2}, 13, 32)}
	f := Forest{}
	got := []int{f.Move(nil, old), f.Move(old, next), len(f), PathChanges(old[0], next[0]), PathChanges(old[1], next[1])}
	if !slices.Equal(got, []int{3, 2, 4, 2, 2}) {
		t.Error(got)
	}
}

// duct returns a link and its parallel ones.
func duct(p *plan.Plan, link uint32) []uint32 {
	l := p.Link(link)
	return slices.DeleteFunc(slices.Clone(p.LinksOf(l.A)), func(other uint32) bool { return p.Link(other).From(l.A).Peer != l.B })
}

func BenchmarkNational(b *testing.B) {
	v := viewtest.New(b, must.Get(gen.Generate("national", 1, gen.Overrides{Seconds: new(1)})).Network).Boot().Connect().View
	for b.Loop() {
		p, router, rng := v.Plan(), new(routers.Cache).At(v), rand.New(rand.NewPCG(1, 1))
		var routes []route.Route
		byLink, bySwitch := map[uint32][]int{}, map[uint32][]int{}
		note := func(index map[uint32][]int, id uint32, service int) {
			if list := index[id]; len(list) == 0 || list[len(list)-1] != service {
				index[id] = append(list, service)
			}
		}
		pathRules, pathsAt, treesAt := 0, make([]int, p.NumSwitches()), make([]int, p.NumSwitches())
		for i, s := range p.Services() {
			r, _ := router.Route(uint32(s.From), uint32(s.To))
			routes, pathRules = append(routes, r), pathRules+len(r.Switches)
			if treesAt[s.From]++; waypoint(r) != local {
				pathsAt[waypoint(r)]++
				pathRules++
			}
			for _, link := range r.Links {
				note(byLink, link, i)
			}
			for _, sw := range r.Switches {
				if pathsAt[sw]++; sw != uint32(s.From) && sw != uint32(s.To) {
					note(bySwitch, sw, i)
				}
			}
		}
		f := Forest{}
		f.Move(nil, routes)
		for e := range f {
			treesAt[e.sw]++
		}
		b.Logf("rules: paths %d, at most %d at a switch; trees %d, at most %d", pathRules, slices.Max(pathsAt), len(f)+len(routes), slices.Max(treesAt))
		// A service that is left with no route keeps its rules, in both designs.
		try := func(name string, index map[uint32][]int, without func(uint32) *route.Router) {
			ids := slices.Sorted(maps.Keys(index))
			rng.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
			busiest := slices.SortedStableFunc(slices.Values(ids), func(x, y uint32) int { return len(index[y]) - len(index[x]) })
			for i, sample := range [][]uint32{ids[:3000], busiest[:5]} {
				var moved, paths, trees int
				for _, id := range sample {
					var old, next []route.Route
					after := without(id)
					for _, i := range index[id] {
						if r, ok := after.Route(uint32(p.Services()[i].From), uint32(p.Services()[i].To)); ok {
							old, next, paths = append(old, routes[i]), append(next, r), paths+PathChanges(routes[i], r)
						}
					}
					moved, trees = moved+len(old), trees+f.Move(old, next)
					f.Move(next, old)
				}
				n := float64(len(sample))
				b.Logf("%s, %s: %.1f services move, by %.1f changes of paths or %.1f of trees", name, []string{"any", "the busiest"}[i],
					float64(moved)/n, float64(paths)/n, float64(trees)/n)
			}
		}
		try("a cut", byLink, func(link uint32) *route.Router { return router.Avoiding(nil, duct(p, link)) })
		try("a dead switch", bySwitch, func(sw uint32) *route.Router { return router.Avoiding([]uint32{sw}, nil) })
		b.Logf("%d of 2000 hops have a loop-free alternate", alternates(p, router, routes[:2000], rng))
	}
}

// alternates counts the routes at one random hop of which a tree could fail over with no tunnel (RFC 5286, inequality 1).
func alternates(p *plan.Plan, router *route.Router, routes []route.Route, rng *rand.Rand) (count int) {
	cost := func(from ident.Switch, to uint32) uint64 {
		r, _ := router.Segment(uint32(from), to)
		return r.Cost
	}
	for _, r := range routes {
		i, target := rng.IntN(len(r.Links)), r.Switches[len(r.Links)]
		if i < r.Waypoint {
			target = waypoint(r)
		}
		sw := ident.Switch(r.Switches[i])
		if slices.ContainsFunc(p.LinksOf(sw), func(link uint32) bool {
			peer := p.Link(link).From(sw).Peer
			return uint32(peer) != r.Switches[i+1] && cost(peer, target) < cost(peer, uint32(sw))+cost(sw, target)
		}) {
			count++
		}
	}
	return count
}
