package change

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	pollInterval   = 50 * time.Millisecond
	resendInterval = time.Second
)

// ErrUnknown reports a change that was sent and not seen to commit. It may still commit, and
// sending it again is safe.
var ErrUnknown = errors.New("the change is not known to have committed; applying it again is safe")

// ErrHidden reports a change whose turn has passed, and of which the cluster no longer shows whether it took that
// turn. It must not be drafted again unseen: it may have committed, and been undone on purpose.
var ErrHidden = errors.New("the change is not known to have committed, and can no longer commit: the plan has changed more than once since it was drafted. " +
	"See 'cairnctl plan show' before you repeat it")

// Cluster is what changing a plan needs of a Reader.
type Cluster interface {
	Plan(context.Context, ...client.ReadOption) (*plan.Plan, client.AsOf, error)
	PlanHead(context.Context, ...client.ReadOption) (*plan.Head, client.AsOf, error)
	HeadAt(ctx context.Context, version uint64) (*plan.Head, error)
	IsSaved(ctx context.Context, version uint64) bool
	SubmitChange(context.Context, []byte) error
	Membership() client.Membership
}

// Guard judges a change on the cluster as it is now. Its Objection or Refusal ends Apply, unless the change is
// already on its way. After any other error it is asked again.
type Guard func(context.Context, *Proposal) error

// Apply sends a signed change until a saved version shows it and the client has followed any
// new roster, and returns that version. The guards must pass before each sending. It gives plan.ErrSpent
// only if the change is known never to commit, and ErrUnknown or ErrHidden if its fate is not known.
func Apply(ctx context.Context, cluster Cluster, p *Proposal, guards ...Guard) (client.AsOf, error) {
	return (&attempt{Proposal: p, cluster: cluster, guards: guards}).run(ctx)
}

type attempt struct {
	*Proposal
	cluster Cluster
	guards  []Guard
	// unseen says that nobody else has a copy of the change, so it cannot commit before it is sent.
	unseen bool
	sent   bool
	// due is when to ask the guards and send the change next.
	began, due time.Time
	// open is the newest version at which the change was seen still to have its turn, or 0.
	open uint64
}

func (a *attempt) run(ctx context.Context) (client.AsOf, error) {
	if err := a.Base.VerifyChange(a.Change.Bytes()); err != nil {
		return client.AsOf{}, err
	}
	a.began = time.Now()
	var trouble error
	for {
		asOf, done, err := a.step(ctx)
		if done {
			return asOf, err
		}
		if err != nil && ctx.Err() == nil {
			trouble = err
		}
		if !elapsed.Pause(ctx, pollInterval) {
			return asOf, errors.Join(ErrUnknown, trouble)
		}
	}
}

// step looks at the plan once, and sends the change if that is due.
func (a *attempt) step(ctx context.Context) (asOf client.AsOf, done bool, err error) {
	head, asOf, err := a.cluster.PlanHead(ctx)
	if err != nil {
		return asOf, !a.sent, err
	}
	switch tip, follows := head.Tip(a.Change.OnCall), a.Change.Follows; {
	case head.Cluster != a.Change.Cluster:
		return asOf, true, fmt.Errorf("the change is for cluster %.12s, and this is %.12s", a.Change.Cluster, head.Cluster)
	case tip.Serial < follows.Serial:
		// A fresh version can still be a moment older than the change that was applied just before.
		return asOf, !a.sent && !asOf.Stale && time.Since(a.began) > resendInterval, errors.New("the change follows another, which must be applied first")
	case tip != follows && asOf.Stale && !a.cluster.IsSaved(ctx, asOf.Version):
		return asOf, false, fmt.Errorf("the plan has changed by version %d, but no quorum in reach vouches for that version", asOf.Version)
	case tip != follows:
		err := a.fate(ctx, tip, asOf.Version)
		return asOf, err != nil || a.cluster.Membership().Epoch >= head.Roster.Epoch, err
	case !a.Change.OnCall && head.Rules() != a.Base.Rules():
		return asOf, true, fmt.Errorf("the change can never apply: an earlier cairnctl drafted it, which knows nothing of rules version %d. Draft it again with this one", head.Rules())
	}
	if err := a.CheckUnwithdrawn(); err != nil {
		return asOf, true, err
	}
	if a.open = asOf.Version; time.Now().Before(a.due) {
		return asOf, false, nil
	}
	defer func() { a.due = time.Now().Add(resendInterval) }()
	for _, guard := range a.guards {
		if err := guard(ctx, a.Proposal); err != nil {
			_, refused := errors.AsType[Refusal](err)
			return asOf, !a.sent && (refused || IsObjection(err)), err
		}
	}
	a.sent = true
	return asOf, false, a.cluster.SubmitChange(ctx, a.Change.Bytes())
}

