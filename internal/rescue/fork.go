package rescue

import (
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
)

// doubtForks looks for proof that the log has forked since the last recovery. A liar could forge one with retired keys, so
// such a proof counts only if more hold it than may lie.
func (s *Salvage) doubtForks(sources []snapshot.Snapshot) {
	newest, holders := s.Lineage.Roster(), map[ident.Member]bool{}
	for _, source := range sources {
		fork := source.Memory.GetFork()
		claimed, _ := cert.ParseHeader(fork.GetOne().GetHeader()) // A malformed one has no epoch.
		roster := s.Lineage.At(claimed.Epoch)
		if roster == nil || roster.Epoch < newest.LastRecovery {
			continue
		}
		one, oneErr := roster.VerifyCommit(fork.GetOne())
		other, otherErr := roster.VerifyCommit(fork.GetOther())
		if oneErr != nil || otherErr != nil || !cert.Conflict(&one, &other) {
			continue
		}
		holders[source.Member] = true
		if newest.Stands(roster, fork.One) && newest.Stands(roster, fork.Other) || len(holders) > min(s.Liars, newest.F()) {
			s.doubt("a controller has seen the log fork, and an order keeps only one branch")
		}
	}
}
