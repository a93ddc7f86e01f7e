package check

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
		if m.time > roll.since+silentAfter && (m.time > s.time+silentAfter || m.time < s.time-silentAfter) {
			roll.absent[id] = true
		}
	}
}

// weight returns what routes count for a link, or 0 if it is not usable.
func (m *model) weight(link uint32) uint64 {
	cost := uint64(m.costs[link])
	if cost == 0 || m.roll == nil || len(m.roll.absent) == 0 {
		return cost
	}
	if ends := m.plan.links[link].ends; m.roll.absent[ends[0].sw] && m.roll.absent[ends[1].sw] {
		cost += unvouchedWeight
	}
	return cost
}

func (m *model) weights() []uint64 {
	all := make([]uint64, len(m.costs))
	for link := range all {
		all[link] = m.weight(uint32(link))
	}
	return all
}

func (r *rollCall) entries() []entry {
	if r == nil {
		return nil
	}
	entries := []entry{{[]byte{rollCallArea}, numbers(uint64(r.since), uint64(r.last))}}
	for sw := range r.absent {
		entries = append(entries, entry{numberedKey(absentArea, sw), []byte{1}})
	}
	return entries
}
