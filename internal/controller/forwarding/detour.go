package forwarding

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// rankGap is the fall in rank at each hop of a new path, which leaves room for detours.
const rankGap = 1 << 12

// maxSalts bounds the labels that are tried for a new rule.
const maxSalts = 8

// stop is a rule on a route. A route may stop at a switch again, but in another stage, as it does at its waypoint.
type stop struct {
	sw ident.Switch
	// stage is the one that packets arrive in. Port is where they leave, unless they are filtered or delivered.
	stage  rule.Stage
	filter bool
	// via is the waypoint of the leg that they arrive in.
	leg  uint8
	via  rule.Waypoint
	port string
}

func (s *service) action(at stop, next rule.Label) rule.Action {
	if at.port == "" && !at.filter {
		return s.exit().Action()
	}
	return rule.Action{Port: at.port, Next: next, Filter: at.filter}
}

// like reports whether packets come to two stops in the same part of their way.
func (at stop) like(o stop) bool {
	return at.sw == o.sw && at.stage == o.stage && at.via == o.via && at.leg == o.leg
}

// stopsOf needs a route that meets the service's policy.
func (x *index) stopsOf(s *service, r route.Route) []stop {
	legs, leg := s.role.Len(), 0
	stops, stage := make([]stop, 0, len(r.Switches)+legs), s.stage()
	via, _ := x.waypointsOn(s, r.Switches)
	for i, id := range r.Switches {
		at := stop{sw: ident.Switch(id), stage: stage, leg: uint8(leg)}
		if legs > 0 {
			at.via = x.nameFor(s, via[leg])
		}
		if stage == rule.Awaiting && at.sw == via[leg] {
			at.filter = true
			stops, at.filter, at.stage = append(stops, at), false, rule.Filtering
		}
		if i < len(r.Links) {
			at.port = x.plan.Link(r.Links[i]).From(at.sw).Port
		}
		if stops, stage = append(stops, at), at.stage.After(false); stage == rule.Passed && leg < legs-1 {
			stage, leg = rule.Awaiting, leg+1
		}
	}
	return stops
}

// detour is a stretch of a route. It leaves the path at path[fork], which is stops[0], and comes back
// at path[join], the stop after its last. One that goes on to the end joins at len(path).
type detour struct {
	stops      []stop
	fork, join int
}

// whole returns a route as one detour, which takes nothing from the path but its first rule's place.
func (s *service) whole(stops []stop) []detour {
	return []detour{{stops, 0, len(s.path)}}
}

// detours cuts a route wherever it meets the path further on than it last did. Labels that name another waypoint never meet the path's.
func (s *service) detours(stops []stop) []detour {
	all, legs := make([]detour, 0, len(s.path)), s.role.Len()
	start, fork := 0, 0
	for i := 1; i < len(stops); i++ {
		meets := func(h hop) bool {
			return h.sw == stops[i].sw && stops[i].like(stop{sw: h.sw, stage: h.label.Stage(), via: h.label.Waypoint(), leg: uint8(h.label.Leg(legs))})
		}
		if ahead := slices.IndexFunc(s.path[fork+1:], meets); ahead >= 0 {
			all = append(all, detour{stops[start:i], fork, fork + 1 + ahead})
			start, fork = i, fork+1+ahead
		}
	}
	return append(all, detour{stops[start:], fork, len(s.path)})
}

// end returns the label under which a detour comes back, or 0 if it does not.
func (s *service) end(d detour) rule.Label {
	if d.join == len(s.path) {
		return 0
	}
	return s.path[d.join].label
}

// ranks returns the one that a detour's rules in a stop's leg are above, and how far it falls at each, or 0 if there is no room for them.
func (s *service) ranks(d detour, in stop) (floor, fall uint32) {
	floor, top := in.via.Band(int(in.leg), max(1, s.role.Len()))
	floor, top = max(floor, s.end(d).Rank()), min(top, s.path[d.fork].rank())
	steps := uint32(1)
	for _, at := range d.stops[1:] {
		if at.leg == in.leg {
			steps++
		}
	}
	return floor, min(rankGap, (max(top, floor)-floor)/steps)
}

func (s *service) cramped(d detour) bool {
	for i, at := range d.stops[1:] {
		if i > 0 && at.leg == d.stops[i].leg {
			continue
		}
		if _, fall := s.ranks(d, at); fall == 0 {
			return true
		}
	}
	return false
}

// fitted returns the detours, if the path has ranks to spare for them. Once detours within detours have used those up,
// the whole path is laid again, unless it is longer than they allow.
func (s *service) fitted(stops []stop, detours []detour) []detour {
	if slices.ContainsFunc(detours, s.cramped) {
		return slices.DeleteFunc(s.whole(stops), s.cramped)
	}
	return detours
}

