package rescue

import (
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/setup/desk"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// certificatesIn returns all that the evidence offers as a lock or as final, unverified.
func certificatesIn(sources []snapshot.Snapshot, receipts []desk.Receipt) (all []*pb.Certificate) {
	for _, source := range sources {
		fork := source.Memory.GetFork()
		all = append(all, source.Lock, source.Head.Certificate, fork.GetOne(), fork.GetOther())
	}
	for _, r := range receipts {
		all = append(all, r.Certificate)
	}
	return all
}

// preferReceipted goes on from a lower lock than the top one if that loses fewer changes of the plan, and returns the index of the one that it keeps.
// Only after a fork can one. The branch that old disks began is then of the later term, and switches report again what the operators cannot.
func (s *Salvage) preferReceipted(sources []snapshot.Snapshot, locks []lock, top int, receipts []desk.Receipt) int {
	lost := func(v *view.View) (n int) {
		for _, r := range receipts {
			if !s.Lineage.GivenUp(r.Header) && lacks(v.Plan().Head(), r.Change) {
				n++
			}
		}
		return n
	}
	kept, records := top, blocksOf(s.Lineage, sources)
	for i := top + 1; top >= 0 && i < len(locks) && lost(s.View) > 0; i++ {
		if l := locks[i]; l.Header != locks[i-1].Header && l.NextRoster.IsZero() {
			if v := build(s.Lineage, sources, records, l.Header); v != nil && lost(v) < lost(s.View) {
				s.take(l, v)
				kept = i
			}
		}
	}
	if kept != top {
		s.doubt(fmt.Sprintf("block %d of term %d is of another branch, which lacks changes of the plan that have receipts", locks[top].Height, locks[top].Term))
	}
	return kept
}

// account holds the view against what is known to be saved. The highest lock holds all of that unless more have
// lied, or lost their memory unawares, than the cluster can bear.
func (s *Salvage) account(sources []snapshot.Snapshot, locks []lock, receipts []desk.Receipt) {
	kept := s.Source.Head
	if i := slices.IndexFunc(locks, func(l lock) bool { return l.certificate != nil && l.final() && l.Version() > kept.Header.Version() }); i >= 0 && len(s.Doubts) == 0 {
		s.Doubts = append(s.Doubts, fmt.Sprintf("version %d is certified, and the highest prepare certificate leads only to version %d", locks[i].Version(), kept.Header.Version()))
	}
	for _, source := range sources {
		if v := s.Lineage.Judge(source.Memory.GetFork().GetVoids()); v != nil && v.Rival != nil {
			s.Supersede(v.Rival)
		} else if v != nil {
			s.doubt(v.Err.Error())
		}
	}
	for _, r := range receipts {
		_, rival := s.Lineage.Join(r.Lineage)
		if rival != nil {
			s.Supersede(r.Lineage)
		}
		overtook := s.Lineage.Suspects(&pb.Testimony{Newest: r.Certificate}) // The last order lost it, with nobody's consent.
		if rival != nil || overtook || !s.Lineage.GivenUp(r.Header) && lacks(kept.View.Plan().Head(), r.Change) {
			s.forgo(r)
		}
	}
	if len(s.Lost) > 0 {
		s.Doubts = append(s.Doubts, fmt.Sprintf("the view lacks %d of the changes of the plan that have receipts", len(s.Lost)))
	}
}

// forgo notes that the order loses what a receipt shows.
func (s *Salvage) forgo(r desk.Receipt) {
	if s.lostAt = max(s.lostAt, r.Header.Time); r.Change != nil {
		s.Lost = append(s.Lost, r.Change)
	} else {
		s.doubt(fmt.Sprintf("version %d of epoch %d is certified, and is no part of the history that the order keeps", r.Header.Version(), r.Header.Epoch))
	}
}

// Supersede has the order end a rival history too, so that those who have followed that can cross. All that it saved is lost.
func (s *Salvage) Supersede(rival *cert.Lineage) {
	s.Rivals = append(s.Rivals, rival)
	s.doubt(fmt.Sprintf("a rival history has reached epoch %d, and the order keeps none of it", rival.Roster().Epoch))
}

func (s *Salvage) doubt(why string) {
	if !slices.Contains(s.Doubts, why) {
		s.Doubts = append(s.Doubts, why)
	}
}

// lacks reports whether a plan is from before a change, or has another in its place.
func lacks(head *plan.Head, c *plan.Change) bool {
	if c == nil {
		return false
	}
	tip := head.Tip(c.OnCall)
	return tip.Serial <= c.Follows.Serial || !c.OnCall && tip.Serial == c.Follows.Serial+1 && tip.Hash != c.Digest()
}

// witnessedIn returns the true votes that the sources hold of their peers.
func witnessedIn(roster *cert.Roster, sources []snapshot.Snapshot) (votes []*pb.Vote) {
	for _, source := range sources {
		witnessed := source.Memory.GetWitnessed()
		for _, v := range witnessed[:min(len(witnessed), cert.MaxMembers)] {
			if roster.VerifyVote(v) == nil {
				votes = append(votes, v)
			}
		}
	}
	return votes
}
