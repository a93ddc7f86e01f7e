package rescue

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/setup/desk"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Whoever has seen a signed order can put it in its evidence. A draft goes on only from those that the evidence shows to be in force.

// maxPledges bounds the orders that a draft checks for one source.
const maxPledges = 64

// inForce returns a function that cuts a lineage back to what all the evidence together shows to be in force.
func inForce(sources []snapshot.Snapshot, receipts []desk.Receipt) func(*cert.Lineage) *cert.Lineage {
	certificates := certificatesIn(sources, receipts)
	return func(l *cert.Lineage) *cert.Lineage {
		for _, source := range sources {
			l = l.Decide(source.Lineage.Decision())
		}
		return l.InForce(certificates...)
	}
}

// heedOrders returns the backups without the orders that may have been abandoned. One that claims to have entered such an order is
// no survivor, since it has dropped its last votes. An order that the operators' own trust file names stays, as a doubt.
func (s *Salvage) heedOrders(backups map[string]snapshot.Snapshot, receipts []desk.Receipt) map[string]snapshot.Snapshot {
	proved, heeded := inForce(slices.Collect(maps.Values(backups)), receipts), map[string]snapshot.Snapshot{}
	trusted := s.Lineage.Roster()
	unproved := proved(s.Lineage).Roster() != trusted
	for name, b := range backups {
		l := proved(b.Lineage)
		if claimed := b.Lineage.Roster(); l.Roster() != claimed && !s.Lineage.Knows(claimed.Hash[:]) {
			own := func(p *pb.Pledge) bool { return store.ByHand(p) && p.Token == b.Seal && p.Order == nil }
			b.Pledges = slices.DeleteFunc(slices.Clone(b.Pledges), own) // It would pass for another recovery's.
			b.Seal = ""
		}
		unproved = unproved && !l.Knows(trusted.Hash[:])
		b.Lineage = l
		heeded[name] = b
	}
	if unproved {
		s.doubt(fmt.Sprintf("the trust file ends with the order for epoch %d, and nothing shows that it was carried out", trusted.Epoch))
	}
	return heeded
}

// doubtPledges looks for an order that a survivor is sealed for, and that may be in force out of the desk's reach. The new
// order stands for its withdrawal only if it rests on so many of its panel as would have to renounce it.
func (s *Salvage) doubtPledges(sources []snapshot.Snapshot, locks []lock) {
	for _, source := range sources {
		for _, p := range source.Pledges[max(len(source.Pledges)-maxPledges, 0):] {
			if m := s.Lineage.Roster().Member(source.Member); m != nil && store.ByHand(p) && p.Token != source.Seal &&
				source.Lineage.Roster().LastRecovery == s.Lineage.Roster().LastRecovery {
				s.doubt(fmt.Sprintf("%s is also sealed by hand for recovery %.16q, whose order may be in force elsewhere "+
					"(if it was applied nowhere, run 'cairnctl recover unseal --abandon --for' with that name, and seal again)", m.Name, p.Name))
			}
			if !p.Promised || p.Change.GetRecovery() == nil {
				continue
			}
			signed, err := s.Lineage.Follow(p.Change)
			if err != nil || slices.ContainsFunc(locks, func(l lock) bool { return l.final() && signed.Spares(l.Header) != nil }) {
				continue // The old cluster has gone on, so it is void.
			}
			earlier := &Order{Lineage: s.Lineage, Roster: signed.Roster(), Change: p.Change}
			standsAside := func(id ident.Member) bool {
				return s.Survivors[id] != "" && !slices.ContainsFunc(sources, func(b snapshot.Snapshot) bool {
					return b.Member == id && earlier.PledgeIn(b).GetStance() == pb.Stance_STANCE_CONSENTED
				})
			}
			if !ousted(earlier.Panel(), standsAside) {
				s.doubt(fmt.Sprintf("survivors are sealed for recovery %.12s, which may be in force elsewhere, and should be applied or withdrawn first", earlier.Digest()))
			}
		}
	}
}
