package rescue

import (
	"errors"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestADraftDoubtsAnEarlierSealByHand(t *testing.T) {
	s := newSite(t)
	must.Get(s.folders[4].Seal("FIRST"))
	_, _, err := s.lossless(s.backups(survivors...), 0)
	wantError(t, err, "c4 is also sealed by hand")
	must.Get(s.folders[4].Abandon("FIRST"))
	_, _, err = s.lossless(s.backups(survivors...), 0)
	must.Pass(t, err)
}

func TestAVersionPastALosslessOrderLiftsItsSeals(t *testing.T) {
	s := newSite(t)
	order, _ := s.running()
	must.Pass(t, s.promise(order, 7))
	begun := s.begun(order.Change)
	for _, order.Overtaking = range []*pb.Testimony{{Newest: s.Head.Certificate}, {Changes: begun, Newest: begun[0].GetRecovery().First}} {
		wantError(t, s.folders[7].Release(order), "it takes 3")
	}
	order.Overtaking = &pb.Testimony{Newest: s.Next(1, 1).Head.Certificate}
	must.Pass(t, s.folders[7].Release(copyOf(order)))
}

func TestADamagedSealCostsOnlyTheMemory(t *testing.T) {
	s := newSite(t)
	f := s.folders[4]
	must.Pass(t, vfs.WriteBytes(f.Disk, f.Dir+"/seal", nil))
	open, _, err := f.Open()
	must.Pass(t, err)
	must.Pass(t, open.Close())
	if held := s.held(4); held.Memory.Lost == "" || held.Seal != "" {
		t.Errorf("it has the seal %q and the memory %v", held.Seal, held.Memory)
	}
}

func TestKeysThatCameAndWentInLostChangesAreRemembered(t *testing.T) {
	s := newSite(t)
	pager := keys.Generate[keys.OnCall]().Public().Bytes()
	enrol := &pb.PlanEdit{Access: []*pb.PlanAccess{{Key: pager, Role: plan.OnCall, Name: "pager"}}}
	came, went := s.change(enrol, false), s.change(&pb.PlanEdit{Access: []*pb.PlanAccess{{Key: pager}}}, false)
	salvage := must.Get(Gather(recovery, s.Lineage, s.evidence(survivors...), came, went))
	_, start, err := salvage.Draft(s.keeping(salvage, 6, 7), true, now)
	must.Pass(t, err)
	_, err = start.Head.View.Plan().NewChange(enrol, "")
	wantError(t, err, "was removed")
}

func TestASecondOrderKeepsTheInterimVersion(t *testing.T) {
	s := newSite(t)
	for range 2 {
		order, view := s.running()
		s.decide(order, survivors...)
		for _, f := range s.folders {
			must.Pass(t, errors.Join(f.SealFor(order), f.Recover(order, view, false)))
		}
	}
	if shown := must.Get(s.folders[4].Interim(s.held(4).State)); shown.Header != s.Head.Header {
		t.Errorf("it shows version %d", shown.Header.Version())
	}
}

func TestAfterALossOnlyASurvivorShowsItsVersionMeanwhile(t *testing.T) {
	s := newSite(t)
	salvage := must.Get(Gather(recovery, s.Lineage, s.evidence(6, 7)))
	order, view, err := salvage.Draft(s.keeping(salvage, 5, 6, 7), true, now)
	must.Pass(t, errors.Join(err, order.Sign(s.Operators[0]), order.Sign(s.Operators[1])))
	s.decide(order, 6, 7)
	for id, want := range map[ident.Member]bool{5: false, 6: true} {
		f := s.folders[id]
		must.Pass(t, f.Recover(order, view, true))
		if shown := must.Get(f.Interim(s.held(id).State)); (shown.Header == s.Head.Header) != want {
			t.Errorf("c%d shows version %d", id, shown.Header.Version())
		}
	}
}

// The five may have been cut off and saved that version, or a thief may have signed it since. The bytes are the same.
func TestFiveRemovedKeysVoidTheirOrderOnlyUntilTheNextRoster(t *testing.T) {
	s := newSite(t)
	salvage := must.Get(Gather(recovery, s.Lineage, s.evidence(6, 7)))
	order, start, err := salvage.Draft(s.keeping(salvage, 6, 7), true, time.UnixMicro(s.Head.Header.Time))
	must.Pass(t, errors.Join(err, order.Sign(s.Operators[0]), order.Sign(s.Operators[1])))
	recovered := must.Get(order.Signed())
	late := &pb.Testimony{Newest: s.Pause(time.Second).Head.Certificate}
	if recovered.Judge(late) == nil {
		t.Error("a version is lost with nobody's consent")
	}
	s.Lineage, s.Head = recovered, start.Head
	s.Remove(7)
	if _, loss := s.Lineage.Outlived(late); s.Lineage.Judge(late) != nil || loss == nil {
		t.Error("after the next change of members, it must raise an alert and halt nobody")
	}
}

func TestTheInterimVersionIsNotShownOnceABlockHasFollowed(t *testing.T) {
	for name, later := range map[string]func(*site){
		"a change of members": func(s *site) { s.Remove(7) },
		"another recovery":    func(s *site) { s.Recover(s.Commit().Head.View) },
		"a damaged snapshot":  func(s *site) { s.Head, _, _ = s.Genesis() },
	} {
		s := newSite(t)
		before, f := s.held(4).State, s.folders[4]
		order, _ := s.running()
		s.Recover(s.Head.View)
		must.Pass(t, f.keepInterim(order, before, s.Lineage))
		later(s)
		if shown := must.Get(f.Interim(durable.State{Head: s.Head, Lineage: s.Lineage})); shown.View != nil {
			t.Errorf("after %s it shows version %d", name, shown.Header.Version())
		}
	}
}

func TestARecoveryFromAnEpochWithNoBlockShowsTheVersionThatBeganIt(t *testing.T) {
	s := newSite(t)
	order, _ := s.running()
	last, _ := s.Remove(1)
	before, f := durable.State{Head: s.Head, Lineage: s.Lineage}, s.folders[4]
	s.Recover(s.Head.View)
	must.Pass(t, f.keepInterim(order, before, s.Lineage))
	if shown := must.Get(f.Interim(durable.State{Head: s.Head, Lineage: s.Lineage})); shown.Header != last.Head.Header {
		t.Errorf("it shows version %d", shown.Header.Version())
	}
}
