package change

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Withdraw adds an operator's withdrawal to the proposal. It takes effect by CommitWithdrawal.
func (p *Proposal) Withdraw(key keys.Private[keys.Operator]) error {
	return p.setWithdrawal(p.Change.Withdraw(key))
}

// setWithdrawal takes only a withdrawal that the cluster would heed.
func (p *Proposal) setWithdrawal(wire *pb.PlanWithdrawal) error {
	w, err := p.Base.VerifyWithdrawal(wire)
	switch err = cmp.Or(err, p.Base.CheckOperator(w.Operator)); {
	case err != nil:
		return err
	case w.Change != p.Change.Digest():
		return errors.New("it is of another change")
	case p.Next.CheckOperator(w.Operator) != nil:
		return errors.New("the change removes this operator, so only one who stays can withdraw it")
	}
	p.Withdrawal = wire
	return nil
}

// WithdrawnBy returns the key of the operator whose withdrawal the proposal holds, or "".
func (p *Proposal) WithdrawnBy() string {
	w, err := plan.ParseWithdrawal(p.Withdrawal)
	if err != nil {
		return ""
	}
	return w.Operator.String()
}

// CheckUnwithdrawn refuses a proposal that holds a withdrawal.
func (p *Proposal) CheckUnwithdrawn() error {
	if p.Withdrawal == nil {
		return nil
	}
	return Refusal{fmt.Errorf("the change has been withdrawn by %s; 'cairnctl plan withdraw' on that file has the cluster refuse every copy", p.WithdrawnBy())}
}

// CommitWithdrawal has the cluster certify the withdrawal in a proposal, and returns a version that holds it.
func CommitWithdrawal(ctx context.Context, cluster Cluster, withdrawn *Proposal) (client.AsOf, error) {
	w, err := plan.ParseWithdrawal(withdrawn.Withdrawal)
	if err != nil {
		return client.AsOf{}, err
	}
	for {
		base, asOf, err := Present(ctx, cluster)
		switch {
		case err != nil || slices.Contains(base.Head().Withdrawals, w):
			return asOf, err
		case base.Head().Base == withdrawn.Next.Head().Base:
			return asOf, errors.New("it is too late to withdraw the change: it is certified. Draft another that undoes it")
		}
		c, err := base.NewOnCallChange(&pb.PlanEdit{Withdrawal: withdrawn.Withdrawal}, "")
		if err != nil {
			return asOf, err
		}
		p, err := newProposal(base, c)
		if err != nil {
			return asOf, err
		}
		if asOf, err = Apply(ctx, cluster, p); !errors.Is(err, plan.ErrSpent) && !errors.Is(err, ErrHidden) {
			return asOf, err
		}
	}
}
