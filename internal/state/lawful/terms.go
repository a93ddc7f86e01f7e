// Package lawful says which paths a service may take, and finds the one that the controllers would lay.
//
// It is the only place that does. Searches, backups, status, previews, guards and the audit all ask it, so they cannot disagree.
package lawful

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

// Breach is why a service may not take a path.
type Breach uint8

// The breaches, worst first. The controllers move a path off a drained link, and stop one with any other.
const (
	None Breach = iota
	EndsAtLink
	TakesTransit
	PoliciesDiffer
	EndsElsewhere
	Evades
	Avoided
	TooDear
	Drained
)

func (b Breach) String() string {
	return [...]string{
		EndsAtLink: "a port at which it delivers has a link to another switch", Evades: "its path evades its policy",
		TakesTransit:   "it could take passing packets round a waypoint, and its grant does not name its first port, or `hand-over` if it has none",
		PoliciesDiffer: "no one path meets the policies of both its directions: one must have all the other's roles, in reverse order",
		EndsElsewhere:  "its path still ends at its former last switch",
		Avoided:        "its path crosses what it must avoid", TooDear: "its path costs more than it may", Drained: "its path crosses a drained link",
	}[b]
}

// Terms is what a plan asks of one service's paths.
type Terms struct {
	Plan    *plan.Plan
	Service *plan.Service
	// Limits is the service's constraints by the plan's wiring, or nil if it has none.
	Limits *plan.Limits
}

// TermsOf looks up those of a service.
func TermsOf(p *plan.Plan, s plan.Service) Terms {
	t := Terms{Plan: p, Service: &s}
	if s.Constraints != "" {
		limits := p.Limits(s.Constraints)
		t.Limits = &limits
	}
	return t
}

// MayUse reports whether the constraints allow a link, and the switches at its ends.
func (t Terms) MayUse(link uint32) bool {
	if t.Limits == nil {
		return true
	}
	l := t.Plan.Link(link)
	return t.Limits.Allow(t.Plan, route.Route{Switches: []uint32{uint32(l.A), uint32(l.B)}, Links: []uint32{link}})
}

// Oversteps judges a path, or a part of one, by the constraints alone.
func (t Terms) Oversteps(r route.Route) Breach {
	switch {
	case t.Limits == nil || t.Limits.Allow(t.Plan, r):
		return None
	case t.Limits.Allow(t.Plan, route.Route{Switches: r.Switches, Links: r.Links}):
		return TooDear
	}
	return Avoided
}

// Ends returns the breach that the service's ports make of any path. A last port that leads to another switch does so past every policy.
func (t Terms) Ends() Breach {
	s := t.Service
	isLink := func(sw ident.Switch, port string) bool {
		_, planned := t.Plan.LinkAt(sw, port)
		return planned
	}
	if s.Out.Port != "" && isLink(s.To, s.Out.Port) || s.Line && isLink(s.From, s.In.Port) {
		return EndsAtLink
	}
	if s.Line {
		if _, _, agree := linePolicy(t.Plan, s); !agree {
			return PoliciesDiffer
		}
	}
	if t.TakesTransit() {
		return TakesTransit
	}
	return None
}

// Judge returns the worst breach of a whole path at a block time. It reads the route's switches, links and cost.
func (t Terms) Judge(r route.Route, now int64) Breach {
	switch ends, overstep := t.Ends(), t.Oversteps(r); {
	case ends != None:
		return ends
	case t.evades(r.Switches):
		return Evades
	case overstep != None:
		return overstep
	case slices.ContainsFunc(r.Links, func(link uint32) bool { return IsDrained(t.Plan, link, now) }):
		return Drained
	}
	return None
}

func (t Terms) evades(switches []uint32) bool {
	roles := make([]plan.Role, len(switches))
	for i, sw := range switches {
		roles[i] = t.Plan.Switch(ident.Switch(sw)).Role
	}
	return !meets(roles, Policy(t.Plan, t.Service))
}

// Via returns the roles of the policy between two regions, if they have one.
func Via(p *plan.Plan, from, to string) plan.Role { return p.Via(from, to) }

// Policy returns the roles that a service's packets must pass.
func Policy(p *plan.Plan, s *plan.Service) plan.Role {
	if s.Line {
		via, _, _ := linePolicy(p, s)
		return via
	}
	return Via(p, p.Switch(s.From).Region, p.Switch(s.To).Region)
}

// linePolicy returns the roles that one direction of a line passes. Both have one path, so the policy with more roles decides it, and
// must agree with the other. It also says whether that is the policy of the opposite direction.
func linePolicy(p *plan.Plan, s *plan.Service) (via plan.Role, opposite, agree bool) {
	from, to := p.Switch(s.From).Region, p.Switch(s.To).Region
	via, other := Via(p, from, to), Via(p, to, from).Reversed()
	if opposite = other.Len() > via.Len() || other.Len() == via.Len() && s.Back; opposite {
		via, other = other, via
	}
	return via, opposite, meets(via.List(), other)
}

// Past returns the roles that are still due once a path has passed a waypoint. Only the first that is due counts, so they are met in their order.
func Past(due []plan.Role, waypoint plan.Role) []plan.Role {
	if len(due) > 0 && due[0] == waypoint {
		return due[1:]
	}
	return due
}

// meets reports whether some roles include a policy's, in its order.
func meets(roles []plan.Role, via plan.Role) bool {
	due := via.List()
	for _, role := range roles {
		due = Past(due, role)
	}
	return len(due) == 0
}

// IsDrained reports whether a drain covers a link at a block time.
func IsDrained(p *plan.Plan, link uint32, now int64) bool {
	return slices.ContainsFunc(p.Drains(), func(d plan.Drain) bool { return d.Holds(now) && d.Covers(p.Link(link)) })
}
