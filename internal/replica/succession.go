package replica

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/pace"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// measure works out how near the controller is to a quorum.
func (r *Replica) measure() {
	w, roster := &r.monitor, r.roster()
	var peers pace.Peers
	for _, id := range r.core.Others() {
		peers = append(peers, r.peer(id).Health)
	}
	w.trip = peers.Trip(roster.Quorum())
	w.claim = uint32(peers.Claim(roster.Quorum()).Microseconds()) //nolint:gosec // An answer counts for a few promises at most.
	w.far = peers.Far(roster.Quorum(), roster.F(), r.limits.RoundTrip/5)
}

// passes returns how many of the next terms to complain about along with this one, so that a row of dead leaders costs one
// deadline. Those that call themselves far are passed over too, unless nobody else is left, and so are those that
// gave a late leader more time by withholding their acks. No term ends for either reason.
func (r *Replica) passes() uint64 {
	// These could not open a term. One that stopped with the leader may have spoken a little later.
	h := r.hearing()
	unfit := r.peersThat(func(p *peer) bool { return r.lied(p) || !p.voting || h.Missed(&p.Contact) || h.Deaf(&p.Contact) })
	// If no quorum is left, the fault is more likely here. Liars could keep such complaints, and use them later.
	if r.core.Leader() == 0 || !r.monitor.judge.Heeds() || r.roster().N()-len(unfit) < r.roster().Quorum() {
		return 0
	}
	var fallback uint64
	for passed, found := uint64(0), false; ; passed++ {
		switch next := r.roster().Leader(r.core.Term() + 1 + passed); {
		case next == r.core.Leader():
			return fallback
		case slices.Contains(unfit, next):
		case !r.far(next) && !r.lanes.Shirks(next):
			return passed
		case !found:
			fallback, found = passed, true
		}
	}
}

// far goes by a member's own word, so all agree on an honest one, and a liar can give up only its own turn.
func (r *Replica) far(id ident.Member) bool {
	if id == r.self.ID {
		return r.monitor.far
	}
	return r.peer(id).far
}
