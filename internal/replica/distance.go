package replica

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// measure works out how near the controller is to a quorum.
func (r *Replica) measure() {
	w, roster := &r.monitor, r.roster()
	w.trip = r.peers.trips.Quorum(r.core.Others(), roster.Quorum())
	w.claim = uint32(w.distances.Claim(roster.Quorum()).Microseconds()) //nolint:gosec // An answer counts for a few promises at most.
	w.far = w.distances.Far(roster.Quorum(), roster.F(), r.limits.RoundTrip/5)
}

// givesWay reports whether a leader should resign for one that is nearer to a quorum. It first sees out the
// fault that brought it into office: it has led for a while, and all its peers vote.
func (r *Replica) givesWay() bool {
	const settling = 4
	return r.monitor.far && r.awake-r.monitor.began > settling*r.limits.Promise && !r.status.Surge &&
		!slices.ContainsFunc(r.core.Others(), func(id ident.Member) bool { p := r.peer(id); return !p.voting || r.silent(p) || r.lied(p) })
}
