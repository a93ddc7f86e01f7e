// Package diverse finds two routes that share no risk: no link, no duct, and no switch but those that are an end of both.
//
// With ducts that is NP-hard, and the cheapest route for one may leave the other none although a pair exists. So [Pair.Find]
// searches by conflicts. It finds each route alone, picks a risk that they share, and tries both ways to settle that: the second
// route does without it, or the first does. No pair escapes, since in any pair one of the two does without that risk.
//
// Where few links lie in many ducts, that takes too long. It then goes through the routes of one side in turn.
package diverse

import (
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

// MaxSearches bounds those of one method for one pair, so that no wiring can hold up a round.
const MaxSearches = 256

// budgets has those of a short search by conflicts, which decides nearly every pair, of going through routes, and of a long search by conflicts.
var budgets = [...]int{MaxSearches / 8, MaxSearches, MaxSearches}

// Ban is what a route must do without.
type Ban struct{ Switches, Links []uint32 }

func (b Ban) and(more Ban) Ban {
	return Ban{slices.Concat(b.Switches, more.Switches), slices.Concat(b.Links, more.Links)}
}

// Side is one of the two.
type Side struct {
	Ends [2]uint32
	// Find returns a route that keeps to a ban, whenever there is one.
	Find func(Ban) (route.Route, bool)
}

// Pair is two sides in a plan.
type Pair struct {
	Plan  *plan.Plan
	Sides [2]Side
	// Hasty gives up after the short search, and so may miss a pair.
	Hasty bool
}

func (p *Pair) ends(side int, sw uint32) bool { return slices.Contains(p.Sides[side].Ends[:], sw) }

func (p *Pair) ducts(link uint32) []string {
	return strings.FieldsFunc(string(p.Plan.Risk(link).Ducts), func(c rune) bool { return c == ';' })
}

// Beside returns all that one side must do without while the other takes a route.
func (p *Pair) Beside(r route.Route) (ban Ban) {
	ban.Switches = slices.DeleteFunc(slices.Clone(r.Switches), func(sw uint32) bool { return p.ends(0, sw) && p.ends(1, sw) })
	var banned []string
	for _, link := range r.Links {
		for _, duct := range p.ducts(link) {
			if !slices.Contains(banned, duct) {
				banned, ban.Links = append(banned, duct), append(ban.Links, p.Plan.LinksIn(duct)...)
			}
		}
		if risk := p.Plan.Risk(link); !slices.Contains(ban.Switches, uint32(risk.A)) && !slices.Contains(ban.Switches, uint32(risk.B)) {
			for _, parallel := range p.Plan.LinksOf(risk.A) {
				if other := p.Plan.Risk(parallel); risk.Shares(&other) {
					ban.Links = append(ban.Links, parallel)
				}
			}
		}
	}
	return ban
}

// conflict is a risk that two routes share: a duct, or else a link of each between the same two switches, or else a switch.
type conflict struct {
	duct     string
	parallel bool
	of       [2]uint32
}

func (p *Pair) conflicts(routes [2]route.Route) (all []conflict) {
	for _, sw := range routes[0].Switches {
		if slices.Contains(routes[1].Switches, sw) && (!p.ends(0, sw) || !p.ends(1, sw)) {
			all = append(all, conflict{of: [2]uint32{sw, sw}})
		}
	}
	risks := make([]plan.Risk, len(routes[1].Links))
	for i, link := range routes[1].Links {
		risks[i] = p.Plan.Risk(link)
	}
	for _, a := range routes[0].Links {
		risk := p.Plan.Risk(a)
		for i, b := range routes[1].Links {
			if risk.Ducts.Meets(risks[i].Ducts) {
				own, others := p.ducts(a), p.ducts(b)
				all = append(all, conflict{duct: own[slices.IndexFunc(own, func(duct string) bool { return slices.Contains(others, duct) })]})
			} else if risk.Shares(&risks[i]) {
				all = append(all, conflict{parallel: true, of: [2]uint32{a, b}})
			}
		}
	}
	return all
}

// Share reports whether the sides' routes have a risk in common.
func (p *Pair) Share(routes [2]route.Route) bool { return len(p.conflicts(routes)) > 0 }

// Find returns a route for each side, if there is such a pair, and how many searches that took.
func (p *Pair) Find() (routes [2]route.Route, ok bool, searches int) {
	for i, side := range p.Sides {
		if routes[i], ok = side.Find(Ban{}); !ok {
			return routes, false, i + 1
		}
	}
	if second, ok := p.Sides[1].Find(p.Beside(routes[0])); ok && !p.Share([2]route.Route{routes[0], second}) {
		return [2]route.Route{routes[0], second}, true, 3
	}
	s := search{Pair: p, searches: 3, failures: map[conflict]int{}}
	alone := routes
	settle := func() ([2]route.Route, bool) { return s.settle([2]Ban{}, alone) }
	for i, method := range [...]func() ([2]route.Route, bool){settle, s.peel, settle} {
		s.most = s.searches + budgets[i]
		if routes, ok = method(); ok || i == 0 && (p.Hasty || s.searches < s.most) {
			break
		}
	}
	return routes, ok, s.searches
}

type search struct {
	*Pair
	searches, most int
	// failures counts how often a side could not do without a risk. The worst is settled first, or else one that
	// neither side can avoid would be met again under every way to settle the others.
	failures map[conflict]int
}

func (s *search) settle(bans [2]Ban, routes [2]route.Route) ([2]route.Route, bool) {
	all := s.conflicts(routes)
	if len(all) == 0 {
		return routes, true
	}
	c := slices.MaxFunc(all, func(a, b conflict) int { return s.failures[a] - s.failures[b] })
	for _, side := range [...]int{1, 0} {
		next, tried, ok := bans, routes, s.searches < s.most
		switch {
		case c.duct != "":
			next[side] = bans[side].and(Ban{Links: s.Plan.LinksIn(c.duct)})
		case c.parallel:
			next[side] = bans[side].and(Ban{Links: c.of[side : side+1]})
		default:
			next[side], ok = bans[side].and(Ban{Switches: c.of[:1]}), ok && !s.ends(side, c.of[0])
		}
		if ok {
			s.searches++
			tried[side], ok = s.Sides[side].Find(next[side])
		}
		if !ok {
			s.failures[c]++
		} else if found, ok := s.settle(next, tried); ok {
			return found, true
		}
	}
	return routes, false
}

// peel tries one route after another for the first side. Each time it bans a link of the last: one that no pair can have, if there is any.
func (s *search) peel() (routes [2]route.Route, ok bool) {
	find := func(side int, ban Ban) (route.Route, bool) {
		s.searches++
		return s.Sides[side].Find(ban)
	}
	harmless := map[uint32]bool{}
	fatal := func(link uint32) bool {
		if !harmless[link] && s.searches < s.most {
			risk := s.Plan.Risk(link)
			_, harmless[link] = find(1, s.Beside(route.Route{Switches: []uint32{uint32(risk.A), uint32(risk.B)}, Links: []uint32{link}}))
		}
		return !harmless[link]
	}
	for ban := (Ban{}); s.searches < s.most; {
		if routes[0], ok = find(0, ban); !ok || len(routes[0].Links) == 0 {
			break
		}
		if routes[1], ok = find(1, s.Beside(routes[0])); ok && !s.Share(routes) {
			return routes, true
		}
		ban.Links = append(ban.Links, routes[0].Links[max(0, slices.IndexFunc(routes[0].Links, fatal))])
	}
	return routes, false
}
