package forwarding

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// transitBars returns those that keep what a switch's links bring from the applications that could take it round a waypoint. See [lawful.Undercuts].
// They go by owners, and are as wide as they can be, so that few new services need new ones at every link.
func (x *index) transitBars(sw ident.Switch) (bars []rule.Guard) {
	var undercutting set[ident.Application]
	for s := range x.switches[sw].portless {
		if s.Owner != 0 && !undercutting.has(s.Owner) && x.undercuts(regionsOf(x.plan, s)) {
			undercutting.put(s.Owner, true)
		}
	}
	if len(undercutting) == 0 {
		return nil
	}
	portless, links, byTrusted := x.switches[sw].portlessByOwner(), x.plan.LinksOf(sw), map[string][]netip.Prefix{}
	owners := slices.Sorted(maps.Keys(portless))
	for _, link := range links {
		port := x.plan.Link(link).From(sw).Port
		trusted := slices.DeleteFunc(slices.Clone(owners), func(owner ident.Application) bool {
			return undercutting.has(owner) && !x.plan.Grant(owner).Shares(x.plan.Switch(sw), plan.Attachment{Port: port})
		})
		key := fmt.Sprint(trusted)
		if _, known := byTrusted[key]; !known {
			foreign, spared := divide(trusted, portless)
			byTrusted[key] = sparing(spared, foreign, max(fineBars/len(links), maxBars))
		}
		for _, prefix := range byTrusted[key] {
			bars = append(bars, rule.Bar(rule.Attachment{Port: port, VLAN: rule.AnyVLAN}, prefix))
		}
	}
	return bars
}

func (x *index) undercuts(pair regions) bool {
	if _, known := x.undercutting[pair]; !known {
		x.undercutting[pair] = lawful.Undercuts(x.plan, pair[0], pair[1])
	}
	return x.undercutting[pair]
}

// rejudgeEnds takes in what a change of links, policies or grants has done to the ports at which services start and end.
func (x *index) rejudgeEnds(old *plan.Plan) {
	if x.plan.SameWiring(old) && slices.Equal(x.plan.Policies(), old.Policies()) && slices.Equal(x.plan.Grants(), old.Grants()) {
		return
	}
	for _, s := range x.byEntrance {
		if s.Owner != 0 && s.In.Port == "" {
			x.unguarded.put(s.From, true)
		}
		if (lawful.Terms{Plan: old, Service: &s.Service}).Ends() != x.terms(s).Ends() {
			x.touch(s)
		}
	}
}
