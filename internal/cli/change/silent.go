package change

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// unheeding names the services whose routes meet a drain on a leg that starts at an absent switch. Only that one could change the leg's hops.
func (c *Cabling) unheeding(live *world, d Drains, all []plan.Service) (names []string) {
	if len(c.wire.Absent) == 0 {
		return nil
	}
	p, absentRoles := live.Plan, map[plan.Role]bool{}
	for _, sw := range c.wire.Absent {
		if at := p.Switch(ident.Switch(sw)); at != nil {
			absentRoles[at.Role] = true
		}
	}
	via := func(s plan.Service) plan.Role { return lawful.Policy(p, &s) }
	var ways []plan.Service
	for _, s := range all {
		ways = append(ways, s.Directions()...)
	}
	doubtful := slices.DeleteFunc(ways, func(s plan.Service) bool { return !c.absent(s.From) && !via(s).Any(absentRoles) })
	for i, way := range live.ways(doubtful) {
		start, due := doubtful[i].From, via(doubtful[i]).List()
		for hop, id := range way.Links {
			if at := ident.Switch(way.Switches[hop]); len(due) > 0 && p.Switch(at).Role == due[0] {
				start, due = at, due[1:]
			}
			if c.absent(start) && d.Covers(p.Link(id)) {
				names = append(names, doubtful[i].Name)
				break
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
