package check

import (
	"maps"
	"slices"
)

// Times of the roll call, in microseconds, as spec/view.md gives them.
const callEvery, shortBreak, longBreak, silentAfter, timeToReturn, lostAfter = 5e6, 20e6, 65e6, 90e6, 150e6, 280e6

// pacemakers is how many switches report every 10 s.
const pacemakers = 64

// unvouchedWeight is added to the cost of a link between absent switches. No route costs as much.
const unvouchedWeight = 1 << 44

// rollCall is nil before the first report.
type rollCall struct {
	// steady is the end of the last long break.
	since, last, steady, breakAfter int64
	absent                          map[uint32]bool
}

// hear follows the roll call through a report, once its switch's stream has moved.
func (m *model) hear(sw uint32) {
	begins := m.roll == nil
	if begins {
		m.roll = &rollCall{absent: map[uint32]bool{}}
	}
	roll := m.roll
	delete(roll.absent, sw)
	beyond := func(then, limit int64) bool { return m.time > then+limit || m.time < then-limit }
	switch {
	case begins || beyond(roll.last, longBreak):
		roll.since, roll.steady = m.time, m.time
	case beyond(roll.last, roll.breakAfter):
		roll.since = m.time
	case m.time < roll.last+callEvery:
		return
	}
	roll.last, roll.breakAfter = m.time, longBreak
	for id, s := range m.streams {
		if s.generation == 0 {
			continue
		}
		if id < pacemakers && !beyond(s.time, shortBreak) {
			roll.breakAfter = shortBreak
		}
		lapsed := s.time >= roll.since && m.time > s.time+silentAfter
		lost := m.time > roll.since+timeToReturn && beyond(s.time, timeToReturn)
		if lapsed || lost || m.time > roll.steady+lostAfter && beyond(s.time, lostAfter) {
			roll.absent[id] = true
		}
	}
}

// markAllAbsent follows a recovery.
func (m *model) markAllAbsent() {
	for id, s := range m.streams {
		if s.generation > 0 {
			m.roll.absent[id] = true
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
	entries := []entry{{key: []byte{rollCallArea}, value: numbers(uint64(r.since), uint64(r.last), uint64(r.breakAfter), uint64(r.steady))}}
	for sw := range r.absent {
		entries = append(entries, entry{key: numberedKey(absentArea, sw), value: []byte{1}})
	}
	return entries
}
