package route

import "math/rand/v2"

// Prepare does ahead of the first question what that would otherwise set off: it brings the weights or the lower
// bounds up to this version, and builds those that have never been built. Searches go on meanwhile.
func (r *Router) Prepare() {
	if r.whole.weights() != nil {
		return
	}
	m := r.whole.lockMetric()
	u, admitted := &m.upkeep, m.admitted
	unguided, unlabelled := m.landmarks == nil, m.hubs == nil && u.useless == 0
	m.mu.RUnlock()
	if !unlabelled || u.buildingHubs.Swap(true) {
		return
	}
	defer u.buildingHubs.Store(false)
	if unguided {
		if u.buildingLandmarks.Swap(true) {
			return
		}
		m.renewLandmarks()
		u.buildingLandmarks.Store(false)
		r.rehearse(m, admitted)
	}
	if m.mayHaveHierarchy() {
		m.renewHubs()
		r.rehearse(m, admitted)
	}
}

func (m *metric) mayHaveHierarchy() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return !m.landmarks.weak
}

// rehearse shows new bounds what work is usual at the version that they were built for. Otherwise they
// would learn it from their first readers, by when the network may be quite another. It leaves that to
// the readers once they have moved the metric on.
func (r *Router) rehearse(m *metric, admitted uint64) {
	rng, n := rand.New(rand.NewPCG(0, 0)), r.graph.size()
	for range min(n, usualSearches) {
		m.mu.RLock()
		moved := m.admitted != admitted
		if m.mu.RUnlock(); moved {
			return
		}
		r.Route(rng.Uint32N(n), rng.Uint32N(n))
	}
}
