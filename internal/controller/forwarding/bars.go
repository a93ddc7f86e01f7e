package forwarding

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sort"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// A packet whose own first rule is absent would fall to any other that covers it. This file sees that it does not.

// A circuit's bars against other owners would grow with the square of the services. So past maxBars in a family they are widened.
// Where that would cover a service which the circuit may use, it has finer ones, up to its share of a switch's fineBars.
const maxBars, fineBars = 3, 2048

// bars returns those that keep from a switch's portless services what a tenant's service is for, and
// from the applications' all that comes from other owners' circuits.
func (g *guarded) bars() (bars []rule.Guard) {
	if len(g.portless) == 0 || len(g.ends) == 0 {
		return nil
	}
	portless := g.portlessByOwner()
	taken, owners := coverOf(slices.Concat(slices.Collect(maps.Values(portless))...)), map[plan.Attachment][]ident.Application{}
	for s := range g.attached {
		if taken.overlaps(s.Prefix) {
			bars = append(bars, rule.Bar(rule.Attachment(s.In), s.Prefix))
		}
	}
	for e := range g.ends {
		owners[e.Attachment] = append(owners[e.Attachment], e.owner)
	}
	byOwners := map[string][]netip.Prefix{}
	for circuit, own := range owners {
		slices.Sort(own)
		key := fmt.Sprint(own)
		if _, known := byOwners[key]; !known {
			byOwners[key] = foreignTo(own, portless, max(fineBars/len(owners), maxBars))
		}
		for _, prefix := range byOwners[key] {
			bars = append(bars, rule.Bar(rule.Attachment(circuit), prefix))
		}
	}
	return bars
}

func (g *guarded) portlessByOwner() map[ident.Application][]netip.Prefix {
	portless := map[ident.Application][]netip.Prefix{}
	for s := range g.portless {
		portless[s.Owner] = append(portless[s.Owner], s.Prefix)
	}
	return portless
}

// foreignTo returns few prefixes that cover those of all applications but some. If no more than limit are
// needed for it, they cover none of the operators', nor of those applications'.
func foreignTo(own []ident.Application, portless map[ident.Application][]netip.Prefix, limit int) []netip.Prefix {
	foreign, spared := divide(own, portless)
	if wide := widened(foreign); !slices.ContainsFunc(wide, spared.overlaps) {
		return wide
	}
	return sparing(spared, foreign, limit)
}

func divide(own []ident.Application, portless map[ident.Application][]netip.Prefix) (foreign []netip.Prefix, _ cover) {
	var usable []netip.Prefix
	for owner, prefixes := range portless {
		if owner == 0 || slices.Contains(own, owner) {
			usable = append(usable, prefixes...)
		} else {
			foreign = append(foreign, prefixes...)
		}
	}
	return foreign, coverOf(usable)
}

// sparing widens each prefix as far as it can without covering a spared address. If that leaves over limit, it spares none.
func sparing(spared cover, foreign []netip.Prefix, limit int) []netip.Prefix {
	var fine []netip.Prefix
	for _, p := range foreign {
		cut := func(bits int) netip.Prefix { return netip.PrefixFrom(p.Addr(), bits).Masked() }
		fine = append(fine, cut(sort.Search(p.Bits(), func(bits int) bool { return !spared.overlaps(cut(bits)) })))
	}
	if fine = coverOf(fine); len(fine) > limit {
		return widened(foreign)
	}
	return fine
}

// widened cuts each family's prefixes to the greatest length at which no more than maxBars cover them.
func widened(prefixes []netip.Prefix) (few []netip.Prefix) {
	if len(prefixes) <= maxBars {
		return prefixes
	}
	all := coverOf(prefixes)
	for _, width := range []int{32, 128} {
		cutBy := func(bits int) (c cover) {
			for _, p := range all {
				if p.Addr().BitLen() != width || len(c) > 0 && c[len(c)-1].Contains(p.Addr()) {
					continue
				}
				if c = append(c, netip.PrefixFrom(p.Addr(), min(p.Bits(), width-bits)).Masked()); len(c) > maxBars {
					break
				}
			}
			return c
		}
		few = append(few, cutBy(sort.Search(width, func(bits int) bool { return len(cutBy(bits)) <= maxBars }))...)
	}
	return few
}

// shutNarrower gives a drop to each service that has no first rule, and whose packets one of those that start to carry would take.
// As in guardAt, a rule that is new does not trust the view for which those are. A switch skips the drop if it has a rule.
func (w *work) shutNarrower(sw ident.Switch) {
	o, opened, added := w.out.of(sw), map[plan.Attachment]cover{}, map[plan.Attachment]cover{}
	var repaired set[*service] // Routine work may wait for a later round.
	for u := repair; u <= routine; u++ {
		for _, next := range o.steps[u] {
			s := next.of
			if s == nil || next.flow.Match.Label != 0 {
				continue
			}
			if repaired.put(s, u == repair); !s.entered() {
				added[s.In] = append(added[s.In], s.Prefix)
			}
			if len(next.flow.Actions) > 0 && (!s.entered() || s.drops()) {
				opened[s.In] = append(opened[s.In], s.Prefix)
			}
		}
	}
	lacking, doubted := w.narrower(sw, opened, false), w.narrower(sw, added, true)
	for _, s := range append(lacking, doubted[:min(len(doubted), maxFlows/4)]...) {
		if !repaired.has(s) {
			o.ahead = append(o.ahead, step{flow: rule.Rule{Service: s.ID, Match: s.entrance().match()}.Flow()})
		}
	}
}

// narrower returns the services that start at a switch within some wider prefixes, and have their first rule or lack it.
func (x *index) narrower(sw ident.Switch, wider map[plan.Attachment]cover, entered bool) (found []*service) {
	if len(wider) == 0 {
		return nil
	}
	for in, prefixes := range wider {
		wider[in] = coverOf(prefixes)
	}
	for s := range x.switches[sw].portless {
		if s.entered() == entered && wider[s.In].exceeds(s.Prefix) {
			found = append(found, s)
		}
	}
	for s := range x.switches[sw].attached {
		if s.entered() == entered && wider[s.In].exceeds(s.Prefix) {
			found = append(found, s)
		}
	}
	slices.SortFunc(found, byID)
	return found
}

// cover is a set of addresses, as prefixes that are in order and do not overlap.
type cover []netip.Prefix

func comparePrefixes(a, b netip.Prefix) int {
	return cmp.Or(a.Addr().Compare(b.Addr()), cmp.Compare(a.Bits(), b.Bits()))
}

func coverOf(prefixes []netip.Prefix) (c cover) {
	slices.SortFunc(prefixes, comparePrefixes)
	for _, p := range prefixes {
		if len(c) == 0 || !c[len(c)-1].Overlaps(p) {
			c = append(c, p)
		}
	}
	return c
}

func (c cover) overlaps(p netip.Prefix) bool {
	i, _ := slices.BinarySearchFunc(c, p, comparePrefixes)
	return i < len(c) && c[i].Overlaps(p) || c.exceeds(p)
}

func (c cover) includes(p netip.Prefix) bool {
	_, found := slices.BinarySearchFunc(c, p, comparePrefixes)
	return found || c.exceeds(p)
}

// exceeds reports whether a shorter prefix covers p.
func (c cover) exceeds(p netip.Prefix) bool {
	i, _ := slices.BinarySearchFunc(c, p, comparePrefixes)
	return i > 0 && c[i-1].Overlaps(p)
}
