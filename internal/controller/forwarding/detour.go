package forwarding

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// rankGap is the fall in rank at each hop of a new path, which leaves room for detours.
const rankGap = 1 << 12

// maxSalts bounds the labels that are tried for a new rule before it takes a spare one's.
const maxSalts = 4

// stop is a rule on a route. A route may stop at a switch again, but in another stage, as it does at its waypoint.
type stop struct {
	sw ident.Switch
	// stage is the one that packets arrive in. Port is where they leave, unless they are filtered or delivered.
	stage rule.Stage
	port  string
	// filter is the switch's name, if they are filtered.
	filter rule.Waypoint
}

func (at stop) action(next rule.Label) rule.Action {
	filter := at.filter != rule.NoWaypoint
	return rule.Action{Port: at.port, Next: next, Filter: filter, Deliver: at.port == "" && !filter}
}

func (x *index) stopsOf(s *service, r route.Route) []stop {
	stops, stage, via := make([]stop, 0, len(r.Switches)+1), s.stage(), x.waypointOn(s, r.Switches)
	for i, id := range r.Switches {
		at := stop{sw: ident.Switch(id), stage: stage}
		if stage == rule.Awaiting && via != rule.NoWaypoint && via == x.names.of[id] {
			stops, at.stage = append(stops, stop{sw: at.sw, stage: stage, filter: via}), rule.Filtering
		}
		if i < len(r.Links) {
			at.port = x.plan.Link(r.Links[i]).From(at.sw).Port
		}
		stops, stage = append(stops, at), at.stage.After(false)
	}
	return stops
}

// detour is a stretch of a route. It leaves the path at path[fork], which is stops[0], and comes back
// at path[join], the stop after its last. One that goes on to the end joins at len(path).
type detour struct {
	stops      []stop
	fork, join int
	via        rule.Waypoint
}

// whole returns a route as one detour, which takes nothing from the path but its first rule's place.
func (s *service) whole(stops []stop) []detour {
	return []detour{{stops, 0, len(s.path), waypointOf(stops)}}
}

// detours cuts a route wherever it meets the path further on than it last did. Labels that name another waypoint never meet the path's.
//
// The sweep spares what a rule of the new colour leads to. A turn straight back into the path has no such rule, and
// an earlier turn that the view has yet to show may leave its target to be swept. So until the sweep is past, such
// a detour goes on for a stop.
func (w *work) detours(s *service, stops []stop) []detour {
	via := waypointOf(stops)
	if via != s.waypoint() {
		return s.whole(stops)
	}
	var all []detour
	start, fork := 0, 0
	for i := 1; i < len(stops); i++ {
		ahead := slices.IndexFunc(s.path[fork+1:], func(at place) bool { return at.sw == stops[i].sw && at.Label.Stage() == stops[i].stage })
		if ahead < 0 {
			continue
		}
		d := detour{stops[start:i], fork, fork + 1 + ahead, via}
		straight := len(d.stops) == 1 && s.rules[s.path[fork]] != d.stops[0].action(s.end(d))
		if !straight || !w.doomed(s.ID, s.end(d)) {
			all, start, fork = append(all, d), i, d.join
		}
	}
	return append(all, detour{stops[start:], fork, len(s.path), via})
}

// end returns the label under which a detour comes back, or 0 if it does not.
func (s *service) end(d detour) rule.Label {
	if d.join == len(s.path) {
		return 0
	}
	return s.path[d.join].Label
}

// fall returns how far rank falls at each hop of a detour, or 0 if there is no room for it.
func (s *service) fall(d detour) uint32 {
	top := min(s.path[d.fork].rank(), d.via.TopRank())
	return min(rankGap, (top-s.end(d).Rank())/uint32(len(d.stops)))
}

// fitted returns the detours, if the path has ranks to spare for them. Once detours within detours have used those up,
// the whole path is laid again, unless it is longer than they allow.
func (s *service) fitted(stops []stop, detours []detour) []detour {
	if cramped := func(d detour) bool { return s.fall(d) == 0 }; slices.ContainsFunc(detours, cramped) {
		return slices.DeleteFunc(s.whole(stops), cramped)
	}
	return detours
}

// rulesOf yields a detour's rules, from its end back to the turn at its fork.
func (s *service) rulesOf(d detour, colour uint32) iter.Seq2[place, rule.Action] {
	return func(yield func(place, rule.Action) bool) {
		next, rank, fall := s.end(d), s.end(d).Rank(), s.fall(d)
		for i, stop := range slices.Backward(d.stops) {
			action, at := stop.action(next), s.path[d.fork]
			if rank += fall; i > 0 {
				at = s.newPlace(stop, d.via, rank, colour, action)
			}
			if !yield(at, action) {
				return
			}
			next = at.Label
		}
	}
}

// build adds the rules that a detour lacks, or if it lacks none, turns the fork into it. It returns the
// switches that it has work for.
func (s *service) build(d detour, colour uint32, out *changes) (awaited []ident.Switch) {
	for at, action := range s.rulesOf(d, colour) {
		if have, ok := s.rules[at]; (!ok || have != action) && (at != s.path[d.fork] || len(awaited) == 0) {
			out.set(routine, s.ID, at, action)
			awaited = append(awaited, at.sw)
		}
	}
	return awaited
}

// newPlace names a rule after what it does, so that the next round gives a detour the same labels.
func (s *service) newPlace(stop stop, via rule.Waypoint, rank, colour uint32, action rule.Action) place {
	salt := saltOf(action, colour)
	for tries := uint32(0); ; tries++ {
		at := place{stop.sw, rule.Match{Label: via.Label(s.ID, s.Prefix.Addr().Is6(), stop.stage, rank, salt+2*tries)}}
		// A turn into a spare rule may be on its way, so that is left alone too, unless a switch claims to have
		// every label. Ranks fall along the path, so at most one of its rules can be in the way.
		if have, taken := s.rules[at]; !taken || have == action || tries >= maxSalts && !slices.Contains(s.path, at) {
			return at
		}
	}
}

// saltOf only spreads labels, and no rule is judged by it.
func saltOf(action rule.Action, colour uint32) uint32 {
	name := append(binary.BigEndian.AppendUint64(make([]byte, 0, 32), uint64(action.Next)), action.Port...)
	return crc32.ChecksumIEEE(name)<<1 | colour
}

func colourOf(l rule.Label) uint32 { return uint32(l % 2) }
