package plan

import "slices"

// Via returns the roles of the policy between two regions, if they have one.
func (p *Plan) Via(from, to string) Role {
	if i, has := slices.BinarySearchFunc(p.policies, Policy{FromRegion: from, ToRegion: to}, comparePolicies); has {
		return p.policies[i].Via
	}
	return ""
}

// ViasInto returns the roles of the policies into a region, each list once.
func (p *Plan) ViasInto(region string) []Role {
	l := p.layout
	l.listing.Do(func() {
		l.into = map[string][]Role{}
		for _, policy := range p.policies {
			if vias := l.into[policy.ToRegion]; !slices.Contains(vias, policy.Via) {
				l.into[policy.ToRegion] = append(vias, policy.Via)
			}
		}
	})
	return l.into[region]
}
