package lawful

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// Nothing says where a packet entered the network that the operator's bridge hands over, or that a link brings. So a service that takes such
// packets could spare them any policy into its last region. The operators may choose that. An application needs a grant that names the port.

// undercuts reports whether a way between two regions can meet their policy, and still evade that from some other region.
func undercuts(p *plan.Plan, from, to string) bool {
	own := Via(p, from, to)
	return slices.ContainsFunc(p.ViasInto(to), func(other plan.Role) bool { return other != own && !meets(own.List(), other) })
}

// TakesTransit reports whether an application's service would do so at its first port or at the hand-over, with no leave.
func (t Terms) TakesTransit() bool {
	s, in := t.Service, t.Service.In
	if s.Owner == 0 {
		return false
	}
	if in.Port == "" {
		in.Port = segment.HandOver
	} else if _, planned := t.Plan.LinkAt(s.From, in.Port); !planned {
		return false
	}
	first := t.Plan.Switch(s.From)
	return undercuts(t.Plan, first.Region, t.Plan.Switch(s.To).Region) && !t.Plan.Grant(s.Owner).Shares(first, in)
}
