package change

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

// The controllers' search takes milliseconds among full links, and a core switch breaks ten thousand paths. So where many
// break, each keeps what is left of its own, and takes the fewest hops with room between the two parts. That finds room
// whenever there is any, and may take other room than the controllers would. See journal/foretelling-overbooking.md.

// stage is a switch on a service's way, with the number of its policy's roles that are behind it.
type stage struct {
	sw     uint32
	passed int
}

// detour leads from one stage to another.
type detour struct {
	route.Route
	from, to stage
}

// breach is the switches on either side of what has failed of some paths, and their policy.
type breach struct {
	before, after uint32
	via           plan.Role
}

// bypass gives a service with no constraints a detour round the links of its path that are down, and keeps that for the next.
// It is not sure unless it has either done so, or found that no route has room.
func (b *booking) bypass(i int, known map[breach][]detour) (moved, sure bool) {
	h, via := b.held[i], lawful.Policy(b.Plan, &b.services[i])
	first, last := slices.IndexFunc(h.Links, b.down), len(h.Links)
	for !b.down(h.Links[last-1]) {
		last--
	}
	roles := via.List()
	parts := [2][]stage{b.stages(h.Switches[:first+1], roles), b.stagesBack(h.Switches[last:], roles)}
	take := func(d detour) bool {
		from, to := slices.Index(parts[0], d.from), slices.Index(parts[1], d.to)
		if from < 0 || to < 0 {
			return false
		}
		to += last
		return b.take(i, b.holding(i, route.Route{
			Switches: slices.Concat(h.Switches[:from], d.Switches, h.Switches[to+1:]), Links: slices.Concat(h.Links[:from], d.Links, h.Links[to:]),
		}, h.rate))
	}
	at := breach{h.Switches[first], h.Switches[last], via}
	for _, d := range slices.Backward(known[at][max(0, len(known[at])-recent):]) {
		if take(d) {
			return true, true
		}
	}
	d, found := b.flood.between(parts, roles, b.takes(i, h.rate))
	if !found {
		return false, true
	}
	known[at] = append(known[at], d)
	moved = take(d) // Two legs may want the same room.
	return moved, moved
}

// hemmedIn reports whether no way at all has room for a service. That is far cheaper than a search of the controllers' that fails.
func (b *booking) hemmedIn(i int, rate int64) bool {
	s := &b.services[i]
	roles := lawful.Policy(b.Plan, s).List()
	_, found := b.flood.between([2][]stage{{{uint32(s.From), 0}}, {{uint32(s.To), len(roles)}}}, roles, b.takes(i, rate))
	return !found
}

// takes returns the test of whether a service can cross a lane once, at a rate.
func (b *booking) takes(i int, rate int64) func(fabric.Lane) bool {
	line := b.services[i].Line
	return func(lane fabric.Lane) bool {
		return !b.closed[lane.Link()] && !b.lacks(i, lane, rate) && (!line || !b.lacks(i, lane.Reverse(), rate))
	}
}

// recent bounds the detours round one breach that a service tries before it searches.
const recent = 8

// stages returns those of the first switches of a path, and stagesBack those of the last.
func (b *booking) stages(switches []uint32, roles []plan.Role) []stage {
	stages, passed := make([]stage, len(switches)), 0
	for k, sw := range switches {
		if passed < len(roles) && b.Plan.Switch(ident.Switch(sw)).Role == roles[passed] {
			passed++
		}
		stages[k] = stage{sw, passed}
	}
	return stages
}

func (b *booking) stagesBack(switches []uint32, roles []plan.Role) []stage {
	stages, passed := make([]stage, len(switches)), len(roles)
	for k, sw := range slices.Backward(switches) {
		if passed > 0 && b.Plan.Switch(ident.Switch(sw)).Role == roles[passed-1] {
			passed--
		}
		stages[k] = stage{sw, passed}
	}
	return stages
}
