package replica

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/pace"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// measure works out how near the controller is to a quorum.
func (m *monitor) measure() {
	roster := m.roster()
	var peers pace.Peers
	for _, id := range m.core.Others() {
		peers = append(peers, m.peers.of(id).Health)
	}
	m.trip = peers.Trip(roster.Quorum())
	m.claim = uint32(peers.Claim(roster.Quorum()).Microseconds()) //nolint:gosec // An answer counts for a few promises at most.
	m.far = peers.Far(roster.Quorum(), roster.F(), m.limits.RoundTrip/5)
}

// passes returns how many of the next terms to complain about along with this one, so that a row of dead leaders costs one
// deadline. Those that call themselves far are passed over too, unless nobody else is left, and so are those that
// gave a late leader more time by withholding their acks. No term ends for either reason.
func (m *monitor) passes() uint64 {
	// These could not open a term. One that stopped with the leader may have spoken a little later.
	h := m.hearing()
	unfit := m.peers.that(func(p *peer) bool { return m.peers.lied(p) || !p.voting || h.Missed(&p.Contact) || h.Deaf(&p.Contact) })
	// If no quorum is left, the fault is more likely here. Liars could keep such complaints, and use them later.
	if m.core.Leader() == 0 || !m.judge.Heeds() || m.roster().N()-len(unfit) < m.roster().Quorum() {
		return 0
	}
	var fallback uint64
	for passed, found := uint64(0), false; ; passed++ {
		switch next := m.roster().Leader(m.core.Term() + 1 + passed); {
		case next == m.core.Leader():
			return fallback
		case slices.Contains(unfit, next):
		case !m.isFar(next) && !m.lanes.Shirks(next):
			return passed
		case !found:
			fallback, found = passed, true
		}
	}
}

// isFar goes by a member's own word, so all agree on an honest one, and a liar can give up only its own turn.
func (m *monitor) isFar(id ident.Member) bool {
	if id == m.self.ID {
		return m.far
	}
	return m.peers.of(id).far
}
