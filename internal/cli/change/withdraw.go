package change

import (
	"context"
	"errors"
	"slices"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Withdraw adds an operator's withdrawal to the proposal. It takes effect by CommitWithdrawal.
func (p *Proposal) Withdraw(key keys.Private[keys.Operator]) error {
	if err := p.Base.CheckOperator(key.Public()); err != nil {
		return err
	}
	if p.Next.CheckOperator(key.Public()) != nil {
		return errors.New("the change removes this operator, so only one who stays can withdraw it")
	}
	p.Withdrawal = p.Change.Withdraw(key)
	return nil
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
