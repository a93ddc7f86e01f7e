package check

import (
	"container/heap"
	"math"
	"slices"
)

// graph is the planned wiring and policies. It never changes, so searches run beside the replay.
type graph struct {
	// hops holds each switch's links, in the order in which they win a tie.
	hops         [][]hop
	names, roles []string
}

type hop struct {
	to, link uint32
	port     string
}

func newGraph(p *plan) *graph {
	g := &graph{hops: make([][]hop, len(p.switches))}
	for _, s := range p.switches {
		g.names, g.roles = append(g.names, s.name), append(g.roles, s.role)
	}
	for i, l := range p.links {
		a, b := l.ends[0], l.ends[1]
		g.hops[a.sw] = append(g.hops[a.sw], hop{b.sw, uint32(i), a.name})
		g.hops[b.sw] = append(g.hops[b.sw], hop{a.sw, uint32(i), b.name})
	}
	lowerEnd := func(h hop) port { return slices.MinFunc(p.links[h.link].ends[:], port.compare) }
	for _, hops := range g.hops {
		slices.SortFunc(hops, func(x, y hop) int { return lowerEnd(x).compare(lowerEnd(y)) })
	}
	return g
}

const unreachable = math.MaxUint64

// cheapest returns the one route that docs/routes.md allows, through a switch of the role via if there
// is one, and its cost. The result is exact if some route costs no more than limit.
func (g *graph) cheapest(costs []uint64, src, dst uint32, via string, limit uint64) (route []hop, cost uint64) {
	after := g.distances(costs, frontier{{dst, 0}}, limit)
	left := after
	if via != "" {
		var waypoints frontier
		for sw, role := range g.roles {
			if role == via && after[sw] != unreachable {
				waypoints = append(waypoints, reached{uint32(sw), after[sw]})
			}
		}
		left = g.distances(costs, waypoints, limit)
	}
	if cost = left[src]; cost == unreachable {
		return nil, cost
	}
	for at := src; left[at] > 0; at = route[len(route)-1].to {
		if g.roles[at] == via {
			left = after
		}
		route = append(route, g.hops[at][slices.IndexFunc(g.hops[at], func(h hop) bool {
			return costs[h.link] > 0 && left[h.to] < left[at] && left[at]-left[h.to] == costs[h.link]
		})])
	}
	return route, cost
}

// distances is Dijkstra's search, from the open switches to every switch within the limit.
func (g *graph) distances(costs []uint64, open frontier, limit uint64) []uint64 {
	distance := slices.Repeat([]uint64{unreachable}, len(g.hops))
	for _, start := range open {
		distance[start.sw] = start.distance
	}
	for heap.Init(&open); len(open) > 0; {
		near := heap.Pop(&open).(reached)
		if near.distance > distance[near.sw] {
			continue
		}
		for _, h := range g.hops[near.sw] {
			if d := near.distance + costs[h.link]; costs[h.link] > 0 && d <= limit && d < distance[h.to] {
				distance[h.to] = d
				heap.Push(&open, reached{h.to, d})
			}
		}
	}
	return distance
}

type reached struct {
	sw       uint32
	distance uint64
}

// frontier is a heap of switches, the nearest first.
type frontier []reached

func (f frontier) Len() int           { return len(f) }
func (f frontier) Less(i, j int) bool { return f[i].distance < f[j].distance }
func (f frontier) Swap(i, j int)      { f[i], f[j] = f[j], f[i] }
func (f *frontier) Push(x any)        { *f = append(*f, x.(reached)) }

func (f *frontier) Pop() any {
	last := (*f)[len(*f)-1]
	*f = (*f)[:len(*f)-1]
	return last
}
