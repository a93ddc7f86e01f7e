package operate

import (
	"context"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// The switches are given enforceWithin to report that a policy is in force, and the flows are read every enforceEvery.
const enforceWithin, enforceEvery = 3 * time.Second, 250 * time.Millisecond

// enforcement says how far the switches have carried out what a change asks of the services.
type enforcement struct {
	// Bound counts the services that the change puts under a policy, or whose waypoints it takes away.
	Bound int `json:"bound"`
	// Pending names those that are not yet seen to obey.
	Pending []string `json:"pending"`
	// Unread says that some of them could not be followed in time.
	Unread bool `json:"unread,omitempty"`
}

// newlyBound returns the services whose present paths may break the policies of the next plan.
func newlyBound(base, next *plan.Plan) (bound []plan.Service) {
	roleOf := func(p *plan.Plan) func(plan.Service) plan.Role {
		via := map[[2]string]plan.Role{}
		for _, policy := range p.Policies() {
			via[[2]string{policy.FromRegion, policy.ToRegion}] = policy.Via
		}
		return func(s plan.Service) plan.Role { return via[[2]string{p.Switch(s.From).Region, p.Switch(s.To).Region}] }
	}
	lost := map[plan.Role]bool{}
	for id := range ident.Switch(base.NumSwitches()) {
		if was := base.Switch(id).Role; was != next.Switch(id).Role {
			lost[was] = true
		}
	}
	before, after := roleOf(base), roleOf(next)
	for _, s := range next.Services() {
		if was, _ := base.Service(s.Name); after(s) != "" && (was != s || before(s) != after(s) || lost[after(s)]) {
			bound = append(bound, s)
		}
	}
	return bound
}

// awaitEnforcement waits briefly for a certified change to be in force. It returns nil if the change binds no service.
func awaitEnforcement(ctx context.Context, cluster Cluster, base, next *plan.Plan) *enforcement {
	pending := newlyBound(base, next)
	if len(pending) == 0 {
		return nil
	}
	e := &enforcement{Bound: len(pending), Pending: []string{}}
	ctx, cancel := context.WithTimeout(ctx, enforceWithin)
	defer cancel()
	for looks := 0; len(pending) > 0 && ctx.Err() == nil; looks++ {
		var err error
		pending, err = cluster.Bypassing(ctx, next, pending)
		if e.Unread = err != nil && (looks == 0 || e.Unread); len(pending) > 0 {
			select {
			case <-time.After(enforceEvery):
			case <-ctx.Done():
			}
		}
	}
	for _, s := range pending {
		e.Pending = append(e.Pending, s.Name)
	}
	return e
}

func (e *enforcement) print(line printer) {
	const most = 8
	names := strings.Join(e.Pending[:min(len(e.Pending), most)], ", ")
	if len(e.Pending) > most {
		names += ", and more"
	}
	switch {
	case len(e.Pending) == 0:
		line("It is in force: none of the services that it binds (%d) goes round its waypoint.", e.Bound)
	case e.Unread:
		line("NOT YET KNOWN TO BE IN FORCE for %d of the %d services that it binds (%s). Run 'cairnctl audit'.", len(e.Pending), e.Bound, names)
	default:
		line("NOT YET IN FORCE: %d of the %d services that it binds still go round their waypoint (%s). Their switches may be cut off; 'cairnctl audit' shows when it ends.",
			len(e.Pending), e.Bound, names)
	}
}