// fate returns nil if the change committed, given the tip of a version at which its turn has passed. Only the tip
// just after that turn tells, so it may have to search the versions since the turn was last seen open.
func (a *attempt) fate(ctx context.Context, tip plan.Revision, version uint64) error {
	want := a.Next.Head().Tip(a.Change.OnCall)
	for open := a.open; tip.Serial > want.Serial; {
		if a.unseen && !a.sent {
			return plan.ErrSpent
		}
		if open == 0 || version <= open+1 {
			return ErrHidden
		}
		middle := open + (version-open)/2
		head, err := a.cluster.HeadAt(ctx, middle)
		// The oldest versions go first, so one that cannot be read leaves only the later ones.
		if err != nil || head.Tip(a.Change.OnCall).Serial < want.Serial {
			open = middle
		} else {
			tip, version = head.Tip(a.Change.OnCall), middle
		}
	}
	if tip != want {
		return plan.ErrSpent
	}
	return nil
}

// Drafter drafts an on-call change, given the present plan and block time. See Drain and Undrain.
type Drafter func(base *plan.Plan, now time.Time) (*Proposal, error)

// CommitOnCall drafts, signs and applies an on-call change. It starts again only if another change is known to
// have come first, and never so as to end a drain that the first draft would not have ended.
//
// If there is nothing to change it commits an empty change, and then gives ErrEmpty. That takes the turn of any drain that is still on its way.
func CommitOnCall(ctx context.Context, cluster Cluster, key keys.Private[keys.OnCall], draft Drafter, guards ...Guard) (*Proposal, client.AsOf, error) {
	var meant []plan.Drain
	for first := true; ; first = false {
		base, asOf, err := Present(ctx, cluster)
		if err != nil {
			return nil, asOf, err
		}
		p, err := draft(base, asOf.Time)
		idle := errors.Is(err, ErrEmpty)
		if idle {
			p, err = onCall(base, asOf.Time, new(pb.PlanEdit))
		}
		if err != nil {
			return nil, asOf, err
		}
		if first {
			meant = p.cutShort(asOf.Time)
		}
		for _, d := range p.cutShort(asOf.Time) {
			if !slices.Contains(meant, d) {
				return nil, asOf, fmt.Errorf("nothing was changed, since another drain came first and this would end it: %s", base.DrainText(d))
			}
		}
		p.Change.SignOnCall(key)
		a := attempt{Proposal: p, cluster: cluster, guards: guards, unseen: true}
		switch asOf, err = a.run(ctx); {
		case errors.Is(err, plan.ErrSpent) || idle && errors.Is(err, ErrHidden):
		case idle && err == nil:
			return p, asOf, ErrEmpty
		default:
			return p, asOf, err
		}
	}
}

// Present returns a plan that has every change which was certified before the call.
func Present(ctx context.Context, cluster Cluster) (*plan.Plan, client.AsOf, error) {
	p, asOf, err := cluster.Plan(ctx, client.Linearizable())
	if errors.Is(err, client.ErrUnavailable) {
		err = fmt.Errorf("the cluster has no quorum in reach, so it cannot take a change: %w", err)
	}
	return p, asOf, err
}
