package forwarding

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/costs"
)

// agenda finds the planned services that a round may have work for, without a look at the rest.
type agenda struct {
	costs costs.Table
	// byLink has the services whose path crosses each link, and byPhase those at each place in the cycle.
	byLink  map[uint32][]*service
	byPhase [][]*service
	// flagged has every service that is not known to be at rest on a path that works.
	flagged []*service
}

// reset starts again from a plan's services.
func (a *agenda) reset(planned []*service, table costs.Table, cycle uint64) {
	for _, s := range a.flagged {
		s.flagged = false
	}
	*a = agenda{costs: table, byLink: map[uint32][]*service{}, byPhase: make([][]*service, cycle)}
	for _, s := range planned {
		phase := uint64(s.ID) % cycle
		s.links, a.byPhase[phase] = nil, append(a.byPhase[phase], s)
		a.flag(s)
	}
}

func (a *agenda) flag(s *service) {
	if !s.flagged {
		s.flagged, a.flagged = true, append(a.flagged, s)
	}
}

func (a *agenda) flagLink(link uint32) {
	for _, s := range a.byLink[link] {
		a.flag(s)
	}
}

// followCosts flags the services that cross a link that has become unusable.
func (a *agenda) followCosts(table costs.Table) {
	for link := range costs.Diff(a.costs, table) {
		if table.At(link) == costs.Unusable {
			a.flagLink(link)
		}
	}
	a.costs = table
}

// moved takes in that a service's path was over the former links. A link may be in a path twice.
func (a *agenda) moved(s *service, former []uint32) {
	for _, link := range former {
		if link == noLink || slices.Contains(s.links, link) {
			continue
		}
		if a.byLink[link] = slices.DeleteFunc(a.byLink[link], func(o *service) bool { return o == s }); len(a.byLink[link]) == 0 {
			delete(a.byLink, link)
		}
	}
	for _, link := range s.links {
		if link != noLink && !slices.Contains(former, link) {
			a.byLink[link] = append(a.byLink[link], s)
		}
	}
}

// take returns the services that are flagged or have a chore in a round, in the plan's order. It
// clears the flags.
func (a *agenda) take(r Round) []*service {
	for phase := range r.phasesWithChores() {
		for _, s := range a.byPhase[phase] {
			a.flag(s)
		}
	}
	due := a.flagged
	a.flagged = make([]*service, 0, len(due))
	for _, s := range due {
		s.flagged = false
	}
	slices.SortFunc(due, func(a, b *service) int { return cmp.Compare(a.place, b.place) })
	return due
}
