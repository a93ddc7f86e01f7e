package rescue

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestASurvivorThatVotesDuringTheDraftIsAskedAgain(t *testing.T) {
	s := newSite(t)
	found := &Evidence{Trusted: s.Lineage, Backups: map[string]snapshot.Snapshot{}}
	answer := func(id ident.Member, witnessed ...*pb.Vote) {
		for _, held := range s.evidence(id) {
			held.Memory.Witnessed = witnessed
			found.renew(evidenceOf(s.Lineage.Roster().Member(id)), held)
		}
	}
	vote := func(id ident.Member) *pb.Vote {
		step := s.Next(1, 1)
		s.reach(step, prepared, id)
		return s.Vote(id, cert.Prepare, &step.Head.Header)
	}
	answer(4)
	answer(6)
	answer(5, vote(4))
	for _, m := range found.outdated() {
		answer(m.ID, vote(5))
	}
	if salvage := must.Get(found.Salvage(recovery)); len(salvage.Survivors) != 3 {
		t.Errorf("the survivors are %v: %q", salvage.Survivors, salvage.Doubts)
	}
}
