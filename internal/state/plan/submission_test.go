package plan_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var (
	noon   = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
	unwire = &pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: 1, Port: "r"}}}
)

// dated returns a signed change that expires at noon.
func dated(c *bootstrap.Cluster, p *plan.Plan, edit *pb.PlanEdit, note string) *plan.Change {
	change := must.Get(must.Get(p.NewChange(edit, note)).Expiring(noon))
	change.Sign(c.Operators[0])
	change.Sign(c.Operators[1])
	return change
}

// offer returns why a change would stay out of a block of that time.
func offer(p *plan.Plan, change *plan.Change, at time.Time) error {
	if err := p.VerifyChange(change.Bytes()); err != nil {
		return err
	}
	return p.Admit(change.Bytes(), at.UnixMicro())
}

func withdrawal(p *plan.Plan, w *pb.PlanWithdrawal) *plan.Change {
	return must.Get(p.NewOnCallChange(&pb.PlanEdit{Withdrawal: w}, ""))
}

func withdraw(t *testing.T, p *plan.Plan, change *plan.Change, key keys.Private[keys.Operator]) *plan.Plan {
	t.Helper()
	w := withdrawal(p, change.Withdraw(key))
	if err := offer(p, w, noon); err != nil {
		t.Fatal(err)
	}
	return must.Get(plan.FromRecords(must.Get(p.After(w)).Records()))
}

func TestAChangeExpiresOnAdmissionAndStillReplays(t *testing.T) {
	c := ring(1)
	change := dated(c, c.Plan, unwire, "")
	change.Submit(c.Reader, noon)
	if err := offer(c.Plan, change, noon); err != nil {
		t.Error(err)
	}
	wantError(t, offer(c.Plan, change, noon.Add(time.Microsecond)), "expired at 2027-01-01T12:00:00Z")
	if _, err := c.Plan.Apply(change.Bytes()); err != nil {
		t.Error(err)
	}
}

func TestOnlyAReadersFreshSignatureCommitsAChange(t *testing.T) {
	c, morning := ring(1), noon.Add(-time.Hour)
	change := dated(c, c.Plan, unwire, "")
	if err := offer(c.Plan, change, morning); !errors.Is(err, plan.ErrNotSubmitted) {
		t.Errorf("with no reader: %v", err)
	}
	change.Submit(keys.FromSeed[keys.Reader](ident.Hash{1}), morning)
	wantError(t, offer(c.Plan, change, morning), "does not list")

	change.Judged = c.Plan.Hash()
	change.Submit(c.Reader, morning)
	if err := offer(c.Plan, change, morning.Add(plan.SubmissionLife)); err != nil {
		t.Error(err)
	}
	wantError(t, offer(c.Plan, change, morning.Add(plan.SubmissionLife+time.Second)), "too long ago")
	change.Submission.Until++
	wantError(t, offer(c.Plan, change, morning), "is wrong")
	change.Submission.Until--
	change.Judged = ident.Hash{}
	wantError(t, offer(c.Plan, change, morning), "is wrong")
}

func TestAControllerHandsInOnlyWhatLetsReadersIn(t *testing.T) {
	c := ring(1)
	latency, rate := c.Plan.Promise()
	reader := &pb.PlanAccess{Key: publicKey(1), Role: plan.Reader, Name: "new"}
	for i, test := range []struct {
		edit *pb.PlanEdit
		want error
	}{
		{&pb.PlanEdit{Access: []*pb.PlanAccess{reader}}, nil},
		{&pb.PlanEdit{Promise: plan.WirePromise(time.Second, rate)}, nil},
		{&pb.PlanEdit{Promise: plan.WirePromise(100*time.Millisecond, rate)}, plan.ErrNotSubmitted},
		{&pb.PlanEdit{Promise: plan.WirePromise(latency, 1)}, plan.ErrNotSubmitted},
		{&pb.PlanEdit{Access: []*pb.PlanAccess{{Key: c.OnCall.Public().Bytes(), Role: plan.Reader, Name: "demoted"}}}, plan.ErrNotSubmitted},
		{&pb.PlanEdit{Access: []*pb.PlanAccess{reader, {Key: c.Reader.Public().Bytes()}}}, plan.ErrNotSubmitted},
		{&pb.PlanEdit{Access: []*pb.PlanAccess{reader}, Unwire: unwire.Unwire}, plan.ErrNotSubmitted},
	} {
		if err := offer(c.Plan, dated(c, c.Plan, test.edit, ""), noon); !errors.Is(err, test.want) {
			t.Errorf("edit %d: got %v, want %v", i, err, test.want)
		}
	}
}

func TestAWithdrawalStopsOneChangeUntilItsTurnHasPassed(t *testing.T) {
	c := ring(1)
	change, other := dated(c, c.Plan, unwire, "one"), dated(c, c.Plan, unwire, "other")
	change.Submit(c.Reader, noon)
	other.Submit(c.Reader, noon)
	p := withdraw(t, c.Plan, change, c.Operators[2])
	wantError(t, offer(p, change, noon), "withdrawn by")
	if err := offer(p, other, noon); err != nil {
		t.Fatal(err)
	}
	if p = must.Get(p.After(other)); len(p.Head().Withdrawals) > 0 {
		t.Error("the withdrawal outlives its change's turn")
	}
	_, err := p.NewOnCallChange(&pb.PlanEdit{Withdrawal: change.Withdraw(c.Operators[2])}, "")
	wantError(t, err, "too late")
}

func TestAnOperatorCannotWithdrawTheirOwnRemoval(t *testing.T) {
	c := ring(1)
	roster := c.Plan.NextRoster()
	roster.Operators = roster.Operators[:2]
	removal := dated(c, c.Plan, &pb.PlanEdit{Roster: must.Get(roster.MarshalVT())}, "")
	removal.Submit(c.Reader, noon)
	p := withdraw(t, c.Plan, removal, c.Operators[2])
	for i := range plan.MaxWithdrawals - 1 {
		p = withdraw(t, p, dated(c, c.Plan, unwire, fmt.Sprint(i)), c.Operators[2])
	}
	_, err := p.NewOnCallChange(&pb.PlanEdit{Withdrawal: dated(c, p, unwire, "").Withdraw(c.Operators[2])}, "")
	wantError(t, err, "the limit")
	if err := offer(p, removal, noon); err != nil {
		t.Error(err)
	}
	wantError(t, offer(withdraw(t, p, removal, c.Operators[0]), removal, noon), "withdrawn by")
}

func TestOnlyAnOperatorWithdraws(t *testing.T) {
	c := ring(1)
	change := dated(c, c.Plan, unwire, "")
	_, err := c.Plan.NewOnCallChange(&pb.PlanEdit{Withdrawal: change.Withdraw(keys.FromSeed[keys.Operator](ident.Hash{1}))}, "")
	wantError(t, err, "not one of this cluster's operators")

	forged := change.Withdraw(c.Operators[0])
	forged.Operator = c.Operators[1].Public().Bytes()
	w := withdrawal(c.Plan, forged)
	wantError(t, offer(c.Plan, w, noon), "is wrong")
	w.SignOnCall(c.OnCall)
	wantError(t, offer(c.Plan, w, noon), "cannot withdraw")

	smuggled := drain(c.Plan, 1, "")
	smuggled.Withdrawal = change.Withdraw(c.Operators[0])
	_, err = c.Plan.NewOnCallChange(smuggled, "")
	wantError(t, err, "by itself")
}
