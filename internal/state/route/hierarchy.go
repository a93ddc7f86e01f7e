package route

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/state/costs"
)

// Hierarchy speeds up the routes of a caller that asks about one version at a time, and much about each. Its distances are exact
// at that version, so unlike the bounds of a search they do not weaken in a storm. Its zero value is ready for use.
type Hierarchy struct {
	graph *Graph
	// contraction is nil if the graph has no hierarchy.
	*contraction
	// The weights are those of the table costs, which is whole less the links avoided.
	costs, whole costs.Table
	avoided      []uint32
	// By shortcut, direct is the weight of the lightest link between its ends, and weight that of the lightest path below them.
	direct, weight []int64
	// stale has a bit for each rank whose shortcuts are to be weighed again.
	stale []uint64
	idle  chan *descent
}

// Follow returns a router that answers as r.Avoiding(nil, avoided) does. The one that it returned before must no longer be used.
func (h *Hierarchy) Follow(r *Router, avoided []uint32) *Router {
	searching := r.Avoiding(nil, avoided)
	return &Router{graph: r.graph, costs: searching.costs, whole: r.whole, doubts: searching.doubts, hierarchy: sync.OnceValue(func() *Hierarchy {
		if h.graph != r.graph {
			h.reset(r.graph)
		}
		if h.contraction == nil {
			return nil
		}
		h.customize(searching.costs, r.costs, avoided)
		return h
	})}
}

// reset makes it the hierarchy of a graph with no usable link.
func (h *Hierarchy) reset(g *Graph) {
	const keptDescents = 16
	if *h = (Hierarchy{graph: g, contraction: g.contracted()}); h.contraction != nil {
		h.whole = costs.New(len(g.arcsAlong))
		h.costs, h.direct, h.weight = h.whole, slices.Repeat([]int64{unreached}, len(h.head)), slices.Repeat([]int64{unreached}, len(h.head))
		h.stale, h.idle = make([]uint64, len(h.rank)/64+1), make(chan *descent, keptDescents)
	}
}

// customize moves to other costs, at a price that follows what differs.
func (h *Hierarchy) customize(table, whole costs.Table, avoided []uint32) {
	for _, link := range slices.AppendSeq(slices.Concat(h.avoided, avoided), costs.Diff(h.whole, whole)) {
		if table.Weight(link) == h.costs.Weight(link) {
			continue
		}
		ends := h.graph.ends(link)
		low, high := min(h.rank[ends[0]], h.rank[ends[1]]), max(h.rank[ends[0]], h.rank[ends[1]])
		if i, found := slices.BinarySearch(h.heads(low), high); found {
			h.direct[h.firstUp[low]+uint32(i)], _ = h.graph.lightest(h.graph.arcsAlong[link][0], table)
			h.stale[low/64] |= 1 << (low % 64)
		}
	}
	h.costs, h.whole, h.avoided = table, whole, avoided
	d := h.take()
	defer h.put(d)
	for word := range h.stale {
		for ; h.stale[word] != 0; h.stale[word] &= h.stale[word] - 1 {
			h.weigh(uint32(64*word+bits.TrailingZeros64(h.stale[word])), d.layers[0].dist)
		}
	}
}

// weigh works out the shortcuts up from a rank, given those of the ranks below. It leaves the scratch as it found it.
func (h *Hierarchy) weigh(v uint32, scratch []int64) {
	heads, first := h.heads(v), h.firstUp[v]
	for i, u := range heads {
		scratch[u] = h.direct[first+uint32(i)]
	}
	for _, b := range h.below[h.firstBelow[v]:h.firstBelow[v+1]] {
		down, up := h.weight[b.shortcut], h.weight[b.shortcut+1:h.firstUp[b.from+1]]
		for i, u := range h.head[b.shortcut+1:][:len(up)] {
			scratch[u] = min(scratch[u], down+up[i])
		}
	}
	// A shortcut is a side of triangles at its own head, and at the lower ones.
	changed := false
	for i, u := range slices.Backward(heads) {
		weight := &h.weight[first+uint32(i)]
		if changed = changed || *weight != scratch[u]; changed {
			h.stale[u/64] |= 1 << (u % 64)
		}
		*weight, scratch[u] = scratch[u], unreached
	}
}

// descent is the working memory of one question. Its first layer has the distances to the target, and each next those by way of one more waypoint.
type descent struct{ layers []layer }

func (h *Hierarchy) take() *descent {
	select {
	case d := <-h.idle:
		return d
	default:
		d := &descent{make([]layer, 1+h.graph.mostRoles)}
		for i := range d.layers {
			d.layers[i] = layer{Hierarchy: h, dist: slices.Repeat([]int64{unreached}, len(h.rank)), exact: make([]bool, len(h.rank))}
		}
		return d
	}
}

