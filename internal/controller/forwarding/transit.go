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
	owners, barred := slices.Sorted(maps.Keys(portless)), map[ident.Application][]string{}
	for owner := range undercutting {
		barred[owner] = lawful.BarredPorts(x.plan, owner, sw)
	}
	for _, link := range links {
		port := x.plan.Link(link).From(sw).Port
		trusted := slices.DeleteFunc(slices.Clone(owners), func(owner ident.Application) bool { return slices.Contains(barred[owner], port) })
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

// findUnbarred finds the services whose first switches lack such a bar. Their paths are stopped at every hop, and not laid until the bar is
// reported. An agent that has only just been upgraded to take bars is given a window for them.
func (w *work) findUnbarred() {
	for sw := range w.unguarded {
		h := &w.switches[sw]
		if !h.heeded || !h.TakesGuards() || w.fresh(h.trapDate, w.now) {
			continue
		}
		needed := map[ident.Application][]cover{}
		for s := range h.portless {
			if s.Owner == 0 || !w.undercuts(regionsOf(w.plan, s)) {
				continue
			}
			if _, known := needed[s.Owner]; !known {
				needed[s.Owner] = h.barredAt(lawful.BarredPorts(w.plan, s.Owner, sw))
			}
			if slices.ContainsFunc(needed[s.Owner], func(c cover) bool { return !c.includes(s.Prefix) }) {
				w.unbarred.put(s, true)
				w.entering.put(s, s.entered())
			}
		}
	}
}

// barredAt returns what the view's bars keep out at each of some ports.
func (g *guarded) barredAt(ports []string) (covers []cover) {
	byPort := map[string][]netip.Prefix{}
	for m, held := range g.guards {
		if m.From.VLAN == rule.AnyVLAN && held.Guard == rule.Bar(m.From, m.Prefix) {
			byPort[m.From.Port] = append(byPort[m.From.Port], m.Prefix)
		}
	}
	for _, port := range ports {
		covers = append(covers, coverOf(byPort[port]))
	}
	return covers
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
