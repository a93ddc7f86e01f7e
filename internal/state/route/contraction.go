package route

import (
	"cmp"
	"container/heap"
	"slices"
)

// A graph has no useful hierarchy if contracting it closes more triangles than this for each arc, beyond a few.
const trianglesPerArc, fewTriangles = 24, 1 << 20

// contraction is the part of a customizable contraction hierarchy that depends on the wiring alone (Dibbelt, Strasser and Wagner).
// The switches are taken away one by one, and each time the neighbours that remain are joined by shortcuts. A switch's rank is
// its place in that order. Every lightest path then has a like one whose ranks rise and then fall.
type contraction struct {
	rank []uint32 // by switch
	// The shortcuts up from rank v are those from firstUp[v] to firstUp[v+1], by rising head. The first leads to v's
	// parent, and all lead to its ancestors.
	firstUp, head []uint32
	// below has, in the same way, the shortcuts that lead up to a rank.
	firstBelow []uint32
	below      []rising
	// overWaypoints has, for each role that a policy names, its switches and their ancestors, by rising rank.
	overWaypoints map[Role][]uint32
}

type rising struct{ from, shortcut uint32 }

// candidates is a heap of priorities, each with a switch in its lower half.
type candidates []uint64

func (c candidates) Len() int           { return len(c) }
func (c candidates) Less(i, j int) bool { return c[i] < c[j] }
func (c candidates) Swap(i, j int)      { c[i], c[j] = c[j], c[i] }
func (c *candidates) Push(x any)        { *c = append(*c, x.(uint64)) }

func (c *candidates) Pop() (last any) {
	last, *c = (*c)[len(*c)-1], (*c)[:len(*c)-1]
	return last
}

// contract returns nil if the graph has no useful hierarchy.
func contract(g *Graph) *contraction {
	order, above := eliminate(g)
	if len(order) < len(g.switches) {
		return nil
	}
	n := g.size()
	c := &contraction{rank: make([]uint32, n), firstUp: make([]uint32, n+1), firstBelow: make([]uint32, n+2), overWaypoints: map[Role][]uint32{}}
	order = gathered(g, order, above)
	for rank, v := range order {
		c.rank[v] = uint32(rank)
	}
	for rank, v := range order {
		for _, u := range above[v] {
			c.head = append(c.head, c.rank[u])
			c.firstBelow[c.rank[u]+2]++
		}
		slices.Sort(c.head[c.firstUp[rank]:])
		c.firstUp[rank+1] = uint32(len(c.head))
	}
	for v := range n {
		c.firstBelow[v+2] += c.firstBelow[v+1]
	}
	c.below = make([]rising, len(c.head))
	for v := range n {
		for i := c.firstUp[v]; i < c.firstUp[v+1]; i++ {
			c.below[c.firstBelow[c.head[i]+1]] = rising{v, i}
			c.firstBelow[c.head[i]+1]++
		}
	}
	for role, waypoints := range g.waypoints {
		c.overWaypoints[role] = c.ancestors(waypoints)
	}
	return c
}

// eliminate takes the switch with the fewest neighbours first, and among those the one with the lowest tree below it, so that a
// ring's tree is shallow. It returns that order, as far as it got, and the neighbours that each had left.
func eliminate(g *Graph) (order []uint32, above [][]uint32) {
	above = make([][]uint32, g.size())
	height, gone := make([]uint32, g.size()), make([]bool, g.size())
	priority := func(v uint32) uint64 { return uint64(4*uint32(len(above[v]))+height[v])<<32 | uint64(v) }
	queue := make(candidates, g.size())
	for v := range g.size() {
		above[v] = slices.DeleteFunc(slices.Clone(g.neighbour[g.firstArc[v]:g.firstArc[v+1]]), func(u uint32) bool { return u == v })
		slices.Sort(above[v])
		queue[v] = priority(v)
	}
	heap.Init(&queue)
	var joined []uint32
	for budget := fewTriangles + trianglesPerArc*len(g.neighbour); len(queue) > 0 && budget > 0; {
		next := heap.Pop(&queue).(uint64)
		v := uint32(next)
		if gone[v] || next != priority(v) {
			continue
		}
		gone[v], order, budget = true, append(order, v), budget-len(above[v])*len(above[v])/2
		for _, u := range above[v] {
			joined = slices.DeleteFunc(appendUnion(joined[:0], above[u], above[v]), func(w uint32) bool { return w == u || w == v })
			above[u], height[u] = append(above[u][:0], joined...), max(height[u], height[v]+1)
			heap.Push(&queue, priority(u))
		}
	}
	return order, above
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

func appendUnion(union, a, b []uint32) []uint32 {
	for len(a) > 0 && len(b) > 0 {
		least := min(a[0], b[0])
		if union = append(union, least); a[0] == least {
			a = a[1:]
		}
		if b[0] == least {
			b = b[1:]
		}
	}
	return append(append(union, a...), b...)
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