func (h *Hierarchy) put(d *descent) {
	for i := range d.layers {
		d.layers[i].clear()
	}
	select {
	case h.idle <- d:
	default:
	}
}

// layer has, by rank, the distances to some targets: at first those by paths that only fall, and then, as they are asked for, the true ones.
type layer struct {
	*Hierarchy
	dist    []int64
	exact   []bool
	touched []uint32
}

func (l *layer) clear() {
	for _, v := range l.touched {
		l.dist[v], l.exact[v] = unreached, false
	}
	l.touched = l.touched[:0]
}

// raise passes a rank's distance up. The targets and their ancestors must all be raised, in order, before any distance is asked for.
func (l *layer) raise(v uint32) {
	dist, weights, all := l.dist[v], l.weight[l.firstUp[v]:], l.dist
	for i, u := range l.heads(v) {
		all[u] = min(all[u], dist+weights[i])
	}
	l.touched = append(l.touched, v)
}

// from returns a switch's distance, or unreached.
func (l *layer) from(sw uint32) int64 {
	known := len(l.touched)
	for up := l.rank[sw : sw+1]; len(up) > 0 && !l.exact[up[0]]; up = l.heads(up[0]) {
		l.touched = append(l.touched, up[0])
	}
	for _, v := range slices.Backward(l.touched[known:]) {
		l.lower(v)
	}
	return l.dist[l.rank[sw]]
}

// lower makes a rank's distance exact, given that those of its ancestors are.
func (l *layer) lower(v uint32) {
	dist, weights, all := l.dist[v], l.weight[l.firstUp[v]:], l.dist
	for i, u := range l.heads(v) {
		dist = min(dist, all[u]+weights[i])
	}
	l.dist[v], l.exact[v] = dist, true
}

func (h *Hierarchy) find(q question) (Route, bool) {
	d := h.take()
	defer h.put(d)
	after := &d.layers[0]
	after.dist[h.rank[q.dst]] = 0
	for up := h.rank[q.dst : q.dst+1]; len(up) > 0; up = h.heads(up[0]) {
		after.raise(up[0])
	}
	if after.from(q.src) == unreached {
		return Route{}, false
	}
	const usualHops = 24
	found := Route{Switches: append(make([]uint32, 0, usualHops), q.src), Links: make([]uint32, 0, usualHops), Waypoint: NoWaypoint}
	for i, role := range slices.Backward(q.via) {
		before, later := &d.layers[len(q.via)-i], &d.layers[len(q.via)-i-1]
		later.touched = append(later.touched, h.overWaypoints[role]...)
		for _, v := range slices.Backward(h.overWaypoints[role]) {
			later.lower(v)
		}
		for _, w := range h.graph.waypoints[role] {
			before.dist[h.rank[w]] = later.dist[h.rank[w]]
		}
		for _, v := range h.overWaypoints[role] {
			before.raise(v)
		}
		if before.from(q.src) == unreached {
			return Route{}, false
		}
	}
	for i, role := range q.via {
		if d.layers[len(q.via)-i].walk(&found, func(sw uint32) bool { return h.graph.switches[sw].Role == role }); i == 0 {
			found.Waypoint = len(found.Links)
		} else {
			found.Further = append(found.Further, len(found.Links))
		}
	}
	after.walk(&found, func(sw uint32) bool { return sw == q.dst })
	return found, true
}

// walk extends a route, each time by the lowest link that loses nothing, until it has arrived.
func (l *layer) walk(r *Route, arrived func(sw uint32) bool) {
	g := l.graph
	for at := r.Switches[len(r.Links)]; !arrived(at); at = r.Switches[len(r.Links)] {
		left, best := l.from(at), Step{Link: uint32(len(g.arcsAlong))}
		for arc := g.firstArc[at]; arc < g.firstArc[at+1] && g.lowestLink(arc) < best.Link; arc++ {
			if rest := l.from(g.neighbour[arc]); rest < left {
				if weight, link := g.lightest(arc, l.costs); rest+weight == left && link < best.Link {
					best = Step{link, g.neighbour[arc]}
				}
			}
		}
		if l.costs.Unvouched(best.Link) {
			r.Unvouched = append(r.Unvouched, uint32(len(r.Links)))
		}
		r.Cost, r.Switches, r.Links = r.Cost+uint64(l.costs.At(best.Link)), append(r.Switches, best.Next), append(r.Links, best.Link)
	}
}
