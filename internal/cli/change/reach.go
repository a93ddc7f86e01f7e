package change

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// reach counts the routes between all pairs of switches, with no search for them: two switches have a route when they are in
// one connected part, and that part has a switch of each role that their policy asks for.
type reach struct {
	plan *plan.Plan
	// parts has the switches that count as ends of routes.
	parts  [][]ident.Switch
	routes int
	// stranded counts, for each policy, the connected pairs that lack a waypoint.
	stranded map[plan.Policy]int
	// partOf gives each unrevoked switch the roles in its part, and so tells the parts apart.
	partOf []*map[plan.Role]bool
	// via has the policies by their regions.
	via map[[2]string]plan.Role
}

// reachOf goes by the usable links. A switch that one of some drains covers whole is no end of a route.
func reachOf(p *plan.Plan, usable func(link uint32) bool, drains ...plan.Drain) reach {
	r := reach{plan: p, stranded: map[plan.Policy]int{}, partOf: make([]*map[plan.Role]bool, p.NumSwitches()), via: map[[2]string]plan.Role{}}
	for _, policy := range p.Policies() {
		r.via[regions(policy)] = policy.Via
	}
	for _, part := range connectedParts(p, usable) {
		roles, regions := map[plan.Role]bool{}, map[string]int{}
		var ends []ident.Switch
		for _, sw := range part {
			r.partOf[sw] = &roles
			if roles[p.Switch(sw).Role] = true; !slices.ContainsFunc(drains, func(d plan.Drain) bool { return d.Switch == sw && d.Port == "" }) {
				ends = append(ends, sw)
				regions[p.Switch(sw).Region]++
			}
		}
		r.parts, r.routes = append(r.parts, ends), r.routes+len(ends)*(len(ends)-1)
		for _, policy := range p.Policies() {
			if len(ends) < 2 {
				break
			}
			if pairs := regions[policy.FromRegion] * regions[policy.ToRegion]; !policy.Via.All(roles) {
				if policy.FromRegion == policy.ToRegion {
					pairs -= regions[policy.FromRegion]
				}
				r.stranded[policy] += pairs
				r.routes -= pairs
			}
		}
	}
	return r
}

// connectedParts groups the switches that usable links join. The links of a revoked switch join nothing.
func connectedParts(p *plan.Plan, usable func(link uint32) bool) (parts [][]ident.Switch) {
	seen := make([]bool, p.NumSwitches())
	for start := range ident.Switch(len(seen)) {
		if seen[start] || p.Switch(start).Revoked {
			continue
		}
		part := []ident.Switch{start}
		seen[start] = true
		for i := 0; i < len(part); i++ {
			for _, id := range p.LinksOf(part[i]) {
				if peer := p.Link(id).From(part[i]).Peer; !seen[peer] && usable(id) && !p.Switch(peer).Revoked {
					seen[peer], part = true, append(part, peer)
				}
			}
		}
		parts = append(parts, part)
	}
	return parts
}

// assures reports whether a service is sure to have a route, which spares a search for it.
func (r reach) assures(s plan.Service) bool {
	return s.Constraints == "" && !s.Line && r.joins(pair{s.From, s.To}) && lawful.TermsOf(r.plan, s).Ends() == lawful.None
}

// joins reports whether two different switches have a route.
func (r reach) joins(ends pair) bool {
	part, via := r.partOf[ends[0]], r.via[[2]string{r.plan.Switch(ends[0]).Region, r.plan.Switch(ends[1]).Region}]
	return ends[0] != ends[1] && part != nil && part == r.partOf[ends[1]] && via.All(*part)
}

func (r reach) routesLostTo(after reach) error {
	if after.routes == r.routes {
		return nil
	}
	var causes []string
	cut, stranded := cutOff(r.plan, r.parts, after.parts), r.strandedIn(after)
	if len(cut) > 0 {
		causes = append(causes, fmt.Sprintf("it cuts %s off from the rest", some(cut, " ")))
	}
	for _, policy := range stranded {
		causes = append(causes, "it leaves "+policy)
	}
	return objectTo("routes lost", slices.Concat(cut, stranded), "the drain would lose %d routes: %s", r.routes-after.routes, some(causes, ", and "))
}

// strandedIn describes the policies under which more pairs lack a waypoint after than in r.
func (r reach) strandedIn(after reach) (policies []string) {
	for _, policy := range after.plan.Policies() {
		if after.stranded[policy] > r.stranded[policy] {
			policies = append(policies, fmt.Sprintf("no %s in reach for the policy from %s to %s", policy.Via, policy.FromRegion, policy.ToRegion))
		}
	}
	return policies
}

// cutOff names, in p's order, the switches that are not in the largest piece of the part that they were in.
// If the part falls into single switches, all are. One that was in no part, or is in none, is not cut off.
func cutOff(p *plan.Plan, before, after [][]ident.Switch) (names []string) {
	is := map[ident.Switch]int{}
	for piece, switches := range after {
		for _, sw := range switches {
			is[sw] = piece
		}
	}
	var cut []ident.Switch
	for _, part := range before {
		hadCompany := len(part) > 1
		part = slices.DeleteFunc(slices.Clone(part), func(sw ident.Switch) bool { _, stays := is[sw]; return !stays })
		if len(part) == 0 {
			continue
		}
		bulk := is[slices.MaxFunc(part, func(a, b ident.Switch) int {
			return cmp.Or(cmp.Compare(len(after[is[a]]), len(after[is[b]])), cmp.Compare(is[b], is[a]))
		})]
		for _, sw := range part {
			if is[sw] != bulk || hadCompany && len(after[bulk]) == 1 {
				cut = append(cut, sw)
			}
		}
	}
	slices.Sort(cut)
	for _, sw := range cut {
		names = append(names, p.Switch(sw).Name)
	}
	return names
}
