package forwarding

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

// A bridge whose agent is dead goes on forwarding, but its links are down in the view, and no route crosses them.
// So a repair that finds no route keeps the ends of the path as far as they have such links, and searches only between them.

// unsearchable reports whether packets get on from a hop by a link that no search takes.
func (h hop) unsearchable() bool { return h.wire != nil && h.wire.state == unattended }

// keptEnds returns the hops between which a repair needs a new way. The last is past the path's end if that is to be laid again.
func (s *service) keptEnds() (first, last int) {
	for i := 0; i < len(s.path) && s.path[i].carries(); i++ {
		if s.path[i].unsearchable() {
			first = i + 1
		}
	}
	last = len(s.path)
	for i := last - 1; s.arrives && i >= first && s.path[i].carries(); i-- {
		if s.path[i].unsearchable() {
			last = i
		}
	}
	return first, last
}

func (s *service) keepsAnEnd() bool {
	first, last := s.keptEnds()
	return first > 0 || last < len(s.path)
}

// spliced returns a route that keeps those ends and the path's waypoints, without some switches.
func (w *work) spliced(s *service, without []uint32) (route.Route, bool) {
	if !s.keepsAnEnd() {
		return route.Route{}, false
	}
	first, last := s.keptEnds()
	ban, end := diverse.Ban{}, s.To
	if other := s.partner(); other != nil && w.fit(other) {
		ban = w.beside(other)
	}
	ban = w.terms(s).Margin(route.Route{}, ban).Ban
	ban.Switches = slices.Concat(ban.Switches, without)
	if last < len(s.path) {
		end = s.path[last].sw
	}
	filters := func(hops []hop) int {
		return len(slices.DeleteFunc(slices.Clone(hops), func(h hop) bool { return h.rule == nil || !h.rule.Filter }))
	}
	var targets []ident.Switch
	if own, legs := w.waypoints(s), s.role.Len(); legs > 0 {
		targets = own[filters(s.path[:first]) : legs-filters(s.path[last:])]
	}
	r, at := w.along(route.Route{Switches: []uint32{uint32(s.From)}}, s.path[:first]), s.path[first].sw
	for _, target := range append(targets, end) {
		if w.plan.Switch(target) == nil {
			return route.Route{}, false
		}
		way := w.wayWithin(gap{at, target}, ban)
		if way.Switches == nil {
			return route.Route{}, false
		}
		r.Switches, r.Links, r.Cost, at = append(r.Switches, way.Switches[1:]...), append(r.Links, way.Links...), r.Cost+way.Cost, target
	}
	r = w.along(r, s.path[last:])
	return r, w.terms(s).Oversteps(r) == lawful.None && !w.misplaced(s)
}
