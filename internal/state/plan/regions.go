package plan

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// Region is a region with the names of its unrevoked switches.
type Region struct {
	Name     string   `json:"region"`
	Switches []string `json:"switches"`
}

// Uncovered returns, by name, the regions that no policy names. No route from or to them has a waypoint.
func (p *Plan) Uncovered() []Region {
	named, members := p.namedRegions(), map[string][]string{}
	for _, s := range p.switches.list {
		if !named[s.Region] && !s.Revoked {
			members[s.Region] = append(members[s.Region], s.Name)
		}
	}
	regions := []Region{}
	for _, name := range slices.Sorted(maps.Keys(members)) {
		regions = append(regions, Region{name, members[name]})
	}
	return regions
}

func (p *Plan) namedRegions() map[string]bool {
	named := map[string]bool{}
	for _, policy := range p.policies {
		named[policy.FromRegion], named[policy.ToRegion] = true, true
	}
	return named
}

// CheckSpelling reports a switch whose region differs only in letter case, accents, spaces or
// punctuation from one that a policy names. It would be routed round its firewall. The cluster accepts
// such a plan, so the tools that draft one must ask. Flaws that the earlier plan has too are passed
// over, so that such a plan can still be changed; earlier is nil at the founding.
func (p *Plan) CheckSpelling(earlier *Plan) error {
	var known map[misspelling]bool
	if earlier != nil {
		known = map[misspelling]bool{}
		for _, m := range earlier.misspellings() {
			known[m] = true
		}
	}
	for _, m := range p.misspellings() {
		if !known[m] {
			return fmt.Errorf("switch %s is in the region %q, so the policies for %q would not apply to it; spell the two alike, or name them apart", m.sw, m.region, m.like)
		}
	}
	return nil
}

type misspelling struct{ sw, region, like string }

func (p *Plan) misspellings() (list []misspelling) {
	spellings := map[string][]string{}
	for _, region := range slices.Sorted(maps.Keys(p.namedRegions())) {
		spellings[netfile.Skeleton(region)] = append(spellings[netfile.Skeleton(region)], region)
	}
	for _, s := range p.switches.list {
		for _, like := range spellings[netfile.Skeleton(s.Region)] {
			if like != s.Region && !s.Revoked {
				list = append(list, misspelling{s.Name, s.Region, like})
			}
		}
	}
	return list
}
