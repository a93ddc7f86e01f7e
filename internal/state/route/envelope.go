package route

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/costs"
)

// far is where distances are cut off, so that sums of a few fit 32 bits. A distance that is cut off
// still gives valid bounds, only weaker ones.
const far = 1 << 29

const dearFrom = heavy / 8

// envelope gives each arc the least weight that it has had since the envelope was taken from a metric.
// A distance over the envelope is thus a lower bound at every version that the metric has admitted
// since. Only an arc that gets lighter than ever before calls for a repair, and a flapping link does not.
type envelope struct {
	*Graph
	least []int32 // by arc
	// shift is how many low bits have been dropped from each cost.
	shift uint
	// dear says that the costs in some distance have come so near to heavy that they could pass for an unvouched link.
	dear bool
	// Scratch for spread.
	open    queue
	lowered []uint32
}

// envelope needs the lock.
func (m *metric) envelope() *envelope {
	e := &envelope{Graph: m.graph, least: make([]int32, len(m.arcs))}
	for i, a := range m.arcs {
		e.least[i] = a.bound()
	}
	return e
}

// weight turns a sum or difference of up to four distances into a bound on weights, with the true penalty for each
// unvouched link. A bound with only heavy for it is as valid, but cannot guide a search that must cross one.
func (e *envelope) weight(bound int32) int64 {
	if e.dear {
		return int64(bound) << e.shift
	}
	unvouched := (int64(bound) + heavy/2) / heavy
	return unvouched*costs.Penalty + (int64(bound)-unvouched*heavy)<<e.shift
}

// coarse drops low bits from the cost in an arc's bound.
func coarse(bound int32, shift uint) int32 { return bound&^(heavy-1) | bound&(heavy-1)>>shift }

// coarsen halves the costs, and reports that it did, if that is the way to keep the bounds from being dear while many searches
// must cross unvouched links. It judges by the distances from one switch, of which others are up to four times as long.
func (e *envelope) coarsen(probe column) bool {
	const many = 64
	unvouched := 0
	for _, bound := range e.least {
		unvouched += int(bound / heavy & 1)
	}
	if unvouched*many < len(e.least) || !slices.ContainsFunc(probe.values, func(d int32) bool { return d%heavy >= dearFrom/4 }) {
		return false
	}
	for i, bound := range e.least {
		e.least[i] = coarse(bound, 1)
	}
	e.shift, e.dear = e.shift+1, false
	return true
}

// shortcut says that the arcs between two switches may now weigh as little as least.
type shortcut struct {
	ends, arcs [2]uint32
	least      int32
}

// lower takes in a shortcut, and reports whether it is news.
func (e *envelope) lower(s shortcut) bool {
	if s.least >= e.least[s.arcs[0]] {
		return false
	}
	e.least[s.arcs[0]], e.least[s.arcs[1]] = s.least, s.least
	return true
}

// missed returns the shortcuts that a metric has had since the envelope was taken. It needs the metric's lock.
func (e *envelope) missed(m *metric) (shortcuts []shortcut) {
	for v := range e.size() {
		for i := e.firstArc[v]; i < e.firstArc[v+1]; i++ {
			if a := m.arcs[i]; coarse(a.bound(), e.shift) < e.least[i] && v < a.to {
				shortcuts = append(shortcuts, shortcut{[2]uint32{v, a.to}, e.arcsAlong[e.lowestLink(i)], a.bound()})
			}
		}
	}
	return shortcuts
}

func (e *envelope) around(v uint32) (neighbours []uint32, least []int32) {
	from, to := e.firstArc[v], e.firstArc[v+1]
	return e.neighbour[from:to], e.least[from:to]
}

// column holds one distance for every switch.
type column struct {
	values []int32
	stride uint32
}

func (e *envelope) newColumn() column { return column{slices.Repeat([]int32{far}, len(e.switches)), 1} }

func (c column) at(v uint32) *int32 { return &c.values[v*c.stride] }

func (e *envelope) offer(c column, v uint32, dist int32) {
	if at := c.at(v); dist < *at {
		*at, e.dear = dist, e.dear || dist%heavy >= dearFrom
		e.open.push(entry{key: int64(dist), node: v})
	}
}

// spread is Dijkstra's algorithm from the switches that have been offered a lower distance. It lists in
// lowered, nearest first, all those whose distance fell.
func (e *envelope) spread(c column) {
	e.lowered = e.lowered[:0]
	for next, ok := e.open.pop(); ok; next, ok = e.open.pop() {
		dist := *c.at(next.node)
		if int64(dist) != next.key {
			continue
		}
		e.lowered = append(e.lowered, next.node)
		neighbours, least := e.around(next.node)
		for i, to := range neighbours {
			if d := dist + least[i]; d < *c.at(to) {
				e.offer(c, to, d)
			}
		}
	}
	e.open.reset()
}
