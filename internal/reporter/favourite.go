package reporter

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/ident"
)

const (
	// HedgeAfter is how long the favourite home has a report to itself, and so the most that a lying
	// one can delay it. It is above a healthy cluster's 99th percentile.
	HedgeAfter = 70 * time.Millisecond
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
// fake it, which wins it no more than a head start of HedgeAfter.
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

// won notes that a home gave the first receipt for a report, which took that long. A favourite loses
// its place to a farther home only by being late, since one close race says little.
func (hs *homeSet) won(winner *home, took time.Duration) {
	favourite := hs.find(hs.favourite)
	if !slices.Contains(hs.convicted, winner.id) && (favourite == nil || took >= HedgeAfter || !favourite.nearerThan(winner)) {
		hs.favourite = winner.id
	}
}

// headStart returns when the homes other than the favourite get the window, or zero if that is now.
// A favourite that is gone, has refused, or will not take the whole window has no head start.
func (m *Machine) headStart(favourite *home) time.Time {
	window := m.stream.window
	if favourite == nil || len(window) > favourite.limit || m.now.Before(favourite.pausedUntil) ||
		favourite.distance == 0 && window[0].at.Seq%RaceEvery == 0 {
		return time.Time{}
	}
	if at := window[0].signedAt.Add(HedgeAfter); m.now.Before(at) {
		return at
	}
	return time.Time{}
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
			if at := window[0].signedAt.Add(time.Duration(others+2-firstHomes) * HedgeAfter); many && others >= firstHomes && m.now.Before(at) {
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
		m.out.Send = append(m.out.Send, Envelope{h.id, window[h.sent].message})
		m.observer.Sent(h.id, window[h.sent].at)
	}
}
