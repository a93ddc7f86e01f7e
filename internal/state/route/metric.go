package route

import (
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/mem/prefetch"
	"github.com/cairn-sdn/cairn/internal/state/costs"
)

// arc is an arc of the Graph, with its weight or a lower bound of that.
type arc struct {
	to uint32
	// least is the bound, and may have the bit inexact.
	least uint32
}

const (
	// inexact marks an arc whose weight is not its bound at every version of the era.
	inexact = 1 << 31
	// heavy stands for costs.Penalty in the bound of an arc whose links are unvouched. Blocked is the bound of one with none usable.
	heavy, blocked = 1 << 25, 1 << 30
)

func boundOf(weight int64) uint32 {
	switch {
	case weight == unreached:
		return blocked | inexact
	case weight >= costs.Penalty:
		return uint32(weight-costs.Penalty+heavy) | inexact
	}
	return uint32(weight)
}

func (a arc) bound() int32 { return int32(a.least &^ inexact) }

// eraLength is how many versions an era admits.
const eraLength = 64

// metric lays out the weights of some nearby versions for searching. Readers of all those versions share
// it, and nothing is done for a version that nobody asks about.
type metric struct {
	graph *Graph
	// mu is held for reading during a search, and for writing while a version is admitted.
	mu sync.RWMutex
	// last is the version admitted last.
	last costs.Table
	// newest is the highest number of any version admitted.
	newest uint64
	// arcs saves searches from reading their version's table. It covers only the versions admitted in
	// this era, so that few arcs are inexact. Those that have become so are in varied.
	arcs          []arc
	varied        []uint32
	era, admitted uint64
	// changed is scratch for admit.
	changed []uint32

	// Either may be nil.
	landmarks *landmarks
	hubs      *hubs
	upkeep    upkeep
	// guided is closed once a metric that began without landmarks has them.
	guided chan struct{}
}

func newMetric(g *Graph, table costs.Table) *metric {
	m := &metric{graph: g, last: table, arcs: make([]arc, len(g.neighbour)), guided: make(chan struct{})}
	for i, to := range g.neighbour {
		weight, _ := g.lightest(uint32(i), table)
		m.arcs[i] = arc{to, boundOf(weight)}
	}
	return m
}

func (m *metric) arcsOf(v uint32) []arc { return m.arcs[m.graph.firstArc[v]:m.graph.firstArc[v+1]] }

// admit makes the metric hold at another version too, unless that is so far in the past that going
// there and back would cost more than a metric of its own. The admission is good for the era that it returns.
func (m *metric) admit(table costs.Table, version uint64) (era uint64, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	g := m.graph
	changed := m.changed[:0]
	defer func() { m.changed = changed }()
	for link := range costs.Diff(m.last, table) {
		if changed = append(changed, link); version < m.newest && len(changed) > 64+table.Len()/4 {
			return 0, false
		}
	}
	if m.newest = max(m.newest, version); len(changed) == 0 {
		return m.era, true
	}
	if m.admitted++; m.admitted%eraLength == 0 {
		m.beginEra()
	}
	var shortcuts []shortcut
	for k, link := range changed {
		if k%warmedArcs == 0 {
			m.warmLinks(changed[k:min(k+warmedArcs, len(changed))], table)
		}
		s := shortcut{ends: g.ends(link), arcs: g.arcsAlong[link]}
		weight, _ := g.lightest(s.arcs[0], table)
		was, is := m.arcs[s.arcs[0]], arc{s.ends[1], boundOf(weight)}
		if is == was {
			continue
		}
		if s.least = min(was.bound(), is.bound()); s.least < was.bound() {
			shortcuts = append(shortcuts, s)
		}
		for _, i := range s.arcs {
			m.arcs[i].least, m.varied = uint32(s.least)|inexact, append(m.varied, i)
		}
	}
	m.last = table
	m.shorten(shortcuts)
	return m.era, true
}

// warmedArcs is how many arcs have their memory fetched together.
const warmedArcs = 128

// warmLinks fetches what admitting some links will read, a level at a time, so that the cache misses overlap.
func (m *metric) warmLinks(links []uint32, table costs.Table) {
	g, arcs := m.graph, make([]uint32, 0, warmedArcs)
	for _, link := range links {
		prefetch.Value(&g.arcsAlong[link])
	}
	for _, link := range links {
		along := g.arcsAlong[link]
		prefetch.Value(&g.neighbour[along[0]])
		prefetch.Value(&g.neighbour[along[1]])
		prefetch.Value(&m.arcs[along[1]])
		arcs = append(arcs, along[0])
	}
	m.warmArcs(arcs, table)
}

// warmArcs does the same for weighing some arcs.
func (m *metric) warmArcs(arcs []uint32, table costs.Table) {
	g := m.graph
	for _, i := range arcs {
		prefetch.Value(&g.firstLink[i])
		prefetch.Value(&m.arcs[i])
	}
	for _, i := range arcs {
		prefetch.Value(&g.bundled[g.firstLink[i]])
	}
	for _, i := range arcs {
		table.Prefetch(g.lowestLink(i))
	}
	for _, i := range arcs {
		table.PrefetchChange(g.lowestLink(i))
	}
}

// shorten keeps the bounds true once some arcs have become lighter.
func (m *metric) shorten(shortcuts []shortcut) {
	if m.landmarks != nil {
		m.landmarks.repair(shortcuts)
	}
	if m.hubs != nil {
		m.repairHubs(shortcuts)
	}
}

func (m *metric) beginEra() {
	for arcs := range slices.Chunk(m.varied, warmedArcs) {
		m.warmArcs(arcs, m.last)
		for _, i := range arcs {
			weight, _ := m.graph.lightest(i, m.last)
			m.arcs[i].least = boundOf(weight)
		}
	}
	m.era, m.varied = m.era+1, m.varied[:0]
}

// One metric serves the newest versions, and the other a reader who holds an old one.
const keptMetrics = 2

// metrics are those of one Graph, that of the newest version first.
type metrics struct {
	mu   sync.Mutex
	list []*metric
	// inherited, unless nil, are for the first metric.
	inherited *landmarks
}

// admission says that a metric holds at some version, for as long as its era lasts.
type admission struct {
	metric *metric
	era    uint64
}

// choose has a metric admit a version. If none will, it makes one.
func (ms *metrics) choose(g *Graph, table costs.Table, version uint64) *admission {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	for _, m := range ms.list {
		if era, ok := m.admit(table, version); ok {
			return &admission{m, era}
		}
	}
	m := newMetric(g, table)
	if l := ms.inherited; l != nil {
		l.repair(l.missed(m))
		m.landmarks, ms.inherited = l, nil
	}
	m.newest, ms.list = version, append(ms.list[:min(len(ms.list), keptMetrics-1)], m)
	return &admission{m, 0}
}
