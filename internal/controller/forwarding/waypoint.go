package forwarding

import (
	"encoding/binary"
	"hash/crc32"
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
	// shifts has the digest of each list of several roles.
	shifts map[plan.Role]uint32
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
	n.shift(p)
}

// A label has room for only its own leg's waypoint. So under a list of several roles, the names are shifted by a digest of the list, and of all
// the switches that have its roles. If one of those loses its role, no label of any leg names a waypoint any more.
//
// A path that the view shows whole needs no such test, and keeps its old digest until it has been laid again. See [index.provenShift].
func (n *names) shift(p *plan.Plan) {
	n.shifts = map[plan.Role]uint32{}
	for _, policy := range p.Policies() {
		if _, done := n.shifts[policy.Via]; done || policy.Via.Len() < 2 {
			continue
		}
		roles, sum := policy.Via.List(), crc32.ChecksumIEEE([]byte(policy.Via))
		for sw := range ident.Switch(p.NumSwitches()) {
			if i := slices.Index(roles, p.Switch(sw).Role); i >= 0 {
				sum = crc32.Update(sum, crc32.IEEETable, binary.BigEndian.AppendUint32([]byte{byte(i)}, uint32(n.of[sw])))
			}
		}
		n.shifts[policy.Via] = sum % nameCount
	}
}

const nameCount = uint32(rule.MaxWaypoint)

func shifted(name rule.Waypoint, by uint32) rule.Waypoint {
	if name == rule.NoWaypoint {
		return name
	}
	return rule.Waypoint((uint32(name)-1+by%nameCount)%nameCount + 1)
}

// provenShift returns that of a path's labels, if the view shows the whole path, and each filter under that shift, on the path or off
// it, has its leg's role. Then no turn that a switch has yet to report can evade the policy either. Otherwise it returns the present one.
func (x *index) provenShift(s *service) uint32 {
	present, legs := x.names.shifts[s.role], s.role.Len()
	if legs < 2 {
		return present
	}
	shiftAt := func(e *entry) uint32 {
		return (uint32(e.Next.Waypoint()) + nameCount - uint32(x.names.of[e.sw])) % nameCount
	}
	shift, e := present, s.find(place{sw: s.From})
	stale := func(e entry) bool {
		return e.Filter && shiftAt(&e) == shift && x.plan.Switch(e.sw).Role != s.role.At(e.Next.Leg(legs))
	}
	for e != nil && !e.Deliver {
		next := place{e.sw, e.Next}
		if link, planned := x.plan.LinkAt(e.sw, e.action().Port); planned {
			next.sw = x.plan.Across(link, e.sw)
		} else if shift = shiftAt(e); !e.Filter || shift == present || stale(*e) {
			return present
		}
		if next.label == 0 || next.rank() >= e.rank() {
			return present
		}
		e = s.find(next)
	}
	if e == nil || slices.ContainsFunc(s.rules, stale) {
		return present
	}
	return shift
}

// shiftsOf returns those that a service's labels may have, the present one first.
func (x *index) shiftsOf(s *service) (shifts [2]uint32) {
	if len(x.names.shifts) > 0 {
		shifts = [...]uint32{x.names.shifts[s.role], s.shift}
	}
	return shifts
}

// nameFor returns what a service's new labels call a switch.
func (x *index) nameFor(s *service, sw ident.Switch) rule.Waypoint {
	return shifted(x.names.of[sw], x.shiftsOf(s)[0])
}

// bearer returns the switch that a leg's label names, if it has the role that the policy asks for there, and is not revoked.
func (x *index) bearer(s *service, leg int, via rule.Waypoint) (ident.Switch, bool) {
	for _, by := range x.shiftsOf(s) {
		sw, named := x.names.bearers[shifted(via, nameCount-by%nameCount)]
		if named && x.plan.Switch(sw) != nil && !x.plan.Switch(sw).Revoked && x.plan.Switch(sw).Role == s.role.At(leg) {
			return sw, true
		}
	}
	return 0, false
}

