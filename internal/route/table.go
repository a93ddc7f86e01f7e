package route

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/costs"
)

// Entry is what a switch does with the packets for one destination.
type Entry struct {
	// Reachable says that the destination can be reached, policies aside. Transit is then the way on for
	// a packet whose segment ends there, unless that is this switch.
	Reachable bool
	Transit   Step
	// Found says that a packet that starts at this switch has a route. Hop is then its first hop.
	Found bool
	Hop   Hop
	Cost  uint64
}

// Table returns a switch's entry for every destination, by id.
func (r *Router) Table(sw uint32) []Entry {
	g := r.graph
	plain, byRole := r.treeFrom(question{src: sw}), map[Role][]branch{}
	table := make([]Entry, len(g.switches))
	for dst := range uint32(len(table)) {
		e, b := &table[dst], plain[dst]
		if e.Reachable = b.reached; b.reached {
			e.Transit = b.first
		}
		hop := Hop{Target: dst}
		if role, covered := g.Policy(sw, dst); covered {
			if byRole[role] == nil {
				byRole[role] = r.treeFrom(question{src: sw, via: role, policy: true})[len(table):]
			}
			if b = byRole[role][dst]; b.waypoint == sw {
				hop.PastWaypoint = true
			} else {
				hop.Target = b.waypoint
			}
		}
		if b.reached {
			hop.Arrived, hop.Step, hop.Unvouched = b.weight == 0, b.first, b.weight >= costs.Penalty
			e.Found, e.Hop, e.Cost = true, hop, b.weight%costs.Penalty
		}
	}
	return table
}

// branch describes the route from the root of a tree to one node.
type branch struct {
	weight   uint64
	first    Step
	waypoint uint32
	reached  bool
}

// treeFrom finds the routes from a question's source to every node. The rule for ties picks the path
// whose links come first in dictionary order, which is the one by which a depth-first walk of the
// lightest paths, lowest link first, comes to a node.
func (r *Router) treeFrom(q question) []branch {
	g, dist := r.graph, r.distancesFrom(q)
	n, tree := uint32(len(g.switches)), make([]branch, len(dist))
	var steps []Step
	var walk func(node uint32, b branch)
	walk = func(node uint32, b branch) {
		if tree[node].reached || b.weight != dist[node] {
			return
		}
		tree[node] = b
		if q.turnsAt(g, node) {
			b.waypoint = node
			walk(node+n, b)
			return
		}
		v, base, mine := node%n, node/n*n, len(steps)
		for _, a := range g.arcsOf(v) {
			if w := r.costs.Weight(a.link); w != 0 && b.weight+w == dist[base+a.to] {
				steps = append(steps, Step{a.link, a.to})
			}
		}
		slices.SortFunc(steps[mine:], Step.compare)
		for _, step := range steps[mine:] {
			next := b
			if next.weight = dist[base+step.Next]; b.weight == 0 {
				next.first = step
			}
			walk(base+step.Next, next)
		}
		steps = steps[:mine]
	}
	walk(q.src, branch{reached: true})
	return tree
}

func (s Step) compare(o Step) int { return cmp.Compare(s.Link, o.Link) }

// distancesFrom is Dijkstra's algorithm, from a question's source to every node.
func (r *Router) distancesFrom(q question) []uint64 {
	g := r.graph
	n := uint32(len(g.switches))
	dist := slices.Repeat([]uint64{unreached}, q.nodes(g))
	var open queue
	reach := func(node uint32, d uint64) {
		if d < dist[node] {
			dist[node] = d
			open.push(entry{key: d, node: node})
		}
	}
	for reach(q.src, 0); len(open) > 0; {
		switch next := open.pop(); {
		case next.key > dist[next.node]:
		case q.turnsAt(g, next.node):
			reach(next.node+n, next.key)
		default:
			base := next.node / n * n
			for _, a := range g.arcsOf(next.node - base) {
				if dist[base+a.to] <= next.key {
					continue
				}
				if w := r.costs.Weight(a.link); w != 0 {
					reach(base+a.to, next.key+w)
				}
			}
		}
	}
	return dist
}
