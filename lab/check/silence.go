package check

import (
	"maps"
	"slices"
)

// Times of the roll call, in microseconds, as docs/routes.md gives them.
const callEvery, breakAfter, silentAfter = 5e6, 65e6, 150e6

// unvouchedWeight is added to the cost of a link between absent switches. No route costs as much.
const unvouchedWeight = 1 << 44

// rollCall is nil until a report has held a heartbeat.
type rollCall struct {
	since, last int64
	absent      map[uint32]bool
}

// hear follows the roll call through a report, once its switch's stream has moved.
func (m *model) hear(sw uint32, heartbeat bool) {
	if m.roll == nil && heartbeat {
		m.roll = &rollCall{m.time, m.time, map[uint32]bool{}}
	}
	roll := m.roll
	if roll == nil {
		return
	}
	delete(roll.absent, sw)
	if m.time > roll.last+breakAfter || m.time < roll.last-breakAfter {
		roll.since, roll.last = m.time, m.time
	}
	if m.time < roll.last+callEvery {
		return
	}
	roll.last = m.time
	for id, s := range m.streams {
		if s.generation > 0 && m.time > roll.since+silentAfter && (m.time > s.time+silentAfter || m.time < s.time-silentAfter) {
			roll.absent[id] = true
		}
	}
}

// weights is what routes count for the links at one version.
type weights struct {
	costs  []uint32
	absent map[uint32]bool
}

func (m *model) weights() weights {
	if m.roll == nil {
		return weights{costs: m.costs}
	}
	return weights{m.costs, m.roll.absent}
}

func (w weights) clone() weights { return weights{slices.Clone(w.costs), maps.Clone(w.absent)} }

// of returns the weight of the hop at a place in the graph, or 0 if its link is not usable.
func (w weights) of(place, from, to uint32) uint64 {
	cost := uint64(w.costs[place])
	if len(w.absent) > 0 && cost > 0 && w.absent[from] && w.absent[to] {
		cost += unvouchedWeight
	}
	return cost
}

func (r *rollCall) entries() []entry {
	if r == nil {
		return nil
	}
	entries := []entry{{key: []byte{rollCallArea}, value: numbers(uint64(r.since), uint64(r.last))}}
	for sw := range r.absent {
		entries = append(entries, entry{key: numberedKey(absentArea, sw), value: []byte{1}})
	}
	return entries
}
