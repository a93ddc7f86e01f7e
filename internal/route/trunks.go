package route

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/costs"
)

// A trunk is a link between two regions, and a gate is a switch at the end of one. Where trunks are cut,
// the floors promise a path that is not there, and a search tries whole regions before it takes the
// detour. But gates are few. So such a search starts again, with bounds that know what the trunks cost.

const (
	// A search that has expanded this many nodes may have been misled about the trunks.
	misledAfter = 32
	// With more gates than these, in one region or in all, the bounds would cost about what they save.
	maxRegionGates, maxGates = 16, 1024
)

// backbone holds the gates, and the floor distances from each within its own region.
type backbone struct {
	gates []gate
	// of lists each region's gates. A gate's place in that list is its column.
	of map[uint32][]uint32
	// direct gives, by column and switch, the distance from a gate of the switch's region, and via
	// the same through a waypoint there.
	direct [][]int32
	via    map[Role][][]int32
}

type gate struct {
	sw     uint32
	column int
	// trunks lead to other gates, by their index.
	trunks []arc
}

// findBackbone returns nil if there are too many gates.
func (g *Graph) findBackbone() *backbone {
	b := &backbone{of: map[uint32][]uint32{}, via: map[Role][][]int32{}}
	index := map[uint32]uint32{}
	for v := range uint32(len(g.switches)) {
		leaves := func(a arc) bool { return !g.sameRegion(v, a.to) }
		if !slices.ContainsFunc(g.arcsOf(v), leaves) {
			continue
		}
		region := g.switches[v].Region
		column := len(b.of[region])
		if column == maxRegionGates || len(b.gates) == maxGates {
			return nil
		}
		if column == len(b.direct) {
			b.direct = append(b.direct, slices.Repeat([]int32{far}, len(g.switches)))
		}
		index[v], b.direct[column][v] = uint32(len(b.gates)), 0
		b.of[region] = append(b.of[region], index[v])
		b.gates = append(b.gates, gate{v, column, slices.DeleteFunc(slices.Clone(g.arcsOf(v)), func(a arc) bool { return !leaves(a) })})
	}
	for _, gate := range b.gates {
		for i, a := range gate.trunks {
			gate.trunks[i].to = index[a.to]
		}
	}
	for _, column := range b.direct {
		g.spread(column, g.sameRegion)
		for role := range g.via {
			b.via[role] = append(b.via[role], g.spread(g.atWaypoints(column, role), g.sameRegion))
		}
	}
	return b
}

func (g *Graph) sameRegion(a, b uint32) bool { return g.switches[a].Region == g.switches[b].Region }

// raised appends the trunks that are unusable or above their floor.
func (b *backbone) raised(list []priced, table costs.Table) []priced {
	for i, gate := range b.gates {
		for _, a := range gate.trunks {
			if cost := table.Weight(a.link); cost != uint64(a.floor) && int(a.to) > i {
				list = append(list, priced{a.link, cost})
			}
		}
	}
	return list
}

// trunkEstimate bounds the cost from one search's source by a network in which the trunks have one
// version's costs, and all other links their floors.
type trunkEstimate struct {
	*backbone
	graph *Graph
	// byFloors serves in the source's own region.
	byFloors estimate
	source   uint32
	// crossed is the backbone's via for the question's role, or nil without a policy.
	crossed [][]int32
	// reached is the bound of each gate before the waypoint, and then of each after it.
	reached []uint32
	open    queue
}

// aim runs Dijkstra's algorithm over the gates alone.
func (e *trunkEstimate) aim(r *Router, q question, byFloors estimate) {
	g := r.graph
	e.backbone, e.graph, e.byFloors, e.source, e.crossed = g.backbone(), g, byFloors, q.src, nil
	gates := uint32(len(e.gates))
	e.reached = e.reached[:0]
	for range 2 * gates {
		e.reached = append(e.reached, far)
	}
	if q.policy {
		e.crossed = e.via[q.via]
	}
	for _, i := range e.of[g.switches[q.src].Region] {
		if e.reach(i, uint64(e.to(e.gates[i].sw))); q.policy {
			e.reach(gates+i, uint64(e.to(uint32(len(g.switches))+e.gates[i].sw)))
		}
	}
	for len(e.open) > 0 {
		next := e.open.pop()
		if next.key != uint64(e.reached[next.node]) {
			continue
		}
		from, base := e.gates[next.node%gates], next.node/gates*gates
		for _, a := range from.trunks {
			if cost := r.costs.At(a.link); cost != costs.Unusable {
				e.reach(base+a.to, next.key+uint64(cost))
			}
		}
		for _, i := range e.of[g.switches[from.sw].Region] {
			to := e.gates[i].sw
			if e.reach(base+i, next.key+uint64(e.direct[from.column][to])); q.policy && base == 0 {
				e.reach(gates+i, next.key+uint64(e.crossed[from.column][to]))
			}
		}
	}
}

func (e *trunkEstimate) reach(node uint32, dist uint64) {
	if dist < uint64(e.reached[node]) {
		e.reached[node] = uint32(dist)
		e.open.push(entry{key: dist, node: node})
	}
}

func (e *trunkEstimate) to(node uint32) uint32 {
	n := uint32(len(e.graph.switches))
	v, least := node%n, uint32(far)
	if e.graph.sameRegion(v, e.source) {
		return min(e.byFloors.to(node), far)
	}
	for column, i := range e.of[e.graph.switches[v].Region] {
		if direct := uint32(e.direct[column][v]); node < n {
			least = min(least, e.reached[i]+direct)
		} else {
			least = min(least, e.reached[len(e.gates)+int(i)]+direct, e.reached[i]+uint32(e.crossed[column][v]))
		}
	}
	return least
}
