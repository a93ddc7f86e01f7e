package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/desk"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func copyOf(order *Order) *Order { return must.Get(ParseOrder(order.Bytes())) }

func atEach(ids []ident.Member, step func(ident.Member) error) (err error) {
	for _, id := range ids {
		err = cmp.Or(err, step(id))
	}
	return err
}

// promise, consent and renounce do what running controllers do at a desk's request.
func (s *site) promise(order *Order, ids ...ident.Member) error {
	return atEach(ids, func(id ident.Member) error {
		if held := s.held(id); !order.PledgeIn(held).GetPromised() {
			if err := order.MaySeal(held, now); err != nil {
				return err
			}
			must.Pass(s.t, s.folders[id].SealFor(order))
		}
		order.Promises[uint32(id)] = order.Promise(s.Controllers[id-1])
		return nil
	})
}

func (s *site) consent(order *Order, ids ...ident.Member) error {
	return atEach(ids, func(id ident.Member) error {
		return s.folders[id].Consent(order, s.held(id), s.Controllers[id-1], false)
	})
}

func (s *site) renounce(order *Order, ids ...ident.Member) error {
	must.Pass(s.t, order.Withdraw(s.Operators[0]))
	return atEach(ids, func(id ident.Member) error { return s.folders[id].Renounce(order, s.held(id), s.Controllers[id-1]) })
}

// evidence returns what running survivors give a desk.
func (s *site) evidence(ids ...ident.Member) map[string]snapshot.Snapshot {
	all := map[string]snapshot.Snapshot{}
	for _, id := range ids {
		held := s.held(id)
		held.Recovery, held.Seal = recovery, Running
		all[fmt.Sprint("c", id)] = held
	}
	return all
}

// lossless returns a signed order that keeps its survivors and replaces all others. It is drafted so long before now.
func (s *site) lossless(evidence map[string]snapshot.Snapshot, ago time.Duration) (*Order, snapshot.Snapshot, error) {
	salvage, err := Gather(recovery, s.Lineage, evidence)
	if err != nil {
		return nil, snapshot.Snapshot{}, err
	}
	var kept []uint32
	for id := range salvage.Survivors {
		kept = append(kept, uint32(id))
	}
	salvage.Now, s.Controllers = now.Add(-ago), s.Controllers[:s.Lineage.Roster().N()]
	order, view, err := salvage.Draft(s.keeping(salvage, kept...), false, now)
	if err == nil {
		err = errors.Join(order.Sign(s.Operators[0]), order.Sign(s.Operators[1]))
	}
	return order, view, err
}

func TestNoSealIsLiftedWhileASilentSurvivorMayHaveEntered(t *testing.T) {
	s := newSite(t)
	order, view, err := s.lossless(s.evidence(5, 6, 7), 0)
	must.Pass(t, err)
	signers := copyOf(order)
	must.Pass(t, errors.Join(s.promise(order, 5, 6), s.renounce(signers, 5, 6)))
	wantError(t, s.folders[5].Release(signers), "it takes 3")
	must.Pass(t, errors.Join(s.promise(order, 7), s.consent(order, 7)))
	wantError(t, s.renounce(signers, 7), "too late")
	must.Pass(t, s.folders[5].Recover(order, view, false)) // It was outvoted.
}

func TestASurvivorThatHasRenouncedAnOrderNeverTakesItUp(t *testing.T) {
	s := newSite(t)
	order, _ := s.running()
	must.Pass(t, errors.Join(s.promise(order, 4, 5, 6), s.renounce(copyOf(order), 6, 7)))
	wantError(t, s.promise(order, 7), "withdrawn")
	s.decide(order, 7)
	wantError(t, s.consent(order, 6), "withdrawn")
}

func TestAWithdrawalLeavesTheSealOfAnotherRecovery(t *testing.T) {
	s := newSite(t)
	order, _ := s.running()
	f := s.folders[4]
	must.Pass(t, s.promise(order, survivors...))
	must.Get(f.Seal("A"))
	must.Get(f.Seal("B"))
	wantError(t, s.consent(order, 4), "sealed for a later")
	must.Pass(t, errors.Join(s.renounce(order, 5, 6, 7), f.Release(order)))
	_, err := f.Abandon("")
	wantError(t, err, "--for")
	for _, name := range []string{"A", "B"} {
		if _, _, err := store.OpenPromised(f.Disk, f.Dir, f.Owner, f.Genesis); !errors.Is(err, store.ErrSealed) {
			t.Fatalf("while it is sealed for %s: %v", name, err)
		}
		if free := must.Get(f.Abandon(name)); free != (name == "B") {
			t.Errorf("free without %s: %v", name, free)
		}
	}
}

