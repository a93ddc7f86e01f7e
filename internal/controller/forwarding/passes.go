package forwarding

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// passes returns a bridge's passes and refusals, for the services that it filters and for some more, and its admissions.
// One that has left the plan may still carry. It keeps those that it has as long as its rule, and leaves its zone to its heir.
func (x *index) passes(sw ident.Switch, more []*service) (guards []rule.Guard) {
	h := &x.switches[sw]
	if !h.IsBridge() {
		return nil
	}
	services := slices.Clone(more)
	var left set[uint32]
	var replaced []*service
	for id := range h.filtered {
		if s := x.services[id]; s != nil && s.planned {
			services = append(services, s)
		} else if left.put(id, true); s != nil {
			if heir := x.byEntrance[s.entrance()]; heir != nil && heir.tenant() == s.tenant() {
				replaced = append(replaced, s)
			}
		}
	}
	for _, held := range h.guards {
		if held.Service != 0 && left.has(held.Service) {
			guards = append(guards, held.Guard)
		}
	}
	slices.SortFunc(replaced, byID)
	slices.SortFunc(services, byID)
	entering := slices.SortedFunc(maps.Keys(h.attached), byID)
	zones := h.zones(slices.Concat(services, replaced, entering))
	for _, s := range entering {
		guards = append(guards, rule.Admission(s.ID, rule.Attachment(s.In), s.Prefix, zones[s.tenant()]))
	}
	for _, s := range services {
		ipv6, zone := s.Prefix.Addr().Is6(), zones[s.tenant()]
		if h.appliance > 0 && !s.translatedBy(x.plan.Switch(sw).Role) {
			guards = append(guards, rule.Pass(s.ID, s.Prefix, zone), rule.Refusal(s.ID, ipv6))
		} else if zone != 0 {
			guards = append(guards, rule.Pass(s.ID, rule.Everywhere(ipv6), zone))
		}
	}
	return guards
}

// translatedBy reports whether a NAT may have changed a service's destination by the time that a role's appliance gives a packet back.
func (s *service) translatedBy(role plan.Role) bool {
	roles := s.role.List()
	nat := slices.Index(roles, netfile.NAT)
	return nat >= 0 && slices.Contains(roles[nat:], role)
}

// tenant is a service's two ends, in an order that makes it that of the way back too. With no port it is the zero value.
type tenant [2]plan.Circuit

func (s *service) tenant() tenant {
	a, b := plan.Circuit{Switch: s.From, Attachment: s.In}, plan.Circuit{Switch: s.To, Attachment: s.Out}
	switch {
	case a.Port == "" && b.Port == "":
		return tenant{}
	case cmp.Or(cmp.Compare(a.Switch, b.Switch), cmp.Compare(a.Port, b.Port), cmp.Compare(a.VLAN, b.VLAN)) > 0:
		return tenant{b, a}
	}
	return tenant{a, b}
}

// zones gives each tenant of some services a zone of its own, while there are any. A tenant keeps the one that its passes have.
// A new one starts from its hash, so that it seldom meets the connections of one that has left.
func (g *guarded) zones(services []*service) map[tenant]uint16 {
	held, zones := map[uint32]uint16{}, map[tenant]uint16{{}: 0}
	taken, given := set[uint16]{0: {}}, set[uint16]{0: {}}
	for _, pass := range g.guards {
		id := cmp.Or(pass.Service, pass.For)
		held[id] = max(held[id], pass.Zone)
		taken.put(pass.Zone, true)
	}
	for _, s := range services {
		if _, has := zones[s.tenant()]; !has && !given.has(held[s.ID]) {
			zones[s.tenant()] = held[s.ID]
			given.put(held[s.ID], true)
		}
	}
	for _, s := range services {
		if _, has := zones[s.tenant()]; has || len(taken) > math.MaxUint16 {
			continue
		}
		zone := uint16(crc32.ChecksumIEEE(fmt.Append(nil, s.tenant())))
		for taken.has(zone) {
			zone++
		}
		zones[s.tenant()] = zone
		taken.put(zone, true)
	}
	return zones
}
