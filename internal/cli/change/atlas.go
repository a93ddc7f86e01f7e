package change

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// atlas is the ways of some services in one world.
type atlas struct {
	*world
	services []plan.Service
	found    []lawful.Way
}

// atlases returns those of two worlds. If one is narrower, it searches there only for the services whose ways in the other are spoilt.
func atlases(before, after *world, were, are []plan.Service) (was, is atlas) {
	if kept := before.keptIn(after); kept != nil {
		was = atlas{before, were, before.ways(were)}
		return was, was.narrowed(after, kept, are)
	}
	is = atlas{after, are, after.ways(are)}
	return is.narrowed(before, after.keptIn(before), were), is
}

const spoilt = ^uint32(0)

// keptIn gives each of w's links its id in a narrower world, or spoilt if it is gone or heavier there. It returns nil unless the
// other is narrower: it has the same policies, and no link that is new or lighter. A lightest route that it keeps is then its
// lightest too, and wins the same ties, since ids keep their order.
func (w *world) keptIn(other *world) []uint32 {
	if !slices.Equal(w.Plan.Policies(), other.Plan.Policies()) {
		return nil
	}
	for sw := range ident.Switch(min(w.Plan.NumSwitches(), other.Plan.NumSwitches())) {
		if a, b := w.Plan.Switch(sw), other.Plan.Switch(sw); a.Role != b.Role || a.Region != b.Region {
			return nil
		}
	}
	kept, sameIDs := slices.Repeat([]uint32{spoilt}, w.Plan.NumLinks()), w.Plan.SameWiring(other.Plan)
	for there := range uint32(other.Plan.NumLinks()) {
		if !other.carries(there) {
			continue
		}
		here, has := there, sameIDs
		if l := other.Plan.Link(there); !has && w.Plan.Switch(l.A) != nil {
			here, has = w.Plan.LinkAt(l.A, l.APort)
			has = has && unpriced(w.Plan.Link(here)) == unpriced(l)
		}
		if !has || !w.carries(here) || w.carrying.Weight(here) > other.carrying.Weight(there) {
			return nil
		}
		if w.carrying.Weight(here) == other.carrying.Weight(there) {
			kept[here] = there
		}
	}
	return kept
}

// narrowed returns the atlas of another world, given what keptIn says of it.
func (a atlas) narrowed(w *world, kept []uint32, services []plan.Service) atlas {
	known := make(map[string]int, len(a.services))
	for i := range a.services {
		known[a.services[i].Name] = i
	}
	next := atlas{w, services, make([]lawful.Way, len(services))}
	var lacking []plan.Service
	for i, s := range services {
		if j, has := known[s.Name]; has && kept != nil && s == a.services[j] {
			next.found[i] = w.keeping(s, a.found[j], kept)
		}
		if !next.found[i].Found {
			lacking = append(lacking, s)
		}
	}
	found := w.ways(lacking)
	for i := range next.found {
		if !next.found[i].Found {
			next.found[i], found = found[0], found[1:]
		}
	}
	return next
}

// keeping returns a way from a wider world by w's ids, or none if it takes a search to know the service's.
func (w *world) keeping(s plan.Service, way lawful.Way, kept []uint32) lawful.Way {
	if s.Constraints != "" || w.Plan.Switch(s.From).Revoked || lawful.TermsOf(w.Plan, s).Ends() != lawful.None {
		return lawful.Way{}
	}
	way.Links = slices.Clone(way.Links)
	for i, link := range way.Links {
		if way.Links[i] = kept[link]; kept[link] == spoilt || w.Deaf[ident.Switch(way.Switches[i])] {
			return lawful.Way{}
		}
	}
	return way
}

// heard returns the atlas in which no path relies on a switch that takes no new rules.
func (a atlas) heard() atlas { return a.narrowed(a.hearing(), a.keptIn(a.world), a.services) }
