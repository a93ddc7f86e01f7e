package route

import (
	"slices"
	"sync/atomic"
)

// A link that gets heavier leaves the bounds valid, but weaker. They are built again, in the background,
// once searches have lost as much work by that as a build takes. So upkeep follows what is asked: it
// is a bounded share of the searches' own work, and nothing at all on a controller that nobody reads.

// Work is counted in arcs scanned, or hubs read. Reaching a node counts as reachWork.
const reachWork = 12

const (
	// However well bounds seem to serve, they are built again when their searches have done this many
	// times the work of that. The first are built after an eagerness-th of it.
	lifetime, eagerness = 32, 8
	// usualSearches is how many of the first searches with new bounds show what is usual.
	usualSearches = 64
	// repairAtOnce is the most work on hub labels that searches wait for: a few milliseconds.
	repairAtOnce = 500_000
)

// upkeep decides when a metric's bounds are built.
type upkeep struct {
	buildingLandmarks, buildingHubs atomic.Bool
	// unguided is the work done without landmarks, and unlabelled that without hub labels. The second is
	// set back, further each time, when labels prove useless.
	unguided, unlabelled atomic.Int64
	useless              int
}

func landmarksPrice(g *Graph) int64 {
	return int64(2 * width * (1 + len(g.waypoints)) * (len(g.neighbour) + reachWork*len(g.switches)))
}

// hubsPrice is about what it takes to build hub labels, or to find that they are too long.
func hubsPrice(g *Graph) int64 {
	return int64(maxMeanHubs * (len(g.neighbour) + (2*reachWork+maxMeanHubs)*len(g.switches)))
}

// chargeLandmarks notes the work of a search by landmarks, or by nothing. It needs the read lock.
func (m *metric) chargeLandmarks(work int64) {
	price, u := landmarksPrice(m.graph), &m.upkeep
	if l := m.landmarks; l == nil && u.unguided.Add(work) > price/eagerness || l != nil && l.wear.add(work, price, m.admitted) {
		m.rebuild(&u.buildingLandmarks, m.renewLandmarks)
	}
	// A network on which landmarks are weak has no hierarchy for labels either.
	if m.hubs == nil && m.landmarks != nil && !m.landmarks.weak && u.unlabelled.Add(work) > hubsPrice(m.graph)/eagerness {
		m.rebuild(&u.buildingHubs, m.renewHubs)
	}
}

// awaitsLandmarks reports whether searches without landmarks have been so dear that they set off a build.
// More of them would only take the cores from that. It needs the read lock.
func (m *metric) awaitsLandmarks() bool {
	return m.landmarks == nil && m.upkeep.unguided.Load() > landmarksPrice(m.graph)/eagerness
}

// chargeSplit notes the work of a search by landmarks that found no route. It needs the read lock.
func (m *metric) chargeSplit(work int64) {
	if m.landmarks.wear.waste(work, landmarksPrice(m.graph), m.admitted) {
		m.rebuild(&m.upkeep.buildingLandmarks, m.renewLandmarks)
	}
}

// chargeHubs notes the work of a search that began with hub labels. It needs the read lock.
func (m *metric) chargeHubs(work int64) {
	if h := m.hubs; h.wear.add(work, h.built, m.admitted) {
		m.rebuild(&m.upkeep.buildingHubs, m.renewHubs)
	}
}

// rebuild starts a build for the network as it is now. That takes a new era: until an era ends, its arcs keep
// the weights from before a cut, which are what misled the searches, and on a quiet network it may not end.
func (m *metric) rebuild(building *atomic.Bool, build func()) {
	inBackground(building, func() {
		m.mu.Lock()
		m.beginEra()
		m.mu.Unlock()
		build()
	})
}

func inBackground(building *atomic.Bool, build func()) {
	if !building.Swap(true) {
		go func() {
			defer building.Store(false)
			build()
		}()
	}
}

// snapshot returns an envelope, and how many versions the metric had admitted when it was taken.
//
// The first labels get a copy of the landmarks' envelope. Links that are down or dear only for a moment
// are already at their best in that, and so will call for no repair when they come back.
func (m *metric) snapshot(forHubs bool) (*envelope, uint64) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if l := m.landmarks; forHubs && m.hubs == nil && l != nil {
		return &envelope{Graph: m.graph, least: slices.Clone(l.least), shift: l.shift}, l.wear.admitted
	}
	return m.envelope(), m.admitted
}

func (m *metric) renewLandmarks() {
	e, admitted := m.snapshot(false)
	l := findLandmarks(e)
	m.mu.Lock()
	defer m.mu.Unlock()
	l.repair(e.missed(m))
	if l.wear.admitted = admitted; m.landmarks != nil {
		l.wear.formerUsual = m.landmarks.wear.usual()
	} else {
		close(m.guided)
	}
	m.landmarks = l
}

func (m *metric) renewHubs() {
	e, admitted := m.snapshot(true)
	h := findHubs(e)
	h.wear.admitted = admitted
	m.attach(h)
}

// attach has labels catch up with the metric, off its lock, and then puts them to use.
func (m *metric) attach(h *hubs) {
	for done := false; !done; {
		h.repair(nil, h.built+repairAtOnce)
		m.mu.Lock()
		switch {
		case len(h.pending) > 0 || !m.worthKeeping(h):
			m.giveUpHubs()
			done = true
		case h.repair(h.missed(m), repairAtOnce):
			m.hubs, done = h, true
		}
		m.mu.Unlock()
	}
}

// repairHubs needs the lock. A long repair goes on in the background, and landmarks serve meanwhile.
func (m *metric) repairHubs(shortcuts []shortcut) {
	switch h := m.hubs; {
	case !m.worthKeeping(h):
		m.giveUpHubs()
	case !h.repair(shortcuts, repairAtOnce):
		m.hubs = nil
		inBackground(&m.upkeep.buildingHubs, func() { m.attach(h) })
	}
}

// worthKeeping reports whether labels, with their repairs, cost less than landmarks would. It needs the lock.
func (m *metric) worthKeeping(h *hubs) bool {
	if h.tooLong || m.landmarks == nil {
		return false
	}
	usual := m.landmarks.wear.usual()
	return usual == 0 || h.work-h.built+h.wear.total < h.built/2+h.wear.searches*usual
}

func (m *metric) giveUpHubs() {
	u := &m.upkeep
	m.hubs, u.useless = nil, min(u.useless+1, 4)
	u.unlabelled.Store(-hubsPrice(m.graph) << (2 * u.useless))
}
