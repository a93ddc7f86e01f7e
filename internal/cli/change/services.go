package change

import (
	"hash/maphash"
	"slices"
	"strings"
	"sync"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// fate is a service's way before a change and after it.
type fate struct {
	plan.Service
	was, is lawful.Way
	// new says that the change adds the service.
	new bool
	// unheard says that it has no way of its own, after the change, past the switches that take no new rules.
	unheard bool
}

// fatesOf returns one for each of the services that there are after a change.
func fatesOf(before, after atlas) []fate {
	were, are := before.services, after.services
	earlier := make(map[string]lawful.Way, len(were))
	for i, way := range before.found {
		earlier[were[i].Name] = way
	}
	fates := make([]fate, len(are))
	for i, way := range after.found {
		// A path within one switch has no link by which a drain could move it.
		if s := are[i]; after.drained[s.From] && !before.drained[s.From] {
			way = lawful.Way{}
		}
		was, known := earlier[are[i].Name]
		fates[i] = fate{Service: are[i], was: was, is: way, new: !known}
	}
	return fates
}

// ownName returns a service's name without its application's.
func ownName(s plan.Service) string { return s.Name[strings.IndexByte(s.Name, '/')+1:] }

// partnerOf returns the whole name of the service from which s is diverse. If there is none, no service has that name.
func partnerOf(s plan.Service) string {
	return strings.TrimSuffix(s.Name, ownName(s)) + s.DiverseFrom()
}

// alone is the partner of a service that has none.
const alone = -1

// partnersOf returns the index of each service's partner, if they name each other.
func partnersOf(services []plan.Service) []int {
	partners, halves := slices.Repeat([]int{alone}, len(services)), map[string]int{}
	for i, s := range services {
		if s.Constraints == "" {
			continue
		}
		if j, met := halves[partnerOf(s)]; met && partnerOf(services[j]) == s.Name {
			partners[i], partners[j] = j, i
		}
		halves[s.Name] = i
	}
	return partners
}

// ways asks package lawful, on all cores. The controllers may let either half of a pair with no two paths carry, so each has its own way.
func (w *world) ways(services []plan.Service) []lawful.Way {
	own, shares, seed := slices.Clone(services), make([][]int, cores.Count()), maphash.MakeSeed()
	for i := range own {
		s := &own[i]
		s.Name = ownName(*s)
		share := maphash.String(seed, max(s.Name, s.DiverseFrom())) % uint64(len(shares)) // The same for both of a pair.
		shares[share] = append(shares[share], i)
	}
	ways := make([]lawful.Way, len(own))
	var wg sync.WaitGroup
	for _, share := range shares {
		wg.Go(func() {
			some := make([]plan.Service, len(share))
			for k, i := range share {
				some[k] = own[i]
			}
			for k, way := range w.Routes(some) {
				if way.Unpaired {
					way.Route, way.Found = w.Route(lawful.TermsOf(w.Plan, some[k]))
				}
				if !w.Plan.Switch(some[k].From).Revoked {
					ways[share[k]] = way
				}
			}
		})
	}
	wg.Wait()
	return ways
}

// stops reports whether the change may leave the service without a way, when it had one or is new.
func (f *fate) stops(before, after *world) bool {
	atRisk := f.is.Unpaired && (!f.was.Unpaired || !slices.Equal(before.links(f.was.Route), after.links(f.is.Route)))
	return (f.was.Found || f.new) && (!f.is.Found || atRisk)
}

// stopped returns the fates of some services, and names in order those that may stop. So may one that is left
// only ways through switches which take no new rules.
func stopped(before, after *world, were, are []plan.Service) (fates []fate, names []string) {
	was, is := atlases(before, after, were, are)
	fates = fatesOf(was, is)
	for _, f := range fates {
		if f.stops(before, after) {
			names = append(names, f.Name)
		}
	}
	if len(after.deaf) > 0 {
		for i, f := range fatesOf(was.heard(), is.heard()) {
			fates[i].unheard = !f.is.Found || f.is.Unpaired
			if !f.new && f.stops(before, after) {
				names = append(names, f.Name)
			}
		}
	}
	slices.Sort(names)
	return fates, slices.Compact(names)
}

// inDoubt returns the services that lack a way after a change, with their partners.
func inDoubt(fates []fate) (services []plan.Service) {
	lacking := map[string]bool{}
	for _, f := range fates {
		lacking[f.Name] = !f.is.Found || f.is.Unpaired || f.unheard
	}
	for _, f := range fates {
		if lacking[f.Name] || lacking[partnerOf(f.Service)] {
			services = append(services, f.Service)
		}
	}
	return services
}

// formerly returns what some services were before a change, with the partners that they had.
func formerly(were, some []plan.Service) []plan.Service {
	named := map[string]bool{}
	for _, s := range some {
		named[s.Name] = true
	}
	return slices.DeleteFunc(slices.Clone(were), func(s plan.Service) bool { return !named[s.Name] && !named[partnerOf(s)] })
}

// hearing returns the world in which no path relies on a switch that takes no new rules.
func (w *world) hearing() *world {
	heard := *w
	heard.Deaf = w.deaf
	return &heard
}

// loosened names the services that keep their constraints, and for which the change opens a port whose link they had to avoid,
// or before rules 5 takes away a name. That does not depend on which links are up.
func (p *Proposal) loosened(were, are []plan.Service) (names []string) {
	constraints, loose := map[string]plan.Constraints{}, map[plan.Constraints]bool{}
	for _, s := range were {
		if s.Constraints != "" {
			constraints[s.Name] = s.Constraints
		}
	}
	for _, s := range are {
		if s.Constraints == "" || s.Constraints != constraints[s.Name] {
			continue
		}
		if _, known := loose[s.Constraints]; !known {
			limits, terms := p.Base.Limits(s.Constraints), lawful.TermsOf(p.Next, s)
			open := func(sw ident.Switch, port string) bool {
				id, wired := p.Next.LinkAt(sw, port)
				return wired && terms.MayUse(id)
			}
			loose[s.Constraints] = !p.Base.KeepsLostNames() && len(Beyond(limits.Gone, terms.Limits.Gone)) > 0 || slices.ContainsFunc(limits.AllLinks(p.Base), func(id uint32) bool {
				l := p.Base.Link(id)
				return open(l.A, l.APort) || open(l.B, l.BPort)
			})
		}
		if loose[s.Constraints] {
			names = append(names, s.Name)
		}
	}
	return names
}
