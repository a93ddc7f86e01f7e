package route

import (
	"cmp"
	"slices"
)

// The price of a version's weights follows the triangles that contracting a graph closes. With more than these, a
// graph has no useful hierarchy.
func usefulTriangles(g *Graph) int { return 1<<20 + 24*len(g.neighbour) }

// With no more than these it is thin, as rings, spurs and stars round a small core are. Weights then cost less than searches
// even if only a few questions are asked at each version.
func thinTriangles(g *Graph) int { return 1<<16 + min(6*len(g.neighbour), 3<<20) }

// A route under a policy reads all the shortcuts over the waypoints. With more of those than this, a search is faster.
const mostOverWaypoints = 1 << 16

const noArc = ^uint32(0)

// contraction is the part of a customizable contraction hierarchy that depends on the wiring alone (Dibbelt, Strasser and Wagner).
// The switches are taken away one by one, and each time the neighbours that remain are joined by shortcuts. A switch's rank is
// its place in that order. Every lightest path then has a like one whose ranks rise and then fall.
type contraction struct {
	graph *Graph
	rank  []uint32 // by switch
	// The shortcuts up from rank v are those from firstUp[v] to firstUp[v+1], by rising head. The first leads to v's
	// parent, and all lead to its ancestors.
	firstUp, head []uint32
	// along has the arc between each shortcut's ends, or noArc.
	along []uint32
	// below has the shortcuts that lead up to a rank, and are a side of some triangle with a higher one.
	firstBelow []uint32
	below      []rising
	// overWaypoints has, for each role that a policy names, its switches and their ancestors, by rising rank.
	overWaypoints map[Role][]uint32
	// By link, lowEnd is the lower rank of its two switches, and bothEnds their exclusive or.
	lowEnd, bothEnds []uint32
	idle             chan *descent
}

type rising struct{ from, shortcut uint32 }

// contract returns nil if that takes more than so many triangles, or leaves too much over the waypoints.
func contract(g *Graph, triangles int) *contraction {
	const keptDescents = 16
	order, above := eliminate(g, triangles)
	if len(order) < len(g.switches) {
		return nil
	}
	n := g.size()
	c := &contraction{graph: g, rank: make([]uint32, n), firstUp: make([]uint32, n+1), overWaypoints: map[Role][]uint32{}, idle: make(chan *descent, keptDescents)}
	order = gathered(g, order, above)
	for rank, v := range order {
		c.rank[v] = uint32(rank)
	}
	for rank, v := range order {
		for _, u := range above[v] {
			c.head = append(c.head, c.rank[u])
		}
		slices.Sort(c.head[c.firstUp[rank]:])
		c.firstUp[rank+1] = uint32(len(c.head))
	}
	for role, waypoints := range g.waypoints {
		c.overWaypoints[role] = c.ancestors(waypoints)
		shortcuts := 0
		for _, v := range c.overWaypoints[role] {
			shortcuts += len(c.heads(v))
		}
		if shortcuts > mostOverWaypoints {
			return nil
		}
	}
	c.listBelow()
	c.placeLinks()
	return c
}

func (c *contraction) listBelow() {
	n := c.graph.size()
	c.firstBelow = make([]uint32, n+2)
	for v := range n {
		for i := c.firstUp[v]; i+1 < c.firstUp[v+1]; i++ {
			c.firstBelow[c.head[i]+2]++
		}
	}
	for v := range n {
		c.firstBelow[v+2] += c.firstBelow[v+1]
	}
	c.below = make([]rising, c.firstBelow[n+1])
	for v := range n {
		for i := c.firstUp[v]; i+1 < c.firstUp[v+1]; i++ {
			c.below[c.firstBelow[c.head[i]+1]] = rising{v, i}
			c.firstBelow[c.head[i]+1]++
		}
	}
}

func (c *contraction) placeLinks() {
	links := c.graph.arcsAlong
	c.along, c.lowEnd, c.bothEnds = slices.Repeat([]uint32{noArc}, len(c.head)), make([]uint32, len(links)), make([]uint32, len(links))
	for link, arcs := range links {
		ends := c.graph.ends(uint32(link))
		low, high := min(c.rank[ends[0]], c.rank[ends[1]]), max(c.rank[ends[0]], c.rank[ends[1]])
		c.lowEnd[link], c.bothEnds[link] = low, ends[0]^ends[1]
		if i, found := slices.BinarySearch(c.heads(low), high); found {
			c.along[c.firstUp[low]+uint32(i)] = arcs[0]
		}
	}
}

