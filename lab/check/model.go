package check

import (
	"cmp"
	"slices"
)

// model is the network as the log so far describes it.
type model struct {
	plan *plan
	time int64
	// rules is the version of the rules that the log has moved to.
	rules byte
	// streams holds each switch's newest report.
	streams map[uint32]stream
	fenced  fencing
	// ports holds each port's newest statement.
	ports map[port]statement
	// aboutFlows holds each switch's reports that change flows.
	aboutFlows   map[uint32][]flowReport
	acknowledged map[uint32]int64
	standings    map[uint32]standing
	convictions  []entry
	roll         *rollCall
	book         book

	// costs holds the cost of each hop of the graph, or 0 if its link is not usable. With graph it is
	// worked out again after a plan change, or when a drain ends at the time expiry.
	costs  []uint32
	graph  *graph
	expiry int64
	// usable is the sum of the usable links' costs.
	usable uint64
}

type stream struct {
	generation uint32
	boot, seq  uint64
	chain      hash
	nonce      []byte
	time       int64
	surveyed   bool
	// padded says that the report came under the second rules, and lapsed is the boot's newest with a link-up that was not stored.
	padded bool
	lapsed uint64
}

type counter struct {
	generation uint32
	boot, n    uint64
}

func (c counter) after(o counter) bool {
	return cmp.Or(cmp.Compare(c.generation, o.generation), cmp.Compare(c.boot, o.boot), cmp.Compare(c.n, o.n)) > 0
}

// statement is a port's word: a "down" if up is nil.
type statement struct {
	counter
	up    *linkUp
	flaps flaps
	time  int64
}

// linkUp is what both ends of a link signed.
type linkUp struct {
	ends     [2]port
	counters [2]counter
	// cost is 0 if they left it to the plan.
	cost uint32
}

func newModel(p *plan) *model {
	m := &model{plan: p, rules: 1, streams: map[uint32]stream{}, ports: map[port]statement{}, aboutFlows: map[uint32][]flowReport{}, acknowledged: map[uint32]int64{}}
	m.standings, m.book = map[uint32]standing{}, newBook()
	m.replan()
	return m
}

// replan works out all that depends on the plan.
func (m *model) replan() {
	m.graph, m.costs, m.expiry = newGraph(m.plan), make([]uint32, 2*len(m.plan.links)), never
	m.usable = 0
	for link := range m.plan.links {
		m.reprice(link)
	}
	for at := range m.plan.drains {
		if until := m.plan.drainedUntil(at); until > m.time {
			m.expiry = min(m.expiry, until)
		}
	}
}

func (m *model) advance(time int64) {
	fell := time < m.time
	if m.time = time; fell || time >= m.expiry {
		m.replan()
	}
}

// upCost returns the cost of the link between two ports, or 0 if it is down.
func (m *model) upCost(a, b port) uint32 {
	x, y := m.ports[a].up, m.ports[b].up
	if a == b || x == nil || y == nil || *x != *y {
		return 0
	}
	return m.costOf(x)
}

// costOf returns a link's own cost, or else the plan's, which is 1 for a link that it does not have.
func (m *model) costOf(up *linkUp) uint32 {
	if up.cost != 0 {
		return up.cost
	}
	if i, planned := m.plan.linkAt[up.ends[0]]; planned && slices.Contains(m.plan.links[i].ends[:], up.ends[1]) {
		return m.plan.links[i].floor
	}
	return 1
}

func (m *model) reprice(link int) {
	cost, places := m.usableCost(link), m.graph.places[link]
	m.usable += uint64(cost) - uint64(m.costs[places[0]])
	m.costs[places[0]], m.costs[places[1]] = cost, cost
}

func (m *model) usableCost(link int) uint32 {
	l := m.plan.links[link]
	cost := m.upCost(l.ends[0], l.ends[1])
	for _, end := range l.ends {
		if s := m.plan.switches[end.sw]; s.revoked || s.isContested() || m.plan.drainedUntil(end) > m.time || m.plan.drainedUntil(port{sw: end.sw}) > m.time {
			return 0
		}
	}
	if cost < l.floor {
		return 0
	}
	return cost
}

// state keeps a statement if it is the port's newest.
func (m *model) state(at port, s statement) {
	if !s.after(m.ports[at].counter) {
		return
	}
	if s.time = m.time; m.newRules() {
		s.flaps = flapsAfter(m.ports[at], s)
	}
	m.ports[at] = s
	if link, planned := m.plan.linkAt[at]; planned {
		m.reprice(link)
	}
}

// raise applies an "up", which counts only if it names each end's current key and boot. It says whether the reporter's end is stored.
func (m *model) raise(reporter uint32, up *linkUp) (stored bool) {
	for i, end := range up.ends {
		s, now, said := m.plan.switches[end.sw], m.streams[end.sw], up.counters[i]
		if s.revoked || said.generation != s.generation() || said.generation != now.generation || said.boot != now.boot {
			return false
		}
	}
	for i, end := range up.ends {
		stored = stored || end.sw == reporter && up.counters[i].after(m.ports[end].counter)
		m.state(end, statement{counter: up.counters[i], up: up})
	}
	return stored
}
