package reporter

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

const (
	// A switch that has waited for scoutAfter times the favourite's head start tries a scout. Each further one is given twice as long, up to scoutLimit.
	scoutAfter, scoutLimit = 4, 40 * time.Second
	// It waits for bootScoutAfter until a boot has settled, or is bootLasts old. A whole network may be booting with it.
	bootScoutAfter, bootLasts = 5 * time.Second, 30 * time.Second
	// lonelyAfter is the longest that a switch with no connection waits for the next, even with nothing to report.
	// It may have slept through the replacement of all its homes.
	lonelyAfter = 5 * time.Second
	// refusalHolds outlasts the pause after which a busy home is asked again.
	refusalHolds = 2 * busyLimit
	// scoutStays is how long a scout is kept for being the favourite, as the homes will probably fail the next report too.
	scoutStays = time.Minute
)

// scouting is the search among the controllers that are not homes. Only a receipt ends it, since a home
// that seems well may be lying, or behind a proxy that passes nothing on. It costs a crowded cluster
// little: a controller lets a scout's call in only when it could serve the switch at once.
type scouting struct {
	// member is the scout, or 0. It was chosen at that time.
	member ident.Member
	at     time.Time
	// tries counts the scouts of the present wait.
	tries int
}

// waitingSince returns since when the switch has waited for a controller, or zero if it does not.
func (m *Machine) waitingSince() time.Time {
	if window := m.stream.window; len(window) > 0 {
		return window[0].SignedAt
	}
	return m.homes.blockedSince
}

// blocked reports whether the switch would sign a report, if only a home would take it.
func (m *Machine) blocked() bool {
	return !m.stream.enrolled || (len(m.ports.queue) > 0 || !m.flows.idle()) && m.room() == 0
}

// scoutAt returns when to try the next scout, or zero.
func (m *Machine) scoutAt() (at time.Time) {
	hs := &m.homes
	if since := m.waitingSince(); !since.IsZero() {
		patience := scoutAfter * hs.choice.patience.usual()
		if !hs.loaded {
			patience = bootScoutAfter
		}
		at = latest(since, hs.scout.at).Add(doubled(patience, hs.scout.tries, scoutLimit))
		at = latest(at, m.refusedAt().Add(refusalHolds))
		if hs.scout.member != 0 {
			if stale := m.staleAt(); since.Sub(stale) < refusalHolds {
				at = latest(at, latest(stale, hs.scout.at).Add(refusalHolds))
			}
		}
	}
	if !hs.lonelySince.IsZero() {
		at = earliest(at, latest(hs.lonelySince, hs.scout.at).Add(lonelyAfter))
	}
	return at
}

// refusedAt returns the last time since which every home has refused a report, if they include an honest one. The switch
// is then known to be heard, and a scout would only add to the cluster's trouble.
func (m *Machine) refusedAt() time.Time {
	all := m.homes.all
	if len(all) <= m.lineage.Roster().F() {
		return time.Time{}
	}
	return slices.MinFunc(all, func(a, b *home) int { return a.strainedAt.Compare(b.strainedAt) }).strainedAt
}

// staleAt returns the last time since which f controllers other than the scout have spoken of being stale, or zero. Either
// they are all the faults that there may be, and one scout is as good as the next, or there is an outage, in which none helps.
func (m *Machine) staleAt() time.Time {
	var times []time.Time
	for _, h := range m.homes.all {
		if h.id != m.homes.scout.member && !h.staleAt.IsZero() {
			times = append(times, h.staleAt)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	if i := len(times) - m.lineage.Roster().F(); i >= 0 && i < len(times) {
		return times[i]
	}
	return time.Time{}
}

func (m *Machine) tickScout() {
	hs, scout := &m.homes, &m.homes.scout
	hs.loaded = m.stream.booted && (hs.loaded || m.settled() || m.now.Sub(m.stream.bootedAt) > bootLasts)
	if !m.blocked() {
		hs.blockedSince = time.Time{}
	} else if hs.blockedSince.IsZero() {
		hs.blockedSince = m.now
	}
	switch {
	case m.due(m.scoutAt()):
		*scout = scouting{m.nextScout(), m.now, scout.tries + 1}
		m.chooseHomes()
	case m.stream.booted && m.waitingSince().IsZero():
		if scout.tries = 0; scout.member != 0 && !m.needsScout() {
			scout.member = 0
			m.chooseHomes()
		}
	}
}

// needsScout reports whether a switch that waits for nothing keeps its scout.
func (m *Machine) needsScout() bool {
	hs := &m.homes
	return !slices.ContainsFunc(hs.all, func(h *home) bool { return h.id != hs.scout.member }) ||
		hs.choice.favourite == hs.scout.member && m.now.Sub(hs.scout.at) < scoutStays
}

// nextScout takes the controllers that are not homes in turn, so that a sole survivor is sure to be
// found. Each search starts at a random one.
func (m *Machine) nextScout() ident.Member {
	members, homes := m.lineage.Roster().Members, m.ownHomes()
	i := slices.IndexFunc(members, func(c cert.Member) bool { return c.ID == m.homes.scout.member })
	if i < 0 {
		i = m.random.IntN(len(members))
	}
	for {
		if i = (i + 1) % len(members); !slices.Contains(homes, &members[i]) {
			return members[i].ID
		}
	}
}
