package change

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// Crossers has the services whose paths cross what a change drains, by their whole names. Each has its switches' names, if it delivers.
type Crossers map[string][]string

// doubtful returns the services that may be unable to leave a drain: an end has no link up, or a switch that would have to move them may be absent.
func (c *Cabling) doubtful(live *world) []plan.Service {
	absentRoles := map[plan.Role]bool{}
	for _, sw := range c.wire.Absent {
		if at := live.Plan.Switch(ident.Switch(sw)); at != nil {
			absentRoles[at.Role] = true
		}
	}
	return slices.DeleteFunc(c.sending(c.services(live.Plan)), func(s plan.Service) bool {
		return !live.cutOff(s) && !c.absent(s.From) && (!s.Line || !c.absent(s.To)) && !lawful.Policy(live.Plan, &s).Any(absentRoles)
	})
}

// cutOff reports whether an end of a service has no link up. Its switch may still forward.
func (w *world) cutOff(s plan.Service) bool {
	return !slices.ContainsFunc(w.Plan.LinksOf(s.From), w.usable) || !slices.ContainsFunc(w.Plan.LinksOf(s.To), w.usable)
}

// crossers takes the routes of some services for their paths.
func (w *world) crossers(d Drains, services []plan.Service) Crossers {
	found := Crossers{}
	for i, way := range w.ways(services) {
		if way.Found && slices.ContainsFunc(way.Links, func(id uint32) bool { return d.Covers(w.Plan.Link(id)) }) {
			found[services[i].Name] = w.path(way).Switches
		}
	}
	return found
}

// immovable names those of some services that cross a drain and have no link up at an end, and those that cross it on a leg which starts at an absent switch.
func (c *Cabling) immovable(live *world, d Drains, services []plan.Service, crossers Crossers) (held, unheard []string) {
	for _, s := range services {
		switch path, crosses := crossers[s.Name]; {
		case !crosses:
		case live.cutOff(s):
			held = append(held, s.Name)
		case len(path) == 0 || c.unheeded(live.Plan, d, s, path):
			unheard = append(unheard, s.Name)
		}
	}
	slices.Sort(held)
	slices.Sort(unheard)
	return held, unheard
}

// unheeded reports whether a path meets a drain on a leg that starts at an absent switch. Only that one could change the leg's hops.
func (c *Cabling) unheeded(p *plan.Plan, d Drains, s plan.Service, names []string) bool {
	path := make([]ident.Switch, len(names))
	for i, name := range names {
		path[i], _ = p.Named(name)
	}
	for _, way := range s.Directions() {
		start, due := way.From, lawful.Policy(p, &way).List()
		for i, at := range path[:len(path)-1] {
			if len(due) > 0 && p.Switch(at).Role == due[0] {
				start, due = at, due[1:]
			}
			if c.absent(start) && slices.ContainsFunc(p.LinksOf(at), func(id uint32) bool { return p.Across(id, at) == path[i+1] && d.Covers(p.Link(id)) }) {
				return true
			}
		}
		slices.Reverse(path)
	}
	return false
}
