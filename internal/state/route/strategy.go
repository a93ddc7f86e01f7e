package route

// run finds the weight of a question's route, and reports whether there is one.
func (s *search) run(q question) bool {
	m := s.metric
	if m.landmarks != nil && m.landmarks.islands.separate(q) {
		return false
	}
	labelled := m.suitsHubs(q)
	telling, work, done := s.usual, int64(0), false
	if labelled {
		s.byHubs.aim(m.hubs, q)
		s.start(q, &s.byHubs)
		done = s.dive(max(minDive, 2*m.hubs.wear.usual()))
		work = s.work() + s.byHubs.work
	}
	if !done {
		s.byLandmarks.aim(m.landmarks, q)
		s.start(q, &s.byLandmarks)
		s.meet()
		if work += s.work(); s.doubts == nil && m.landmarks != nil && s.best >= unreached {
			m.chargeSplit(s.work())
		} else if telling || m.landmarks == nil {
			m.chargeLandmarks(s.work())
		}
	}
	if labelled && telling {
		m.chargeHubs(work)
	}
	return s.best < unreached
}

// minDive is the work after which a search by hub labels may be given up for one by landmarks.
const minDive = 60_000

// suitsHubs reports whether a search should begin with hub labels. It needs the read lock.
func (m *metric) suitsHubs(q question) bool {
	h := m.hubs
	if h == nil {
		return false
	}
	// New landmarks serve a few searches first, to show what the labels have to beat. Under a policy the
	// labels must first read every waypoint's list.
	usual, waypoints := m.landmarks.wear.usual(), 0
	for _, role := range q.via {
		waypoints += len(h.waypoints[role])
	}
	return usual > 0 && int64(waypoints*h.listed/len(h.lists)) <= usual
}