// waypoints has a switch for each leg of a path.
type waypoints [netfile.MaxRoles]ident.Switch

// waypoints returns those that the path's labels name. The other legs get a number that no switch has.
func (x *index) waypoints(s *service) (own waypoints) {
	legs, known := s.role.Len(), 0
	for leg := range own {
		own[leg] = ident.Switch(len(x.switches))
	}
	for _, h := range s.path {
		if known < legs && h.rule != nil && h.rule.Next.Leg(legs) == known {
			if sw, serves := x.bearer(s, known, h.rule.Next.Waypoint()); serves {
				own[known] = sw
			}
			known++
		}
	}
	return own
}

// waypointsOn returns those for a route, or false if it does not meet the policy. They are the path's own
// where the route allows, since another takes a whole new leg.
// Those whose appliances work come first.
func (x *index) waypointsOn(s *service, switches []uint32) (waypoints, bool) {
	if found, ok := x.waypointsBut(x.cutOffAt, s, switches); ok {
		return found, true
	}
	return x.waypointsBut(func(uint32) bool { return false }, s, switches)
}

func (x *index) cutOffAt(sw uint32) bool { return len(x.switches[sw].cutOff) > 0 }

func (x *index) waypointsBut(unfit func(sw uint32) bool, s *service, switches []uint32) (found waypoints, ok bool) {
	legs := s.role.Len()
	if legs == 0 {
		return found, true
	}
	fits := func(leg int) func(uint32) bool {
		role := s.role.At(leg)
		return func(sw uint32) bool {
			return x.plan.Switch(ident.Switch(sw)).Role == role && x.names.of[sw] != rule.NoWaypoint && !unfit(sw)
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
	own, start := x.waypoints(s), 0
	for leg := range legs {
		ahead, fit := switches[start:ends[leg]], fits(leg)
		i := slices.Index(ahead, uint32(own[leg]))
		if i < 0 || !fit(ahead[i]) {
			i = slices.IndexFunc(ahead, fit)
		}
		found[leg], start = ident.Switch(ahead[i]), start+i
	}
	return found, true
}

// vouches reports whether a label shows that its packets meet their policy, whatever the other rules on their way are.
func (x *index) vouches(s *service, l rule.Label) bool {
	legs := s.role.Len()
	leg := l.Leg(legs)
	if legs == 0 {
		return l.WellFormed()
	}
	_, serves := x.bearer(s, leg, l.Waypoint())
	return serves && (l.Stage() != rule.Passed || leg == legs-1)
}

// keepsStage reports whether a rule treats a packet as its stage and its waypoint require.
func (x *index) keepsStage(s *service, e *entry) bool {
	at, next, legs := e.place, e.Next, s.role.Len()
	stage, via, leg := at.label.Stage(), at.label.Waypoint(), at.label.Leg(legs)
	if at.label == 0 {
		stage, via, leg = s.stage(), next.Waypoint(), 0
		if next.Stage() != rule.Cleared { // A path outlasts the policy that it was laid under.
			stage = rule.Awaiting
		}
	}
	switch last := leg >= legs-1; {
	case e.Deliver:
		return at.sw == s.To && stage != rule.Awaiting && last && e.action() == s.exit().Action() && !x.misplaced(s)
	case stage == rule.Filtering && (!last || legs == 0 && next.Stage() == rule.Awaiting):
		return !e.Filter && next.Stage() == rule.Awaiting && (legs == 0 || next.Leg(legs) == leg+1) && x.vouches(s, next)
	}
	shifts, name := x.shiftsOf(s), x.names.of[at.sw]
	named := shifted(name, shifts[0]) == via || shifted(name, shifts[1]) == via
	filter := stage == rule.Awaiting && (named && (legs == 0 || x.plan.Switch(at.sw).Role == s.role.At(leg)) || legs == 0 && e.Filter)
	return e.Filter == filter && next.Stage() == stage.After(filter) && next.Waypoint() == via && next.Leg(legs) == leg && next.WellFormed()
}
