package change

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

const (
	pollInterval   = 50 * time.Millisecond
	resendInterval = time.Second
)

// ErrUnknown reports a change that was sent and not seen to commit. It may still commit, and
// sending it again is safe.
var ErrUnknown = errors.New("the change is not known to have committed; applying it again is safe")

// Cluster is what changing a plan needs of a Reader.
type Cluster interface {
	Plan(context.Context, ...client.ReadOption) (*plan.Plan, client.AsOf, error)
	PlanHead(context.Context, ...client.ReadOption) (*plan.Head, client.AsOf, error)
	SubmitChange(context.Context, []byte) error
	Membership() client.Membership
}

// Apply sends a signed change until a certified version shows it and the client has followed any
// new roster, and returns that version. It gives plan.ErrSpent if another change came first, and
// ErrUnknown if ctx ends before the change's fate is known.
func Apply(ctx context.Context, cluster Cluster, p *Proposal) (client.AsOf, error) {
	if err := p.Base.VerifyChange(p.Change.Bytes()); err != nil {
		return client.AsOf{}, err
	}
	a := attempt{Proposal: p, cluster: cluster, began: time.Now()}
	for {
		asOf, done, err := a.step(ctx)
		if done {
			return asOf, err
		}
		if err != nil && ctx.Err() == nil {
			a.trouble = err
		}
		select {
		case <-ctx.Done():
			return asOf, errors.Join(ErrUnknown, a.trouble)
		case <-time.After(pollInterval):
		}
	}
}

type attempt struct {
	*Proposal
	cluster     Cluster
	began, sent time.Time
	trouble     error
}

// step looks at the plan once, and sends the change if that is due.
func (a *attempt) step(ctx context.Context) (asOf client.AsOf, done bool, err error) {
	head, asOf, err := a.cluster.PlanHead(ctx)
	if err != nil {
		return asOf, a.sent.IsZero(), err
	}
	if done, err := a.outcome(head); done {
		return asOf, err != nil || a.cluster.Membership().Epoch >= head.Roster.Epoch, err
	}
	if head.Tip(a.Change.OnCall) != a.Change.Follows {
		// A fresh version can still be a moment older than the change that was applied just before.
		return asOf, !asOf.Stale && time.Since(a.began) > resendInterval, errors.New("the change follows another, which must be applied first")
	}
	if time.Since(a.sent) > resendInterval {
		a.sent, err = time.Now(), a.cluster.SubmitChange(ctx, a.Change.Bytes())
	}
	return asOf, false, err
}

// errHidden reports that the head no longer shows whether a change was among those since its base.
var errHidden = fmt.Errorf("%w, more than once; see the present plan for whether this change was among them", plan.ErrSpent)

// outcome reports whether a certified head settles the change's fate, and how.
func (p *Proposal) outcome(head *plan.Head) (done bool, err error) {
	got, want := head.Tip(p.Change.OnCall), p.Next.Head().Tip(p.Change.OnCall)
	switch {
	case head.Cluster != p.Change.Cluster:
		return true, fmt.Errorf("the change is for cluster %.12s, and this is %.12s", p.Change.Cluster, head.Cluster)
	case got == want:
		return true, nil
	case got.Serial > want.Serial:
		return true, errHidden
	case got.Serial == want.Serial, got.Serial == p.Change.Follows.Serial && got != p.Change.Follows:
		return true, plan.ErrSpent
	}
	return false, nil
}

// Commit drafts a change of the cluster's present plan, signs it with the operators' keys and applies
// it. It suits a program that holds enough of those keys, such as a lab.
func Commit(ctx context.Context, cluster Cluster, operators []keys.Private[keys.Operator], fill func(*Draft)) (client.AsOf, error) {
	base, asOf, err := cluster.Plan(ctx)
	if err != nil {
		return asOf, err
	}
	d := NewDraft(base)
	fill(d)
	p, err := d.Finish("")
	if err != nil {
		return asOf, err
	}
	for _, key := range operators {
		if err := p.Sign(key); err != nil {
			return asOf, err
		}
	}
	return Apply(ctx, cluster, p)
}

// Drafter drafts an on-call change, given the present plan and block time. See Drain and Undrain.
type Drafter func(base *plan.Plan, now time.Time) (*Proposal, error)

// CommitOnCall drafts, signs and applies an on-call change, and starts again if another comes first.
func CommitOnCall(ctx context.Context, cluster Cluster, key keys.Private[keys.OnCall], draft Drafter) (*Proposal, client.AsOf, error) {
	var since []client.ReadOption
	for {
		base, asOf, err := cluster.Plan(ctx, since...)
		if err != nil {
			return nil, asOf, err
		}
		if asOf.Stale {
			return nil, asOf, errors.New("the cluster has no quorum, so it cannot take a change")
		}
		p, err := draft(base, asOf.Time)
		if err != nil {
			return nil, asOf, err
		}
		p.Change.SignOnCall(key)
		if asOf, err = Apply(ctx, cluster, p); !errors.Is(err, plan.ErrSpent) {
			return p, asOf, err
		}
		since = []client.ReadOption{client.AtLeast(asOf.Version)}
	}
}
