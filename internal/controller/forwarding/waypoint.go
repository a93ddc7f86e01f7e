package forwarding

import (
	"encoding/binary"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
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

// waypoint returns the one that the path's labels name.
func (s *service) waypoint() rule.Waypoint {
	if !s.entered() {
		return rule.NoWaypoint
	}
	return s.path[0].rule.Next.Waypoint()
}

// serves reports whether a waypoint has the role that a service's policy asks for.
func (x *index) serves(s *service, via rule.Waypoint) bool {
	sw, named := x.names.bearers[via]
	return named && x.plan.Switch(sw) != nil && x.plan.Switch(sw).Role == s.role
}

// waypointOn returns the waypoint for a route: the path's own if the route passes it, since another takes a whole new path.
func (x *index) waypointOn(s *service, switches []uint32) rule.Waypoint {
	if s.role == "" {
		return rule.NoWaypoint
	}
	own, first := s.waypoint(), rule.NoWaypoint
	for _, sw := range slices.Backward(switches) {
		if via := x.names.of[sw]; x.serves(s, via) {
			if first = via; via == own {
				break
			}
		}
	}
	return first
}

func waypointOf(stops []stop) rule.Waypoint {
	for _, at := range stops {
		if at.filter != rule.NoWaypoint {
			return at.filter
		}
	}
	return rule.NoWaypoint
}

// vouches reports whether a label shows that its packets meet their policy, whatever the other rules on their way are.
func (x *index) vouches(s *service, l rule.Label) bool {
	return l.WellFormed() && (s.role == "" || x.serves(s, l.Waypoint()))
}

// keepsStage reports whether a rule treats a packet as its stage and its waypoint require.
func (x *index) keepsStage(s *service, e *entry) bool {
	at, action := e.place, e.action()
	stage, via := at.label.Stage(), at.label.Waypoint()
	if at.label == 0 {
		stage, via = s.stage(), action.Next.Waypoint()
	}
	if action.Deliver {
		return at.sw == s.To && stage != rule.Awaiting && action == s.exit().Action() && !x.endsAtLink(s)
	}
	filter := stage == rule.Awaiting && x.names.of[at.sw] == via
	return action.Filter == filter && action.Next.Stage() == stage.After(filter) && action.Next.Waypoint() == via && action.Next.WellFormed()
}
