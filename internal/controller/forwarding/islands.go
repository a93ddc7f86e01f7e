package forwarding

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
)

// A search for a switch that is cut off may cover the whole network before it fails, and would in every round.
// So the islands are found from their own side, and their services wait until a link there returns.

// reach is how far to look for an island's edge: a little before a search, and further after one has failed.
type reach int

const nearby, afar reach = 0, 1

var maxIsland = [...]int{nearby: 16, afar: 4096}

// lot is an island's switches, and the services that are parked there.
type lot struct {
	switches []ident.Switch
	parked   []*service
}

func (l *lot) park(s *service) {
	s.enqueue(nil)
	s.parked, l.parked = true, append(l.parked, s)
}

// wakeAt queues again the services that a link at one of these switches may give a route.
func (a *agenda) wakeAt(switches ...ident.Switch) {
	a.wake(&a.mainland)
	for _, sw := range switches {
		if island := a.islands[sw]; island != nil {
			a.wake(island)
		}
	}
}

func (a *agenda) wakeAll() {
	a.wake(&a.mainland)
	for _, island := range a.islands {
		a.wake(island)
	}
}

func (a *agenda) wake(l *lot) {
	for _, sw := range l.switches {
		delete(a.islands, sw)
	}
	for _, s := range l.parked {
		if s.planned && !s.touched && s.parked {
			s.enqueue(a.queueFor(s))
		}
	}
	*l = lot{}
}

// island returns a part of the network that has just one of two switches, and no usable link to the rest, if one is in reach.
func (x *index) island(a, b ident.Switch, within reach) *lot {
	if one, other := x.islandOf(a, within), x.islandOf(b, within); one != other {
		return cmp.Or(one, other)
	}
	return nil
}

func (x *index) islandOf(sw ident.Switch, within reach) *lot {
	a, table := &x.agenda, x.view.Costs()
	if x.switches[sw].connected[within] == x.era || a.islands[sw] != nil {
		return a.islands[sw]
	}
	a.floods++
	x.switches[sw].flood = a.floods
	reached := append(make([]ident.Switch, 0, 64), sw)
	for i := 0; i < len(reached); i++ {
		for _, link := range x.plan.LinksOf(reached[i]) {
			next := x.plan.Across(link, reached[i])
			if x.switches[next].flood == a.floods || table.At(link) == costs.Unusable {
				continue
			}
			if x.switches[next].connected[within] == x.era || len(reached) == maxIsland[within] {
				for _, sw := range reached {
					x.switches[sw].connected[within] = x.era
				}
				return nil
			}
			x.switches[next].flood, reached = a.floods, append(reached, next)
		}
	}
	if a.islands == nil {
		a.islands = map[ident.Switch]*lot{}
	}
	island := &lot{switches: slices.Clone(reached)}
	for _, sw := range reached {
		a.islands[sw] = island
	}
	return island
}

// lotOf returns where a service that has no route waits.
func (x *index) lotOf(s *service) *lot {
	if s.keepsAnEnd() { // It needs no link at that end's island.
		return &x.agenda.mainland
	}
	if near := x.island(s.From, s.To, nearby); near != nil {
		return near
	}
	return cmp.Or(x.island(s.From, s.To, afar), &x.agenda.mainland)
}
