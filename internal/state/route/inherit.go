package route

import (
	"maps"
	"slices"
)

// Inherit gives a graph that has not been used the landmarks of another, from before a change of wiring, so
// that its searches need not wait for new ones. It does nothing if the two differ in their waypoints.
//
// The distances stay true bounds over the old envelope, less the arcs that have gone. An arc that is new is
// taken to have been blocked, and a switch that is new to have been out of reach, so the usual repair adds them.
func (g *Graph) Inherit(old *Graph) {
	old.metrics.mu.Lock()
	metrics := slices.Clone(old.metrics.list)
	old.metrics.mu.Unlock()
	if len(metrics) == 0 || old.size() > g.size() || !maps.EqualFunc(old.waypoints, g.waypoints, slices.Equal) {
		return
	}
	m := metrics[0]
	m.mu.RLock()
	defer m.mu.RUnlock()
	from := m.landmarks
	if from == nil {
		return
	}
	extend := func(values []int32, each int) []int32 {
		return slices.Concat(values, slices.Repeat([]int32{far}, each*int(g.size()-old.size())))
	}
	e := from.over(g)
	l := &landmarks{envelope: e, islands: findIslands(e), direct: extend(from.direct, width), weak: from.weak}
	for _, c := range from.via {
		l.via = append(l.via, crossing{c.role, extend(c.crossed, width), extend(c.nearest, 1)})
	}
	l.wear.formerUsual = from.wear.usual()
	g.metrics.inherited = l
}

// over returns the envelope for another graph with the same switches, and perhaps more.
func (e *envelope) over(g *Graph) *envelope {
	to := &envelope{Graph: g, shift: e.shift, dear: e.dear, least: slices.Repeat([]int32{blocked}, len(g.neighbour))}
	byNeighbour := slices.Repeat([]int32{blocked}, len(g.switches))
	for v := range e.size() {
		before, was := e.around(v)
		for i, u := range before {
			byNeighbour[u] = was[i]
		}
		after, is := to.around(v)
		for i, u := range after {
			is[i] = byNeighbour[u]
		}
		for _, u := range before {
			byNeighbour[u] = blocked
		}
	}
	return to
}
