package reporter

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/ident"
)

const (
	// RaceEvery says how often a report goes to every home at once while the favourite's distance is
	// unknown, so that the quickest takes its place.
	RaceEvery = 4
	// firstHomes is how many homes a race or a hedge reaches at once, which is all of them with seven
	// controllers. One more is tried after each further HedgeAfter, since every copy is forwarded to the leader.
	firstHomes = 3
	// sameSite is the largest difference between two round trips that counts as none.
	sameSite = time.Millisecond
)

// Measured gives the shortest round trip that the connection to a controller has shown. A home may
// fake it, which wins it no more than the favourite's head start.
func (m *Machine) Measured(id ident.Member, roundTrip time.Duration) {
	if h := m.homes.find(id); h != nil {
		h.distance = roundTrip
	}
}

func (h *home) nearerThan(o *home) bool { return h.distance != 0 && h.distance+sameSite < o.distance }

// nearest returns the nearest home that is not convicted. Among equals it keeps the one given.
func (hs *homeSet) nearest(best *home) *home {
	for _, h := range hs.all {
		if h.nearerThan(best) && !slices.Contains(hs.convicted, h.id) {
			best = h
		}
	}
	return best
}

// won notes that a home gave the first receipt for a report. A favourite loses its place to a farther
// home only by being late, since one close race says little.
func (m *Machine) won(winner *home, r *report) {
	hs := &m.homes
	favourite, took := hs.find(hs.favourite), m.now.Sub(r.signedAt)
	var shared time.Duration
	if len(r.sentTo) >= min(m.lineage.Roster().F()+1, firstHomes) {
		shared = m.now.Sub(r.sentAt)
	}
	hs.patience.Answered(m.now, took, shared)
	if !slices.Contains(hs.convicted, winner.id) && (favourite == nil || took >= HedgeAfter || !favourite.nearerThan(winner)) {
		hs.favourite = winner.id
	}
}

func (m *Machine) countCrowded() {
	count := 0
	for _, h := range m.homes.all {
		if h.crowded {
			count++
		}
	}
	m.homes.patience.SetCrowded(count > m.lineage.Roster().F())
}

// headStart returns when the homes other than the favourite get the window, or zero if that is now.
// A favourite that is gone, has refused, or will not take the whole window has no head start.
func (m *Machine) headStart(favourite *home) time.Time {
	window := m.stream.window
	if favourite == nil || len(window) > favourite.limit || m.now.Before(favourite.pausedUntil) ||
		favourite.distance == 0 && window[0].at.Seq%RaceEvery == 0 {
		return time.Time{}
	}
	if at := m.hedgeTime(); m.now.Before(at) {
		return at
	}
	return time.Time{}
}

func (m *Machine) hedgeTime() time.Time {
	signed := m.stream.window[0].signedAt
	return signed.Add(m.homes.patience.Wait(signed))
}

func (m *Machine) sendReports() {
	window, hs := m.stream.window, &m.homes
	favourite := hs.find(hs.favourite)
	if hs.hedgeAt = (time.Time{}); len(window) > 0 {
		hs.hedgeAt = m.headStart(favourite)
	}
	if !hs.hedgeAt.IsZero() {
		// A nearer home gets a copy, with which it can win its place back.
		m.sendWindow(favourite)
		m.sendWindow(hs.nearest(favourite))
		return
	}
	many, others := m.lineage.Roster().F()+1 > firstHomes, 0
	for _, h := range hs.all {
		if h != favourite && len(window) > 0 && !m.now.Before(h.pausedUntil) {
			others++
			if at := m.hedgeTime().Add(time.Duration(others+1-firstHomes) * HedgeAfter); many && others >= firstHomes && m.now.Before(at) {
				hs.hedgeAt = earliest(hs.hedgeAt, at)
				continue
			}
		}
		m.sendWindow(h)
	}
}

// sendWindow sends a home the reports that it lacks and would take.
func (m *Machine) sendWindow(h *home) {
	if m.now.Before(h.pausedUntil) {
		return
	}
	window := m.stream.window
	for h.stale = false; h.sent < min(len(window), h.limit); h.sent++ {
		r := window[h.sent]
		if r.sentAt = m.now; !slices.Contains(r.sentTo, h.id) {
			r.sentTo = append(r.sentTo, h.id)
		}
		m.out.Send = append(m.out.Send, Envelope{h.id, r.message})
		m.observer.Sent(h.id, r.at)
	}
}
