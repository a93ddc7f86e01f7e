package forwarding

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// A switch's guards follow from the services that end or are filtered there. They go ahead of the other steps of its change,
// so no rule comes into a table before the guards that it needs.

// guarded is what the index knows of one switch for that.
type guarded struct {
	// portless has the planned services that start there at any port, and attached those that start at one.
	portless, attached set[*service]
	ends               counts[ownedEnd]
	// filtered counts, by service, the rules that take packets back from its filter, and appliance the flows that say it has one.
	filtered  counts[uint32]
	appliance int
	guards    map[rule.GuardMatch]heldGuard
	// trapDate is that of the flow which says whether it takes guards. An honest switch has one, so this is kept as a sum.
	trapDate int64
}

type heldGuard struct {
	rule.Guard
	date int64
}

type ownedEnd struct {
	plan.Attachment
	owner ident.Application
}

// countEnds notes that a service has come, or with -1 gone. One that is displaced keeps its circuits.
func (x *index) countEnds(s plan.Service, delta int) {
	for _, c := range s.Circuits() {
		x.switches[c.Switch].ends.add(ownedEnd{c.Attachment, s.Owner}, delta)
		x.unguarded.put(c.Switch, true)
	}
}

type counts[T comparable] map[T]int

func (c *counts[T]) add(item T, delta int) {
	if *c == nil {
		*c = counts[T]{}
	}
	if (*c)[item] += delta; (*c)[item] == 0 {
		delete(*c, item)
	}
}

// attach notes that a service has entered the plan, or left it.
func (x *index) attach(s *service) {
	if first := &x.switches[s.From]; s.In.Port == "" {
		first.portless.put(s, s.planned)
	} else {
		first.attached.put(s, s.planned)
	}
	x.switches[s.To].ending.put(s, s.planned && (s.Out.Port != "" || s.From == s.To))
	x.unguarded.put(s.From, true)
	for i := range s.rules {
		if e := &s.rules[i]; e.label.Stage() == rule.Filtering {
			x.unguarded.put(e.sw, true)
		}
	}
}

// noteForGuards takes in any of a switch's reports.
func (x *index) noteForGuards(sw ident.Switch, r *report) {
	h := &x.switches[sw]
	switch g, isGuard := rule.ParseGuard(r.flow); {
	case isGuard && r.delta < 0:
		delete(h.guards, g.GuardMatch)
		x.guardFlows--
	case isGuard:
		if h.guards == nil {
			h.guards = map[rule.GuardMatch]heldGuard{}
		}
		h.guards[g.GuardMatch] = heldGuard{g, r.rule.date}
		x.guardFlows++
	case r.rule.label.Stage() == rule.Filtering:
		h.filtered.add(r.service, r.delta)
	case r.flow.GetCookie() == rule.TraitCookie && rule.Trait(r.flow.Match.Other) == rule.Appliance:
		h.appliance += r.delta
	case r.flow.GetCookie() == rule.TrapCookie:
		h.trapDate += int64(r.delta) * r.rule.date
	default:
		return
	}
	x.unguarded.put(sw, true)
}

// guard completes the round's changes.
func (w *work) guard() {
	for sw, o := range w.out.bySwitch {
		var entering, filtered []*service
		for _, steps := range o.steps[repair:] {
			for _, next := range steps {
				switch label := rule.Label(next.flow.Match.Label); {
				case next.of == nil:
				case label == 0:
					entering = append(entering, next.of)
				case label.Stage() == rule.Filtering:
					filtered = append(filtered, next.of)
				}
			}
		}
		if len(entering)+len(filtered) > 0 {
			w.guardAt(sw, entering, filtered)
			w.shutNarrower(sw)
			o.guarded = true
		}
	}
	for sw := range w.unguarded {
		if o := w.out.bySwitch[sw]; (o == nil || !o.guarded) && !w.deaf(sw) && w.switches[sw].heeded && w.guardAt(sw, nil, nil) {
			delete(w.unguarded, sw)
		}
	}
}

// guardAt orders the guards of a switch that is being given rules for some services, and reports whether it has just those already.
//
// The view may not have heard the whole of a restart. So a rule that is new takes along even the guards that the view shows.
func (w *work) guardAt(sw ident.Switch, entering, filtered []*service) (settled bool) {
	h := &w.switches[sw]
	if !h.TakesGuards() {
		return true
	}
	wanted := slices.Concat(h.bars(), w.transitBars(sw), w.passes(sw, filtered))
	if len(wanted)+len(h.guards) == 0 {
		return true
	}
	slices.SortFunc(wanted, compareGuards)
	wanted = slices.Compact(wanted)
	var again set[uint32] // Bars have the number 0.
	again.put(0, slices.ContainsFunc(entering, func(s *service) bool { return s.In.Port == "" && !s.entered() }))
	for _, s := range filtered {
		again.put(s.ID, true)
	}
	var steps, repeats []step
	unwanted := maps.Clone(h.guards)
	for _, g := range wanted {
		switch held, has := h.guards[g.GuardMatch]; {
		case len(steps) == maxFlows:
		case !has:
			steps = append(steps, step{flow: g.Flow()})
		case held.Guard != g:
			steps = append(steps, step{flow: g.Flow(), expect: decision.Fingerprint(held.Flow())})
		case again.has(g.Service) && len(repeats) < maxFlows/2:
			repeats = append(repeats, step{flow: g.Flow()})
		}
		delete(unwanted, g.GuardMatch)
	}
	// A view that showed a link's old bars gone, and not yet the new, would stop paths. But a full table takes them only in exchange.
	if settled = len(steps)+len(unwanted) == 0; len(steps) > 0 && !w.due(uint32(sw), reviewEvery) {
		maps.DeleteFunc(unwanted, func(m rule.GuardMatch, _ heldGuard) bool { return m.From.VLAN == rule.AnyVLAN })
	}
	var thinned set[rule.GuardMatch] // These are circuits and services.
	if len(steps) < maxFlows {
		for _, g := range slices.SortedFunc(maps.Values(unwanted), func(a, b heldGuard) int { return compareGuards(a.Guard, b.Guard) }) {
			_, superseded := slices.BinarySearchFunc(wanted, g.Service, func(o rule.Guard, id uint32) int { return cmp.Compare(o.Service, id) })
			if len(thinned) == maxFlows/8 {
				break
			}
			if g.Service == 0 || superseded || w.now-g.date > window { // A pass's rule may have yet to be reported.
				steps = append(steps, step{flow: g.Flow(), remove: true})
				thinned.put(rule.GuardMatch{From: g.From, Service: g.Service}, true)
			}
		}
	}
	for _, g := range wanted { // If a change has been undone, the removal of their other guards may be on its way.
		if thinned.has(rule.GuardMatch{From: g.From, Service: g.Service}) {
			w.out.keep(sw, g.Flow())
		}
	}
	if steps = append(steps, repeats...); len(steps) > 0 {
		w.out.of(sw).ahead = steps
	}
	return settled
}

// compareGuards puts a service's pass before its refusal, whose prefix is the shortest. No two matches tie, or the controllers' changes would differ.
func compareGuards(a, b rule.Guard) int {
	order := cmp.Or(cmp.Compare(a.Service, b.Service), cmp.Compare(a.From.Port, b.From.Port), cmp.Compare(a.From.VLAN, b.From.VLAN), comparePrefixes(b.Prefix, a.Prefix))
	switch {
	case order != 0 || a.Passes == b.Passes:
		return order
	case a.Passes:
		return -1
	}
	return +1
}
