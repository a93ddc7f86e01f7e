package operate

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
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
	// Doubtful names those among them of which the certified flows cannot tell, or that were not followed in time.
	Doubtful []string `json:"doubtful,omitempty"`
}

// ErrNotInForce ends an apply whose change stands, and is seen not to be obeyed yet.
var ErrNotInForce = errors.New("the change is certified, but not yet in force")

// err also serves a nil enforcement.
func (e *enforcement) err() error {
	if e != nil && len(e.Pending) > len(e.Doubtful) {
		return ErrNotInForce
	}
	return nil
}

// newlyBound returns the services whose present paths may break the policies of the next plan.
func newlyBound(base, next *plan.Plan, written []plan.Service) (bound []plan.Service) {
	roleOf := func(p *plan.Plan) func(plan.Service) plan.Role {
		via := map[[2]string]plan.Role{}
		for _, policy := range p.Policies() {
			via[[2]string{policy.FromRegion, policy.ToRegion}] = policy.Via
		}
		return func(s plan.Service) plan.Role {
			from, to := p.Switch(s.From), p.Switch(s.To)
			if from == nil || to == nil { // A later change enrolled it.
				return ""
			} else if s.Line {
				return lawful.Policy(p, &s)
			}
			return via[[2]string{from.Region, to.Region}]
		}
	}
	lost := map[plan.Role]bool{}
	for id := range ident.Switch(base.NumSwitches()) {
		if was, is := base.Switch(id), next.Switch(id); was.Role != is.Role || is.Revoked && !was.Revoked {
			lost[was.Role] = true
		}
	}
	before, after := roleOf(base), roleOf(next)
	for _, s := range slices.Concat(next.Services(), written) {
		if was, _ := base.Service(s.Name); after(s) != "" && (s.Owner == 0 && was != s || before(s) != after(s) || after(s).Any(lost)) {
			bound = append(bound, s)
		}
	}
	return bound
}

// awaitEnforcement waits briefly for a certified change to be in force. It returns nil if the change binds no service.
func awaitEnforcement(ctx context.Context, cluster Cluster, base, next *plan.Plan) *enforcement {
	var written []plan.Service
	var unread error
	if len(next.Policies()) > 0 && !reflect.DeepEqual(base.Topology(), next.Topology()) {
		written, unread = cluster.Written(ctx, next)
	}
	pending := newlyBound(base, next, written)
	if len(pending) == 0 && unread == nil {
		return nil
	}
	e := &enforcement{Bound: len(pending)}
	ctx, cancel := context.WithTimeout(ctx, enforceWithin)
	defer cancel()
	for looks := 0; len(pending) > 0 && (looks == 0 || ctx.Err() == nil); looks++ {
		// A look that is cut short says less than the one before.
		if bypassing, doubtful, err := cluster.Bypassing(ctx, next, pending, written); err == nil || looks == 0 {
			pending = slices.Concat(bypassing, doubtful)
			e.Pending, e.Doubtful = namesOf(pending), namesOf(doubtful)
		}
		if len(pending) > 0 {
			elapsed.Pause(ctx, enforceEvery)
		}
	}
	if unread != nil {
		const all = "those of the applications"
		e.Bound, e.Pending, e.Doubtful = e.Bound+1, append(e.Pending, all), append(e.Doubtful, all)
	}
	return e
}

func namesOf(services []plan.Service) []string {
	names := make([]string, len(services))
	for i, s := range services {
		names[i] = s.Name
	}
	return names
}

func (e *enforcement) print(line printer) {
	some := func(names []string) string {
		const most = 8
		if len(names) > most {
			return strings.Join(names[:most], ", ") + ", and more"
		}
		return strings.Join(names, ", ")
	}
	if len(e.Pending) == 0 {
		line("It is in force: none of the services that it binds (%d) goes round its waypoint.", e.Bound)
	}
	if bypassing := e.Pending[:len(e.Pending)-len(e.Doubtful)]; len(bypassing) > 0 {
		line("NOT YET IN FORCE: %d of the %d services that it binds still go round their waypoint (%s). Their switches may be cut off; 'cairnctl audit' shows when it ends.",
			len(bypassing), e.Bound, some(bypassing))
	}
	if len(e.Doubtful) > 0 {
		line("NOT YET KNOWN TO BE IN FORCE for %d of the %d services that it binds (%s). 'cairnctl trace SERVICE' shows why.", len(e.Doubtful), e.Bound, some(e.Doubtful))
	}
}
