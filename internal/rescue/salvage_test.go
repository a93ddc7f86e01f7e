package rescue

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// accepted returns the lineage after an order that the operators have signed whatever it loses.
func (s *site) accepted(salvage *Salvage) *cert.Lineage {
	order, _, err := salvage.Draft(withoutDC1(salvage), true, now)
	must.Pass(s.t, err)
	must.Pass(s.t, errors.Join(order.Sign(s.Operators[0]), order.Sign(s.Operators[1])))
	return must.Get(order.Signed())
}

func TestAnOldCopyOfAFolderIsNoSurvivor(t *testing.T) {
	for name, goOn := range map[string]func(*site){
		"its vote is in another's lock": func(s *site) { s.reach(s.Next(1, 1), committed, 5, 6) },
		"it has rejoined since": func(s *site) {
			rejoin := &pb.Rejoin{Member: 4, Replaces: s.Plan.Roster().Member(4).FirstIncarnation, Incarnation: 9}
			step := s.Commit(evidence.SignRejoin(s.Plan.Cluster(), s.Signer(4).Key, rejoin))
			s.reach(step, committed, 4, 5, 6)
		},
	} {
		s := newSite(t)
		goOn(s)
		salvage := s.gather(4, 5, 6)
		if len(salvage.Survivors) != 2 || len(salvage.Doubts) != 1 || !strings.Contains(salvage.Doubts[0], "sealed for c4)") {
			t.Errorf("%s: the survivors are %v, and the doubts %q", name, salvage.Survivors, salvage.Doubts)
		}
	}
}

func TestNoRivalOfALockedBlockVerifiesAfterALoss(t *testing.T) {
	s := newSite(t)
	final := s.Head
	step := s.Next(2, 2)
	s.reach(step, locked, 4, 5)
	s.Head, s.Term = final, 2
	rival := s.Next(1, 1) // Only the lost controllers saw the next term.

	salvage := s.gather(4, 5)
	lineage := s.accepted(salvage)
	if _, err := lineage.VerifyCommit(rival.Head.Certificate); err == nil {
		t.Error("a block that the recovery does not hold still verifies")
	}
	if _, err := lineage.VerifyCommit(final.Certificate); err != nil || salvage.View.Root() != step.Head.Header.Root {
		t.Errorf("the recovery keeps less than it could: %v", err)
	}
}

func TestAMissedChangeOfMembersKeepsNoLostVersionAlive(t *testing.T) {
	s := newSite(t)
	lost := s.Next(2, 2)
	last, change := s.Remove(1)
	s.vote(last)
	s.store(4, &pb.Record{Kind: &pb.Record_Epoch{Epoch: change}})
	if _, err := s.accepted(s.gather(survivors...)).VerifyCommit(lost.Head.Certificate); err == nil {
		t.Error("the first lost version still verifies")
	}
}

func TestNoFileSetsTheTimeOfAnAnchor(t *testing.T) {
	s := newSite(t)
	last, _ := s.Remove(1)
	s.reach(last, committed, survivors...)
	files := s.backups(survivors...)
	for _, id := range []ident.Member{4, 7} { // Whichever end the files are read from.
		name := s.Plan.Roster().Member(id).Name
		file := files[name]
		file.Head.Header.Time += time.Hour.Microseconds()
		file.Head.View = file.Head.View.At(file.Head.View.Version(), file.Head.Header.Time)
		files[name] = file
	}
	if off := must.Get(Gather(recovery, s.Cluster.Lineage(), files)).View.Time() - last.Head.Header.Time; off != 0 {
		t.Errorf("the recovery is dated %d µs late", off)
	}
}