// eliminate takes the switch with the fewest neighbours first, and among those the one with the lowest tree below it, so that a
// ring's tree is shallow. It returns that order, as far as so many triangles took it, and the neighbours that each had left.
func eliminate(g *Graph, triangles int) (order []uint32, above [][]uint32) {
	const priorities = 1 << 12
	n := g.size()
	above = make([][]uint32, n)
	degree, height, gone := make([]int, n), make([]int, n), make([]bool, n)
	priority := func(v uint32) int { return min(4*degree[v]+height[v], priorities-1) }
	queues, least := make([][]uint32, priorities), 0
	enqueue := func(v uint32) {
		p := priority(v)
		queues[p], least = append(queues[p], v), min(least, p)
	}
	prune := func(v uint32) {
		above[v] = slices.DeleteFunc(above[v], func(u uint32) bool { return gone[u] || u == v })
	}
	neighbours := slices.Clone(g.neighbour)
	for v := range n {
		above[v] = slices.Clip(neighbours[g.firstArc[v]:g.firstArc[v+1]])
		prune(v)
		slices.Sort(above[v])
		degree[v] = len(above[v])
		enqueue(v)
	}
	for least < priorities && triangles > 0 {
		last := len(queues[least]) - 1
		if last < 0 {
			least++
			continue
		}
		v := queues[least][last]
		if queues[least] = queues[least][:last]; gone[v] || priority(v) != least {
			continue
		}
		prune(v)
		gone[v], order, triangles = true, append(order, v), triangles-degree[v]*degree[v]/2
		for _, u := range above[v] {
			// A list keeps its gone switches until they are half of it, or else each spoke would cost a pass over its hub's.
			if len(above[u]) > 2*degree[u] {
				prune(u)
			}
			had := len(above[u])
			above[u] = withAllBut(above[u], above[v], u)
			degree[u], height[u] = degree[u]-1+len(above[u])-had, max(height[u], height[v]+1)
			enqueue(u)
		}
	}
	return order, above
}

// withAllBut adds all but one of a sorted set to another.
func withAllBut(set, more []uint32, but uint32) []uint32 {
	at := 0
	for _, v := range more {
		if v == but {
			continue
		}
		if at == len(set) || set[at] != v {
			ahead, found := slices.BinarySearch(set[at:], v)
			if at += ahead; !found {
				set = slices.Insert(set, at, v)
			}
		}
		at++
	}
	return set
}

// gathered returns another order with the same shortcuts, which suits the processor's cache. Each subtree lies together, and
// the waypoints and their ancestors, which every route under a policy reads, come last.
func gathered(g *Graph, order []uint32, above [][]uint32) []uint32 {
	n := g.size()
	rank, parent, size, top := make([]uint32, n), make([]uint32, n), make([]uint32, n+1), make([]bool, n+1)
	for i, v := range order {
		rank[v] = uint32(i)
	}
	for _, v := range order {
		if parent[v] = n; len(above[v]) > 0 {
			parent[v] = slices.MinFunc(above[v], func(a, b uint32) int { return cmp.Compare(rank[a], rank[b]) })
		}
		size[v], top[v] = size[v]+1, top[v] || g.waypoints[g.switches[v].Role] != nil
		size[parent[v]], top[parent[v]] = size[parent[v]]+size[v], top[parent[v]] || top[v]
	}
	next, post := make([]uint32, n+1), make([]uint32, n)
	for _, v := range slices.Backward(order) {
		next[v] = next[parent[v]]
		next[parent[v]] += size[v]
		post[next[v]+size[v]-1] = v
	}
	var low, high []uint32
	for _, v := range post {
		if top[v] {
			high = append(high, v)
		} else {
			low = append(low, v)
		}
	}
	return append(low, high...)
}

func (c *contraction) heads(v uint32) []uint32 { return c.head[c.firstUp[v]:c.firstUp[v+1]] }

// ancestors returns the ranks of some switches and of all above them, in order.
func (c *contraction) ancestors(switches []uint32) (ranks []uint32) {
	marked := make([]bool, len(c.rank))
	for _, sw := range switches {
		marked[c.rank[sw]] = true
	}
	for v := range uint32(len(marked)) {
		if marked[v] {
			ranks = append(ranks, v)
			for _, u := range c.heads(v) {
				marked[u] = true
			}
		}
	}
	return ranks
}
