package check

import (
	"math"
	"slices"
	"strings"
	"sync"
)

// graph is the planned wiring and policies. It never changes, so searches run beside the replay.
type graph struct {
	// hops holds each switch's links, in the order in which they win a tie.
	hops [][]hop
	// places holds where each link's two hops stand in a list of all hops, switch by switch, and first where each switch's begin.
	places       [][2]uint32
	first        []uint32
	ends         [][2]port
	names, roles []string
}

type hop struct{ to, link uint32 }

func newGraph(p *plan) *graph {
	g := &graph{hops: make([][]hop, len(p.switches)), ends: make([][2]port, len(p.links))}
	for _, s := range p.switches {
		g.names, g.roles = append(g.names, s.name), append(g.roles, s.role)
	}
	for i, l := range p.links {
		a, b := l.ends[0], l.ends[1]
		if g.ends[i] = l.ends; b.compare(a) < 0 {
			g.ends[i] = [2]port{b, a}
		}
		g.hops[a.sw] = append(g.hops[a.sw], hop{b.sw, uint32(i)})
		g.hops[b.sw] = append(g.hops[b.sw], hop{a.sw, uint32(i)})
	}
	g.places = make([][2]uint32, len(p.links))
	place := uint32(0)
	for _, hops := range g.hops {
		slices.SortFunc(hops, func(x, y hop) int { return g.ends[x.link][0].compare(g.ends[y.link][0]) })
		g.first = append(g.first, place)
		for _, h := range hops {
			g.places[h.link], place = [2]uint32{place, g.places[h.link][0]}, place+1
		}
	}
	return g
}

// port returns the name of the port by which a hop leaves.
func (g *graph) port(h hop) string {
	if ends := g.ends[h.link]; ends[0].sw == h.to {
		return ends[1].name
	}
	return g.ends[h.link][0].name
}

const unreachable = math.MaxUint64

// cheapest returns the one route that docs/using/routes.md allows, through a switch of each role
// in via, and its cost. The result is exact if some route costs no more than limit.
func (g *graph) cheapest(w weights, src, dst uint32, via string, limit uint64) (route []hop, cost uint64) {
	roles := rolesIn(via)
	left, after := g.distances(w, []reached{{dst, 0}}, limit), make([][]uint64, len(roles))
	for i, wanted := range slices.Backward(roles) {
		var waypoints []reached
		for sw, role := range g.roles {
			if role == wanted && left[sw] != unreachable {
				waypoints = append(waypoints, reached{uint32(sw), left[sw]})
			}
		}
		after[i], left = left, g.distances(w, waypoints, limit)
	}
	if cost = left[src]; cost == unreachable {
		return nil, cost
	}
	for at := src; left[at] > 0; at = route[len(route)-1].to {
		if len(roles) > 0 && g.roles[at] == roles[0] {
			left, after, roles = after[0], after[1:], roles[1:]
		}
		for i, h := range g.hops[at] {
			if left[h.to] < left[at] && left[at]-left[h.to] == w.of(g.first[at]+uint32(i), at, h.to) {
				route = append(route, h)
				break
			}
		}
	}
	return route, cost
}

func rolesIn(via string) []string {
	return strings.FieldsFunc(via, func(r rune) bool { return r == ';' })
}

var frontiers = sync.Pool{New: func() any { return new(frontier) }}

// distances is Dijkstra's search, from some switches to every switch within the limit.
func (g *graph) distances(w weights, starts []reached, limit uint64) []uint64 {
	distance, open := slices.Repeat([]uint64{unreachable}, len(g.hops)), frontiers.Get().(*frontier)
	defer frontiers.Put(open)
	for _, start := range starts {
		distance[start.sw] = start.distance
		open.add(start)
	}
	for near, more := open.take(); more; near, more = open.take() {
		if near.distance > distance[near.sw] {
			continue
		}
		first := g.first[near.sw]
		for i, h := range g.hops[near.sw] {
			if d := near.distance + w.of(first+uint32(i), near.sw, h.to); d < distance[h.to] && d > near.distance && d <= limit {
				distance[h.to] = d
				open.add(reached{h.to, d})
			}
		}
	}
	return distance
}