// build adds the rules that some detours lack, or if they lack none, turns their forks into them. It returns
// the switches that it has work for.
func (w *work) build(u urgency, s *service, detours []detour) (awaited []ident.Switch) {
	turns := make([]rule.Action, len(detours))
	for n, d := range detours {
		next, leg, rank, fall := s.end(d), -1, uint32(0), uint32(0)
		for _, stop := range slices.Backward(d.stops[w.firstToLay(s, d.stops):]) {
			if leg != int(stop.leg) {
				leg = int(stop.leg)
				rank, fall = s.ranks(d, stop)
			}
			rank += fall
			label := func(salt uint32) rule.Label {
				return stop.via.Label(s.ID, s.Prefix.Addr().Is6(), stop.stage, rank, salt)
			}
			var ready bool
			if next, ready = w.lay(u, s, stop.sw, label, s.action(stop, next)); ready && s.limits != nil && !s.onPath(place{stop.sw, next}) {
				ready = w.out.exemptAhead(u, s, end{stop.sw, stop.port})
			}
			if !ready {
				awaited = append(awaited, stop.sw)
			}
			if next == 0 {
				return awaited
			}
		}
		turns[n] = s.action(d.stops[0], next)
	}
	if len(awaited) > 0 || w.defers(s) {
		return awaited
	}
	if s.drops() && w.now-s.spareLaid > patience { // A full table may refuse the turns with the additions that they are sent with.
		u = repair
	}
	if s.partner() != nil {
		return w.offerTurn(u, s, detours, turns)
	}
	return w.turn(u, s, detours, turns)
}

// turn gives each detour's fork its action, and returns the switches that lack theirs.
func (w *work) turn(u urgency, s *service, detours []detour, turns []rule.Action) (awaited []ident.Switch) {
	for n, d := range slices.Backward(detours) {
		fork := s.path[d.fork]
		if fork.rule == nil { // No other turn may lead here yet.
			w.out.set(u, s, fork.place, turns[n], w.incumbents[s])
			return []ident.Switch{fork.sw}
		}
		if fork.rule.action() != turns[n] {
			w.out.set(u, s, fork.place, turns[n], fork.rule)
			awaited = append(awaited, fork.sw)
		}
	}
	return awaited
}

// firstToLay returns where the rules that a round lays for a detour begin. While many services are new, each gets the part from
// its busiest switch on first, in the order of last switches, and the rest in that of first switches. So most switches are
// sent two changes for all their paths, and not one for each.
func (w *work) firstToLay(s *service, stops []stop) int {
	first := 1
	for i := 2; i < len(stops) && w.bulk && s.queue == &w.agenda.dropping; i++ {
		if len(w.plan.LinksOf(stops[i].sw)) >= len(w.plan.LinksOf(stops[first].sw)) {
			first = i
		}
	}
	return first
}

// lay sees to it that a switch has a rule with some action. It returns the rule's label, or 0 if all are taken, and
// whether traffic may be turned into it. A rule is named after what it does, so the next round gives a detour the same labels.
func (w *work) lay(u urgency, s *service, sw ident.Switch, label func(salt uint32) rule.Label, action rule.Action) (_ rule.Label, ready bool) {
	var free rule.Label
	salt := saltOf(action)
	for try := range uint32(maxSalts) {
		at := place{sw, label(salt + try)}
		switch e := s.find(at); {
		case e == nil && free == 0 && at != s.last().place && !w.lostAt(s, at):
			free = at.label
		case e == nil || e.action() != action:
		case w.fresh(e.date, w.now) || s.onPath(at):
			return at.label, true
		default:
			if since, dated := w.brokenSince(s); dated {
				return at.label, w.fresh(e.date, since) || w.acknowledged(sw, since)
			}
		}
		if free != 0 && !s.hasSpare() {
			break
		}
	}
	if free == 0 && !s.arrives { // Then no sweep frees a label. Those go that the repair itself has laid, and can no longer use.
		for try := range uint32(maxSalts) {
			if e := s.find(place{sw, label(salt + try)}); e != nil && e.date > s.laid && !w.fresh(e.date, w.now) {
				w.out.remove(u, s.ID, sw, s.match(e.place))
			}
		}
	}
	if free != 0 && !w.crowded(sw) {
		w.out.set(u, s, place{sw, free}, action, nil)
	}
	return free, false
}

// lostAt reports whether a rule from before a switch's boot leads to a place there. A new rule must not take that
// place, or a rejoin would take what follows it for a part of the old path.
func (w *work) lostAt(s *service, at place) bool {
	booted := w.switches[at.sw].tableDate
	return !s.arrives && slices.ContainsFunc(s.rules, func(e entry) bool { return e.Next == at.label && e.date < booted })
}

// saltOf only spreads labels, and no rule is judged by it.
func saltOf(action rule.Action) uint32 {
	sum := uint64(action.Next)
	for i := range len(action.Port) {
		sum = sum*31 + uint64(action.Port[i])
	}
	return uint32(sum * 0x9e3779b97f4a7c15 >> 48)
}
