package route

import "slices"

const (
	landmarks = 16
	// far is where distances are cut off, so that their differences fit 32 bits.
	// A cut-off distance still gives valid bounds, only weaker ones.
	far = 1<<30 - 1
)

// bounds gives each node some coordinates, none of which changes along a link
// by more than the link's floor. So the largest difference between two nodes'
// coordinates is a lower bound of every path between them, whatever has failed.
type bounds struct {
	width  uint32
	coords []int32 // width for each node
}

func newBounds(columns [][]int32, nodes int) *bounds {
	b := &bounds{width: uint32(len(columns)), coords: make([]int32, 0, nodes*len(columns))}
	for node := range nodes {
		for _, column := range columns {
			b.coords = append(b.coords, column[node])
		}
	}
	return b
}

func (b *bounds) row(node uint32) []int32 { return b.coords[int(node)*int(b.width):][:b.width] }

// landmarkEstimate bounds the cost from one search's source by coordinates.
type landmarkEstimate struct {
	bounds *bounds
	source []int32
}

func (e *landmarkEstimate) aim(b *bounds, source uint32) { e.bounds, e.source = b, b.row(source) }

func (e *landmarkEstimate) to(node uint32) uint32 {
	from, to := e.source, e.bounds.row(node)
	var low, high int32
	for i, c := range from {
		low, high = min(low, c-to[i]), max(high, c-to[i])
	}
	return uint32(max(high, -low))
}

// plainBounds takes as coordinates the distances from landmarks, each as far
// as can be from those before it.
func (g *Graph) plainBounds() *bounds {
	if len(g.switches) == 0 {
		return &bounds{}
	}
	var busiest uint32
	for v := range uint32(len(g.switches)) {
		if len(g.bundlesOf(v)) > len(g.bundlesOf(busiest)) {
			busiest = v
		}
	}
	nearest := g.distancesFrom(busiest)
	columns := make([][]int32, landmarks)
	for i := range columns {
		farthest := busiest
		for v, d := range nearest {
			if d < far && d > nearest[farthest] {
				farthest = uint32(v)
			}
		}
		columns[i] = g.distancesFrom(farthest)
		for v, d := range columns[i] {
			nearest[v] = min(nearest[v], d)
		}
	}
	return newBounds(columns, len(g.switches))
}

// viaBounds gives coordinates to both copies of the network. Each landmark
// stands once in each copy. One more coordinate is the distance to the nearest
// waypoint, negative before it and positive after it.
func (g *Graph) viaBounds(role Role) *bounds {
	plain := g.plain()
	// through returns the least cost to each switch from a waypoint w that starts at initial[w].
	through := func(initial []int32) []int32 { return g.spread(g.atWaypoints(initial, role), anyLink) }
	after := through(make([]int32, len(g.switches)))
	before := make([]int32, len(after))
	for v, d := range after {
		before[v] = -d
	}
	columns := [][]int32{slices.Concat(before, after)}
	for i := range plain.width {
		direct := make([]int32, len(g.switches))
		for v := range direct {
			direct[v] = plain.row(uint32(v))[i]
		}
		crossed := through(direct)
		columns = append(columns, slices.Concat(direct, crossed), slices.Concat(crossed, direct))
	}
	return newBounds(columns, 2*len(g.switches))
}

func (g *Graph) distancesFrom(v uint32) []int32 {
	dist := slices.Repeat([]int32{far}, len(g.switches))
	dist[v] = 0
	return g.spread(dist, anyLink)
}

// atWaypoints returns a copy of dist in which only the switches with that role are nearer than far.
func (g *Graph) atWaypoints(dist []int32, role Role) []int32 {
	kept := slices.Repeat([]int32{far}, len(dist))
	for _, v := range g.withRole[role] {
		kept[v] = dist[v]
	}
	return kept
}

func anyLink(_, _ uint32) bool { return true }

// spread runs Dijkstra's algorithm over the floors, in place, from every switch nearer than far.
// It takes only the links whose ends are accepted.
func (g *Graph) spread(dist []int32, accepts func(from, to uint32) bool) []int32 {
	var open queue
	for v, d := range dist {
		if d < far {
			open.push(entry{key: uint64(d), node: uint32(v)})
		}
	}
	for len(open) > 0 {
		next := open.pop()
		if next.key != uint64(dist[next.node]) {
			continue
		}
		for _, a := range g.bundlesOf(next.node) {
			if d := next.key + uint64(a.floor); d < uint64(dist[a.to]) && accepts(next.node, a.to) {
				dist[a.to] = int32(d)
				open.push(entry{key: d, node: a.to})
			}
		}
	}
	return dist
}
