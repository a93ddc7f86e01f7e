package route

import (
	"cmp"
	"context"
	"slices"
)

// hubs holds the exact floor distance between any two switches, as pruned hub
// labels (Akiba, Iwata and Yoshida, 2013): each switch lists its distance to a
// few hubs, and some cheapest path between two switches passes a hub that both list.
type hubs [][]hub

type hub struct{ rank, dist uint32 }

// A network with no hierarchy, such as a random mesh, needs lists so long
// that they would be slow to build and no faster than landmarks.
const maxMeanHubs = 200

// hubDistances is one switch's distance to each hub, by rank, or far.
type hubDistances []uint32

// to returns the distance to the switch that has the given list.
func (d hubDistances) to(list []hub) uint32 {
	least := uint32(far)
	for _, h := range list {
		least = min(least, d[h.rank]+h.dist)
	}
	return least
}

// lower takes in the hubs of a switch that lies at the given distance.
func (d hubDistances) lower(list []hub, dist uint32) {
	for _, h := range list {
		d[h.rank] = min(d[h.rank], dist+h.dist)
	}
}

func (d hubDistances) forget(list []hub) {
	for _, h := range list {
		d[h.rank] = far
	}
}

// findHubs returns nil if the lists grow too long, or ctx ends.
func (g *Graph) findHubs(ctx context.Context) hubs {
	n := len(g.switches)
	lists := make(hubs, n)
	fromRoot := slices.Repeat(hubDistances{far}, n)
	dist := slices.Repeat([]uint64{far}, n)
	var open queue
	var seen []uint32
	total := 0
	for rank, root := range g.byTransit() {
		fromRoot.lower(lists[root], 0)
		open.push(entry{key: 0, node: root})
		dist[root], seen = 0, append(seen[:0], root)
		for len(open) > 0 {
			next := open.pop()
			if next.key != dist[next.node] || uint64(fromRoot.to(lists[next.node])) <= next.key {
				continue
			}
			lists[next.node] = append(lists[next.node], hub{uint32(rank), uint32(next.key)})
			total++
			for _, a := range g.bundlesOf(next.node) {
				if d := next.key + uint64(a.floor); d < dist[a.to] {
					dist[a.to], seen = d, append(seen, a.to)
					open.push(entry{key: d, node: a.to})
				}
			}
		}
		if total > n*maxMeanHubs || ctx.Err() != nil {
			return nil
		}
		for _, v := range seen {
			dist[v] = far
		}
		fromRoot.forget(lists[root])
	}
	packed := slices.Concat(lists...)
	for v, list := range lists {
		lists[v], packed = packed[:len(list)], packed[len(list):]
	}
	return lists
}

// byTransit orders the switches by how many of a sample of cheapest paths cross them, most first.
func (g *Graph) byTransit() []uint32 {
	const samples = 32
	n := len(g.switches)
	transit, order := make([]int, n), make([]uint32, n)
	for v := range order {
		order[v] = uint32(v)
	}
	for i := range min(samples, n) {
		dist := g.distancesFrom(uint32(i * n / min(samples, n)))
		slices.SortFunc(order, func(a, b uint32) int { return cmp.Compare(dist[b], dist[a]) })
		behind := make([]int, n)
		for _, v := range order {
			// The cap keeps the switches next to a sample's start from looking central.
			transit[v] += min(behind[v], 1+n/20)
			bundles := g.bundlesOf(v)
			if up := slices.IndexFunc(bundles, func(a bundle) bool { return int64(dist[a.to])+int64(a.floor) == int64(dist[v]) }); up >= 0 {
				behind[bundles[up].to] += behind[v] + 1
			}
		}
	}
	slices.SortFunc(order, func(a, b uint32) int {
		return cmp.Or(transit[b]-transit[a], len(g.bundlesOf(b))-len(g.bundlesOf(a)), cmp.Compare(a, b))
	})
	return order
}

// hubEstimate bounds the cost from one search's source by its exact floor distance.
type hubEstimate struct {
	hubs          hubs
	before, after hubDistances // the waypoint
	source        uint32
	waypoints     []uint32
}

// Aiming reads every waypoint's list. With more than this many, landmarks are faster.
const maxHubWaypoints = 2048

func newHubEstimate(h hubs) *hubEstimate {
	none := slices.Repeat(hubDistances{far}, len(h))
	return &hubEstimate{hubs: h, before: none, after: slices.Clone(none)}
}

// aim sets the source, and the switches that may serve as its waypoint.
func (e *hubEstimate) aim(source uint32, waypoints []uint32) {
	e.before.forget(e.hubs[e.source])
	if len(waypoints) > 0 {
		// The same waypoints have the same hubs, so they will mostly be in the cache.
		for _, w := range e.waypoints {
			e.after.forget(e.hubs[w])
		}
		e.waypoints = waypoints
	}
	e.source = source
	e.before.lower(e.hubs[source], 0)
	for _, w := range waypoints {
		e.after.lower(e.hubs[w], e.before.to(e.hubs[w]))
	}
}

func (e *hubEstimate) to(node uint32) uint32 {
	if n := uint32(len(e.hubs)); node >= n {
		return e.after.to(e.hubs[node-n])
	}
	return e.before.to(e.hubs[node])
}