func TestASealOfEitherFormatGoesWithTheNewsOfItsEpoch(t *testing.T) {
	for _, earlier := range []bool{false, true} {
		s := newSite(t)
		order, view := s.running()
		f := s.folders[4]
		must.Pass(t, s.promise(order, 4))
		if earlier {
			seal := fmt.Appendf(nil, "cairn seal, format 1, token order %d %s\n", view.Head.Header.Version(), order.Digest())
			must.Pass(t, vfs.WriteBytes(f.Disk, f.Dir+"/seal", seal))
		}
		if until := must.Get(f.Settle(s.Lineage)); until != 2 || !order.PledgeIn(s.held(4)).GetPromised() {
			t.Fatalf("it is sealed until epoch %d", until)
		}
		s.Lineage, s.Head = must.Get(s.Lineage.Advance(0, s.begun(order.Change))), view.Head
		p := s.Head.View.Plan()
		roster := p.NextRoster()
		roster.Members[1].ApiAddress = "c5.example:7000"
		s.Commit(must.Get(s.Sign(p, &pb.PlanEdit{Roster: must.Get(roster.MarshalVT())})).Entry())
		s.NextEpoch()
		if until := must.Get(f.Settle(s.Lineage)); until != 0 || s.held(4).Seal != "" {
			t.Errorf("in epoch 3 it is sealed until epoch %d", until)
		}
	}
}

func TestALiarsUnappliedOrderLeadsNoDraftAstray(t *testing.T) {
	for _, lossy := range []bool{false, true} {
		s := newSite(t)
		salvage := must.Get(Gather(recovery, s.Lineage, s.evidence(survivors...)))
		order, _, err := salvage.Draft(withoutDC1(salvage), lossy, now)
		must.Pass(t, errors.Join(err, order.Sign(s.Operators[0]), order.Sign(s.Operators[1])))
		s.decide(order, 7)
		saved := s.Next(1, 1)
		s.reach(saved, committed, 4, 5)
		evidence := s.evidence(survivors...)
		liar := evidence["c7"]
		liar.Lineage = must.Get(order.Signed())
		evidence["c7"] = liar
		got := must.Get(Gather(recovery, s.Lineage, evidence))
		asked := (&Evidence{Trusted: s.Lineage, Backups: evidence}).Newest().Roster().Epoch
		if got.View.Root() != saved.Head.Header.Root || len(got.Doubts) > 0 || asked != 1 {
			t.Errorf("it asks epoch %d, and keeps version %d of epoch %d: %v", asked, got.View.Version(), got.Lineage.Roster().Epoch, got.Doubts)
		}
	}
}

// c7 may have entered the first order, and be a quorum with its newcomers.
func TestASecondOrderMustRuleOutTheFirst(t *testing.T) {
	s := newSite(t)
	first, _, err := s.lossless(s.evidence(5, 6, 7), time.Hour)
	early, _, err2 := s.lossless(s.evidence(4, 5, 6), time.Minute)
	must.Pass(t, errors.Join(err, err2, s.promise(first, 5, 6)))
	wantError(t, s.promise(early, 5), "may be in force")
	_, _, err = s.lossless(s.evidence(4, 5, 6), time.Second)
	wantError(t, err, "may be in force")
	second, _, err := s.lossless(s.evidence(survivors...), 0)
	must.Pass(t, errors.Join(err, s.promise(second, survivors...)))
	wantError(t, s.promise(first, 7), "later order")
}

func TestAWitnessOfALaterVersionStopsALosslessDraft(t *testing.T) {
	s := newSite(t)
	head := s.Next(1, 1).Head
	shown := desk.Receipt{Lineage: s.Lineage, Certificate: head.Certificate, Header: head.Header}
	if doubts := must.Get(Gather(recovery, s.Lineage, s.evidence(survivors...), shown)).Doubts; !strings.Contains(fmt.Sprint(doubts), "version 2 is certified") {
		t.Errorf("its doubts are %q", doubts)
	}
}

func TestAFolderThatEnteredAnUnprovedOrderCostsASecondDraftNoLoss(t *testing.T) {
	s := newSite(t)
	backups := s.backups(survivors...)
	first, _, err := must.Get(Gather(recovery, s.Lineage, backups)).Draft(withoutDC1(s.gather(survivors...)), false, now)
	must.Pass(t, errors.Join(err, first.Sign(s.Operators[0]), first.Sign(s.Operators[1])))
	entered := backups["c4"]
	entered.Lineage = must.Get(first.Signed())
	backups["c4"] = entered
	if got := must.Get(Gather(recovery, s.Lineage, backups)); len(got.Doubts) > 0 || len(got.Survivors) != 3 {
		t.Errorf("it has the survivors %v, and the doubts %q", got.Survivors, got.Doubts)
	}
}
