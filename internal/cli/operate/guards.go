package operate

import (
	"context"
	"errors"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/health"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

var errMoved = errors.New("the plan changed while the change was being judged")

// judge looks at the operators' change again, on the cluster's present drains, links, voters and speed.
func judge(ctx context.Context, cluster Cluster, p *change.Proposal, forced bool) error {
	current, asOf, err := change.Present(ctx, cluster)
	if err != nil {
		return err
	}
	if current.Head().Base != p.Change.Follows {
		return errMoved
	}
	// Only a change of routes is tied to the drains, so that a thief's drains cannot hold up the removal of the key.
	if p.Change.Judged = (ident.Hash{}); p.BearsOnRoutes() {
		p.Change.Judged = current.Hash()
	}
	if err := change.CheckAdmission(p, current, asOf.Time); err != nil {
		return err
	}
	if p.Next.Rules() != p.Base.Rules() { // It comes by itself, and its check is never forgone.
		return judgeHealth(ctx, cluster, p, !forced)
	}
	return gather(ctx, forced,
		func(ctx context.Context) error { return judgeRoutes(ctx, cluster, p, current, asOf.Time) },
		func(ctx context.Context) error { return judgeHealth(ctx, cluster, p, !forced) })
}

// gather runs the checks, and returns their objections together. A check must not hold up a forced change, so
// it then has a part of the time left, and its failure is one more objection.
func gather(ctx context.Context, forced bool, checks ...func(context.Context) error) error {
	if deadline, limited := ctx.Deadline(); forced && limited {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/3)
		defer cancel()
	}
	errs := make([]error, len(checks))
	for i, check := range checks {
		if errs[i] = check(ctx); forced {
			errs[i] = change.Unchecked(errs[i])
		}
	}
	return change.Together(errs...)
}

func judgeRoutes(ctx context.Context, cluster Cluster, p *change.Proposal, current *plan.Plan, now time.Time) error {
	if !p.BearsOnRoutes() {
		return nil
	}
	cabling, err := liveCabling(ctx, cluster, current, len(p.Next.Services()) > 0)
	if err != nil {
		return err
	}
	return change.CheckPreview(ctx, p, current, cabling, cluster.Tables, now)
}

// judgeHealth looks at the voters, their speed and their releases, and at what new rules would stop. If patient, it gives them a few seconds to pass, as some are slow to vote again after an earlier change of members.
func judgeHealth(ctx context.Context, cluster Cluster, p *change.Proposal, patient bool) error {
	const patience, pause = 5 * time.Second, 250 * time.Millisecond
	newRoster, newRules := p.Next.Roster().Epoch != p.Base.Roster().Epoch, p.Next.Rules() != p.Base.Rules()
	if !newRoster && !newRules && !p.ShortensPromise() {
		return nil
	}
	var stops error
	if newRules && p.Base.Rules() < evidence.Rules4 && len(p.Base.Grants()) > 0 {
		written, err := cluster.Written(ctx, p.Base)
		if err != nil {
			return err
		}
		stops = change.CheckHandOvers(p.Base, written)
	}
	for start := time.Now(); ; {
		members, sum, err := healthOf(ctx, cluster)
		if err != nil {
			return err
		}
		var voters, promise, ready error
		if newRules {
			ready = change.ReadinessOf(members, sum, p.Base.Roster().F(), p.Next.Rules()).Check()
		}
		if newRoster {
			voters = change.CheckVoters(p, sum.InTouch)
		}
		if p.ShortensPromise() {
			promise = change.CheckPromise(p, sum.Speed)
		}
		if err = change.Together(voters, promise, ready); err == nil || !patient || time.Since(start) > patience {
			return change.Together(err, stops)
		}
		if !elapsed.Pause(ctx, pause) {
			return err
		}
	}
}

// healthOf returns the controllers' health, as 'cairnctl status' has it.
func healthOf(ctx context.Context, cluster Cluster) ([]health.Member, health.Summary, error) {
	accusations, _, err := cluster.Accusations(ctx)
	if err != nil {
		return nil, health.Summary{}, err
	}
	var members []health.Member
	for _, c := range cluster.Controllers(ctx) {
		members = append(members, health.Member{ID: ident.Member(c.Member), Name: c.Name, Site: c.Site, Status: c.Status})
	}
	membership := cluster.Membership()
	return members, health.Sum(members, accusations, membership.F, membership.Quorum), nil
}

// judgeDrain looks at a drain on the cluster's present links and clock.
func judgeDrain(ctx context.Context, cluster Cluster, p *change.Proposal) error {
	network, asOf, err := cluster.Network(ctx, client.Linearizable())
	if err != nil {
		return err
	}
	live := *p
	if live.Cabling, err = cablingOf(ctx, cluster, p.Base, network, asOf, len(p.Next.Services()) > 0); err != nil {
		return err
	}
	clock := change.CheckClock(asOf.Time.Add(lagOf(ctx, cluster, asOf)), time.Now())
	rehearsed := rehearseInTime(ctx, cluster, &live)
	return change.Together(clock, rehearsed, change.CheckDrain(&live, asOf.Time, func() (change.Crossers, error) {
		if p.Base.Rules() < evidence.Rules4 { // No switch has reported a path yet.
			return nil, nil
		}
		return crossers(ctx, cluster, p)
	}))
}

// lagOf returns change.Lag at a version.
func lagOf(ctx context.Context, cluster Cluster, asOf client.AsOf) time.Duration {
	return change.Lag(asOf.Time.Add(asOf.Age), time.Now(), cluster.Membership().F, func() (clocks []time.Time) {
		for _, c := range cluster.Controllers(ctx) {
			clocks = append(clocks, time.UnixMicro(c.Status.GetClock()))
		}
		return clocks
	})
}

// rehearseInTime leaves a quarter of the time for the drain's other checks, so that the on-call hears of all that they find.
func rehearseInTime(ctx context.Context, cluster Cluster, p *change.Proposal) error {
	if deadline, limited := ctx.Deadline(); limited {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)*3/4)
		defer cancel()
	}
	err := p.Rehearse(ctx, cluster.Tables)
	if err != nil && ctx.Err() != nil {
		return change.Unchecked(errors.New("there was no time to learn which services would be left no room; give a longer --timeout"))
	}
	return err
}
