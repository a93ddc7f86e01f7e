package forwarding

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// What one round takes on. The rest waits for a later one.
const (
	// maxMends bounds the services whose path has broken, and maxStarts those that have none, so that
	// adding thousands delays no repair.
	maxMends, maxStarts = 2048, 256
	// maxFlows bounds one switch's change, which has to fit in a message.
	maxFlows = 4096
)

// Deriver decides rounds, in any order. Its zero value is ready for use, by one goroutine.
type Deriver struct{ index index }

// Derive returns the change for each switch that needs one. The router must be the round's.
func (d *Deriver) Derive(r Round, router *route.Router) map[ident.Switch]*pb.RuleChange {
	x := &d.index
	x.advance(r.View)
	w := &work{Round: r, router: router, doors: x.doors, agenda: &x.agenda, ways: map[gap]route.Route{}, out: changes{r.View, map[ident.Switch]*pb.RuleChange{}}}
	var broken, pathless []*service
	for _, s := range x.agenda.take(r) {
		w.tidy(s)
		works := s.works(r.View.Costs(), 0, len(s.path))
		if !works || s.oldDoors() {
			x.agenda.flag(s)
		}
		switch {
		case works:
			w.maintain(s)
		case len(s.links) > 0 || s.evades:
			broken = append(broken, s)
		default:
			pathless = append(pathless, s)
		}
	}
	w.mendSome(broken, maxMends)
	w.mendSome(pathless, maxStarts)

	gone := x.unplanned()
	slices.SortFunc(gone, func(a, b *service) int { return cmp.Compare(a.ID, b.ID) })
	for _, s := range gone {
		w.tidy(s)
		w.sweepIfDue(s)
	}
	return w.out.bySwitch
}

// work is one round's derivation.
type work struct {
	Round
	router *route.Router
	doors  map[place]bool
	agenda *agenda
	ways   map[gap]route.Route
	out    changes
}

// tidy brings a service's path up to date, and shuts the ways in that the plan has dropped.
func (w *work) tidy(s *service) {
	if s.stale {
		former := slices.Clone(s.links)
		s.follow(w.View.Plan())
		w.agenda.moved(s, former)
	}
	if !s.oldDoors() {
		return
	}
	for _, at := range s.spare() {
		// A door that has passed to another service is replaced by that one's.
		if at.Label == 0 && !w.doors[at] {
			w.out.remove(s, at)
		}
	}
}

func (w *work) maintain(s *service) {
	if c := w.choresOf(s.ID); c.review || c.follow && len(s.rules) > len(s.path) {
		w.review(s)
	} else if c.sweep {
		w.sweepIfDue(s)
	}
}

// mendSome takes at most limit services, starting at another in each round.
func (w *work) mendSome(services []*service, limit int) {
	for i := range min(len(services), limit) {
		w.mend(services[(w.View.Version()*uint64(limit)+uint64(i))%uint64(len(services))])
	}
}

// mend drops a service's packets at its first switch unless it has a path to repair. A new service
// starts so too: nothing is routed for a switch until it has shown that it installs rules.
func (w *work) mend(s *service) {
	if len(s.path) > 0 && !s.evades && w.repair(s) {
		return
	}
	if action, ok := s.rules[s.door()]; !ok || action != (rule.Action{}) {
		w.out.set(s, s.door(), rule.Action{})
	} else {
		w.sweepIfDue(s)
	}
}

// repair takes the next step in getting a path to work, and reports whether there is a way to.
func (w *work) repair(s *service) bool {
	stops, ok := w.patched(s)
	if !ok || slices.ContainsFunc(stops, func(at stop) bool { return w.deaf(s, at.sw) }) {
		r, routed := w.routeFor(s)
		if !routed {
			return false
		}
		stops = stopsOf(w.View.Plan(), r, s.stage)
	}
	w.steer(s, stops, slices.DeleteFunc(s.detours(stops), func(d detour) bool { return s.works(w.View.Costs(), d.fork, d.join) }))
	return true
}

// review takes the next step in moving a working path onto its route.
func (w *work) review(s *service) {
	if r, ok := w.routeFor(s); ok && !slices.Equal(r.Links, s.links) {
		stops := stopsOf(w.View.Plan(), r, s.stage)
		w.steer(s, stops, s.detours(stops))
	}
}

func (w *work) steer(s *service, stops []stop, detours []detour) {
	if slices.ContainsFunc(detours, func(d detour) bool { return s.fall(d) == 0 }) {
		// Detours within detours have used up the ranks, so the whole path is laid again.
		detours = []detour{{stops, 0, len(s.path)}}
	}
	for _, d := range detours {
		s.build(d, w.colourOf(s.ID), &w.out)
	}
}

// sweepIfDue removes the rules that no packet can come to, nor will by a turn that is on its way.
func (w *work) sweepIfDue(s *service) {
	if len(s.rules) == len(s.path) || !w.choresOf(s.ID).sweep {
		return
	}
	spare, kept := s.spare(), map[rule.Label]bool{}
	// By falling rank, a rule comes before the one that it leads to.
	slices.SortStableFunc(spare, func(a, b place) int { return cmp.Compare(b.rank(), a.rank()) })
	for _, at := range spare {
		if at.Label == 0 || kept[at.Label] || s.planned && uint32(at.Label%2) == w.colourOf(s.ID) {
			kept[s.rules[at].Next] = true
		} else {
			w.out.remove(s, at)
		}
	}
}

// changes gathers a round's result.
type changes struct {
	view     *view.View
	bySwitch map[ident.Switch]*pb.RuleChange
}

func (c *changes) set(s *service, at place, action rule.Action) {
	if change := c.withRoom(at.sw); change != nil {
		change.Set = append(change.Set, rule.Rule{Service: s.ID, Match: at.Match, Action: action}.Flow())
	}
}

func (c *changes) remove(s *service, at place) {
	if change := c.withRoom(at.sw); change != nil {
		change.Remove = append(change.Remove, rule.Rule{Service: s.ID, Match: at.Match}.Flow())
	}
}

func (c *changes) withRoom(sw ident.Switch) *pb.RuleChange {
	change := c.bySwitch[sw]
	if change == nil {
		change = &pb.RuleChange{Boot: c.view.Position(sw).Boot}
		c.bySwitch[sw] = change
	}
	if len(change.Set)+len(change.Remove) == maxFlows {
		return nil
	}
	return change
}
