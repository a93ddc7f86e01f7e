package rescue

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// running returns a signed order from survivors that are not sealed. It expires at now.
func (s *site) running(rivals ...*cert.Lineage) (*Order, snapshot.Snapshot) {
	evidence := map[string]snapshot.Snapshot{}
	for _, id := range survivors {
		held := must.Get(s.folders[id].Backup())
		held.Recovery, held.Seal = recovery, Running
		evidence[fmt.Sprint(id)] = held
	}
	salvage := must.Get(Gather(recovery, s.Lineage, evidence))
	salvage.ApplyBy, salvage.Rivals = now, rivals
	return s.signed(salvage)
}

// decide gives an order the promise and the consent of some members, whatever their folders say.
func (s *site) decide(order *Order, ids ...ident.Member) {
	for _, id := range ids {
		order.Promises[uint32(id)], order.Consents[uint32(id)] = order.Promise(s.Controllers[id-1]), order.Consent(s.Controllers[id-1])
	}
}

func (s *site) held(id ident.Member) snapshot.Snapshot { return must.Get(s.folders[id].Inspect()) }

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want an error with %q", err, text)
	}
}

func TestNobodyEntersAnOrderUntilEverySurvivorHasPromised(t *testing.T) {
	s := newSite(t)
	order, view := s.running()
	late := now.Add(time.Second)
	wantError(t, order.MaySeal(s.held(4), late), "expired")
	for _, id := range survivors {
		must.Pass(t, errors.Join(order.MaySeal(s.held(id), now), s.folders[id].SealFor(order)))
		order.Promises[uint32(id)] = order.Promise(s.Controllers[0])
		wantError(t, order.MayEnter(s.held(4), now), "may still vote")
		wantError(t, s.folders[4].Recover(order, view, true), "may still vote")
		order.Promises[uint32(id)] = order.Promise(s.Controllers[id-1])
	}
	for _, id := range []ident.Member{4, 6, 7} {
		wantError(t, order.MayEnter(s.held(4), now), "not in force")
		wantError(t, s.folders[4].Recover(order, view, true), "not in force")
		must.Pass(t, s.consent(order, id))
	}
	must.Pass(t, errors.Join(order.MayEnter(s.held(4), late), s.folders[4].Recover(order, view, false)))
	if held := s.held(4); held.Seal != "" || held.Head.Header.Epoch != 2 {
		t.Errorf("it is in epoch %d, with the seal %q", held.Head.Header.Epoch, held.Seal)
	}
	_, err := s.folders[5].Abandon("")
	wantError(t, err, "sealed for a signed order")
	must.Pass(t, store.SavePledges(s.folders[5].Disk, s.folders[5].Dir, nil))
	if err := s.consent(order, 5); !errors.Is(err, cert.ErrVoid) {
		t.Errorf("with its seal lifted: %v", err)
	}
}

func TestASurvivorThatHasVotedOnIsNotSealed(t *testing.T) {
	s := newSite(t)
	order, _ := s.running()
	step := s.Next(1, 1)
	s.reach(step, prepared, 4) // A lying leader can always bring that about.
	must.Pass(t, order.MaySeal(s.held(4), now))
	s.reach(step, locked, 4)
	if err := order.MaySeal(s.held(4), now); !errors.Is(err, ErrVotedSince) {
		t.Error(err)
	}
}

func TestOnlyASignerWithdrawsAnOrder(t *testing.T) {
	s := newSite(t)
	order, _ := s.running()
	wantError(t, order.CheckWithdrawal(), "who has signed")
	wantError(t, order.Withdraw(s.Operators[2]), "who has signed")
	order.Withdrawal.Key = s.Operators[0].Public().Bytes()
	wantError(t, order.CheckWithdrawal(), "who has signed")
	must.Pass(t, order.Withdraw(s.Operators[1]))
	must.Pass(t, must.Get(ParseOrder(order.Bytes())).CheckWithdrawal())
}

func TestAPeersVoteExposesAnOldCopy(t *testing.T) {
	s := newSite(t)
	step := s.Next(1, 1)
	own := s.held(7).Memory
	s.store(7, &pb.Record{Kind: &pb.Record_Memory{Memory: &pb.Memory{
		Incarnation: own.Incarnation, Counter: own.Counter, Witnessed: []*pb.Vote{s.Vote(4, cert.Prepare, &step.Head.Header)},
	}}})
	if salvage := s.gather(survivors...); salvage.Survivors[4] != "" || len(salvage.Survivors) != 3 {
		t.Errorf("the survivors are %v", salvage.Survivors)
	}
}

func TestNoSurvivorTakesAnOrderFromAClockThatIsAhead(t *testing.T) {
	s := newSite(t)
	order, _ := s.running()
	drafted := time.UnixMicro(order.Roster.Terms.Drafted)
	must.Pass(t, order.MaySeal(s.held(4), drafted.Add(-time.Minute)))
	wantError(t, order.MaySeal(s.held(4), drafted.Add(-time.Hour)), "whose clock is right")
	wantError(t, order.MayEnter(s.held(4), drafted.Add(-time.Hour)), "whose clock is right")
}

// The controller was killed after it had renounced the order, and before it lifted its seal.
func TestAWithdrawalThatWasCutShortIsFinished(t *testing.T) {
	s := newSite(t)
	order, _ := s.running()
	must.Pass(t, errors.Join(s.promise(order, 4), s.renounce(copyOf(order), 4)))
	must.Pass(t, errors.Join(s.renounce(order, 4, 5, 6), s.folders[4].Release(order)))
	if s.held(4).Seal != "" {
		t.Error("it is still sealed")
	}
	if err := order.MaySeal(s.held(4), now); !errors.Is(err, cert.ErrVoid) {
		t.Errorf("it would be sealed again: %v", err)
	}
}

// Each step restarts the controller, so none may pass its check and then fail.
func TestNoStepIsBegunThatCannotBeDone(t *testing.T) {
	s := newSite(t)
	order, view := s.running()
	s.decide(order, survivors...)
	removed := s.held(4)
	removed.Member = 1
	wantError(t, order.MayEnter(removed, now), "removes this controller")
	must.Pass(t, errors.Join(s.folders[4].SealFor(order), s.folders[4].Recover(order, view, false)))
	wantError(t, s.renounce(order, 4), "too late")
}

func TestASupersededOrderMovesNoControllerThatHasEnteredItsSuccessor(t *testing.T) {
	s := newSite(t)
	first, firstView := s.running()
	second, view := s.running(must.Get(first.Signed()))
	s.decide(first, survivors...)
	s.decide(second, survivors...)
	must.Pass(t, errors.Join(s.folders[4].SealFor(second), s.folders[4].Recover(second, view, false)))
	for _, err := range []error{first.MaySeal(s.held(4), now), first.MayEnter(s.held(4), now), s.folders[4].Recover(first, firstView, true)} {
		if !errors.Is(err, cert.ErrVoid) {
			t.Errorf("got %v, want it void", err)
		}
	}
}
