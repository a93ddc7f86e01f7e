package forwarding

import (
	"encoding/binary"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// names has what labels call each switch. A switch's number would not do, since a recovery that loses an enrolment gives
// that out again. So a name comes from the first key, and is the next free one if an older switch has it: no two share one.
type names struct {
	of      []rule.Waypoint
	bearers map[rule.Waypoint]ident.Switch
}

// extend names the switches that a plan has gained. Any beyond the last name has none, and no packet passes it as a waypoint.
func (n *names) extend(p *plan.Plan) {
	if n.bearers == nil {
		n.bearers = make(map[rule.Waypoint]ident.Switch, p.NumSwitches())
	}
	for sw := ident.Switch(len(n.of)); int(sw) < p.NumSwitches(); sw++ {
		name := rule.NoWaypoint
		if len(n.bearers) < int(rule.MaxWaypoint) {
			name = rule.Waypoint(binary.LittleEndian.Uint32(p.SwitchKey(sw, 1).Public().Bytes()))
			for taken := true; taken; _, taken = n.bearers[name] {
				name = name%rule.MaxWaypoint + 1
			}
			n.bearers[name] = sw
		}
		n.of = append(n.of, name)
	}
}

// renamed returns what a policy's labels call a switch of that name, or with a sign of -1 undoes that. Each list of several
// roles has names of its own. So the rules of a later leg, which do not show the earlier waypoints, pass for those of no other list.
func renamed(name rule.Waypoint, roles plan.Role, sign int64) rule.Waypoint {
	if roles.Len() <= 1 || name == rule.NoWaypoint {
		return name
	}
	const count = int64(rule.MaxWaypoint)
	var shift int64
	for _, c := range roles {
		shift = (shift*131 + int64(c)) % count
	}
	return rule.Waypoint((int64(name)-1+count+sign*shift)%count + 1)
}

func (x *index) nameFor(s *service, sw ident.Switch) rule.Waypoint {
	return renamed(x.names.of[sw], s.role, +1)
}

// serves reports whether a waypoint has the role that a service's policy asks for in a leg.
func (x *index) serves(s *service, leg int, via rule.Waypoint) bool {
	sw, named := x.names.bearers[renamed(via, s.role, -1)]
	return named && x.plan.Switch(sw) != nil && x.plan.Switch(sw).Role == s.role.At(leg)
}

// waypoints has a name for each leg of a path.
type waypoints [netfile.MaxRoles]rule.Waypoint

// waypoints returns those that the path's labels name.
func (s *service) waypoints() (own waypoints) {
	legs := s.role.Len()
	for _, h := range s.path {
		if h.rule != nil && h.rule.Next != 0 {
			own[h.rule.Next.Leg(legs)] = h.rule.Next.Waypoint()
		}
	}
	return own
}

// waypointsOn returns those for a route, or false if it does not meet the policy. They are the path's own
// where the route allows, since another takes a whole new leg.
func (x *index) waypointsOn(s *service, switches []uint32) (found waypoints, ok bool) {
	legs := s.role.Len()
	if legs == 0 {
		return found, true
	}
	fits := func(leg int) func(uint32) bool {
		role := s.role.At(leg)
		return func(sw uint32) bool {
			return x.plan.Switch(ident.Switch(sw)).Role == role && x.names.of[sw] != rule.NoWaypoint
		}
	}
	// A leg's waypoint must come before its end, or a later leg would have none.
	var ends [netfile.MaxRoles]int
	for leg, i := legs-1, len(switches)-1; leg >= 0; i-- {
		if i < 0 {
			return found, false
		}
		if fits(leg)(switches[i]) {
			ends[leg], leg = i+1, leg-1
		}
	}
	own, start := s.waypoints(), 0
	for leg := range legs {
		ahead, fit := switches[start:ends[leg]], fits(leg)
		i := slices.IndexFunc(ahead, func(sw uint32) bool { return x.nameFor(s, ident.Switch(sw)) == own[leg] && fit(sw) })
		if i < 0 {
			i = slices.IndexFunc(ahead, fit)
		}
		found[leg], start = x.nameFor(s, ident.Switch(ahead[i])), start+i
	}
	return found, true
}

// vouches reports whether a label shows that its packets meet their policy, whatever the other rules on their way are.
// Of several roles it shows that only for its own leg.
func (x *index) vouches(s *service, l rule.Label) bool {
	legs := s.role.Len()
	leg := l.Leg(legs)
	return l.WellFormed() && (legs == 0 || x.serves(s, leg, l.Waypoint()) && (l.Stage() != rule.Passed || leg == legs-1))
}

// keepsStage reports whether a rule treats a packet as its stage and its waypoint require.
func (x *index) keepsStage(s *service, e *entry) bool {
	at, next, legs := e.place, e.Next, s.role.Len()
	stage, via, leg := at.label.Stage(), at.label.Waypoint(), at.label.Leg(legs)
	if at.label == 0 {
		stage, via, leg = s.stage(), next.Waypoint(), 0
	}
	switch last := leg >= legs-1; {
	case e.Deliver:
		return at.sw == s.To && stage != rule.Awaiting && last && e.action() == s.exit().Action() && !x.endsAtLink(s)
	case stage == rule.Filtering && (!last || legs == 0 && next.Stage() == rule.Awaiting):
		return !e.Filter && next.Stage() == rule.Awaiting && (legs == 0 || next.Leg(legs) == leg+1) && x.vouches(s, next)
	}
	filter := stage == rule.Awaiting && (x.nameFor(s, at.sw) == via || legs == 0 && e.Filter)
	return e.Filter == filter && next.Stage() == stage.After(filter) && next.Waypoint() == via && next.Leg(legs) == leg && next.WellFormed()
}
