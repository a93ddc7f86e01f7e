package rescue

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/desk"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The branch of the old disks is of the later term, and so has the highest lock.
func TestAfterAForkTheBranchWithTheReceiptedChangeIsKept(t *testing.T) {
	s := newSite(t)
	shared := s.Head
	change := must.Get(s.Sign(shared.View.Plan(), &pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5001}}))
	changed := s.Commit(change.Entry())
	newest := s.Commit()
	s.reach(changed, committed, 4, 5)
	s.reach(newest, committed, 4, 5)
	s.Head, s.Term = shared, 2
	rival := s.Commit()
	s.reach(rival, committed, 6, 7)
	backups, lineage := s.backups(survivors...), s.Cluster.Lineage()

	receipt := desk.Receipt{Lineage: lineage, Certificate: changed.Head.Certificate, Header: changed.Head.Header, Change: change}
	salvage := must.Get(Gather(recovery, lineage, backups, receipt))
	if salvage.Source.Head.Header != newest.Head.Header || len(salvage.Lost) > 0 {
		t.Errorf("it keeps %v, and loses %d changes", salvage.Source.Head.Header.Mark(), len(salvage.Lost))
	}
	if len(salvage.Doubts) == 0 || !strings.Contains(salvage.Doubts[0], "another branch") {
		t.Errorf("the doubts are %q", salvage.Doubts)
	}
	if kept := must.Get(Gather(recovery, lineage, backups)).Source.Head.Header; kept != rival.Head.Header {
		t.Errorf("with no receipt it keeps %v", kept.Mark())
	}
}

func TestADraftHeedsATrueForkOfAnyEpochAndNoFeignedOne(t *testing.T) {
	s := newSite(t)
	shared := s.Head
	rival := s.Commit().Head.Certificate
	s.Head = shared
	forks := func(fork *pb.Fork) bool {
		evidence := s.evidence(survivors...)
		evidence["c6"].Memory.Fork, evidence["c7"].Memory.Fork = fork, fork
		return strings.Contains(strings.Join(must.Get(Gather(recovery, s.Lineage, evidence)).Doubts, ";"), "fork")
	}
	if forks(&pb.Fork{One: shared.Certificate}) || forks(&pb.Fork{One: shared.Certificate, Other: rival}) {
		t.Error("blocks of one log pass for a fork")
	}
	last, _ := s.Remove(1)
	s.reach(last, committed, survivors...)
	if !forks(&pb.Fork{One: rival, Other: last.Head.Certificate}) {
		t.Error("a fork of the epoch before is passed over")
	}
}
