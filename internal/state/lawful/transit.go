package lawful

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// Nothing says where a packet entered the network that a link brings with no label. So a service that takes such packets
// could spare them any policy into its last region. The operators may choose that. An application needs a grant that names the port.

// Undercuts reports whether a way between two regions can meet their policy, and still evade that from some other region.
func Undercuts(p *plan.Plan, from, to string) bool {
	own := via(p, from, to)
	return slices.ContainsFunc(p.Policies(), func(other plan.Policy) bool {
		return other.ToRegion == to && other.Via != own && !meets(own.List(), other.Via)
	})
}

// BarredPorts returns those of a switch's links whose packets an application's services with no first port must not get, if any of them undercuts.
func BarredPorts(p *plan.Plan, owner ident.Application, sw ident.Switch) (ports []string) {
	for _, link := range p.LinksOf(sw) {
		if port := p.Link(link).From(sw).Port; !p.Grant(owner).Shares(p.Switch(sw), plan.Attachment{Port: port}) {
			ports = append(ports, port)
		}
	}
	return ports
}

// TakesTransit reports whether an application's service would do so at its first port, with no leave.
func (t Terms) TakesTransit() bool {
	s := t.Service
	if s.Owner == 0 || s.In.Port == "" {
		return false
	}
	_, planned := t.Plan.LinkAt(s.From, s.In.Port)
	first := t.Plan.Switch(s.From)
	return planned && !t.Plan.Grant(s.Owner).Shares(first, s.In) && Undercuts(t.Plan, first.Region, t.Plan.Switch(s.To).Region)
}
