package forwarding

import (
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// forbidden reports whether a path evades its policy, breaks a constraint, or ends at a bridge with neither its rule nor a fence, whose other
// flows may send the labels anywhere.
func (x *index) forbidden(s *service) bool {
	return s.evades || s.strays() || len(s.path) > 1 && s.last().rule == nil && s.path[len(s.path)-2].wire != nil && x.switches[s.last().sw].ReportsOnly()
}

// suspect reports whether a rule off a service's path could carry a packet round a waypoint, or over what it must avoid.
func (x *index) suspect(s *service) bool {
	for e := range s.spare() {
		if !x.lawful(s, e) {
			return true
		}
	}
	return s.oldIngresses()
}

// lawful reports whether a label's rule fits its stage and its constraints, and its label the policy that now holds.
func (x *index) lawful(s *service, e *entry) bool {
	return x.vouches(s, e.label) && (e.Next == 0 && !e.Deliver || x.keepsStage(s, e)) && x.mayLeave(s, e)
}

// enforce takes away all that the plan forbids, at every hop, so any one switch that listens is enough. It waits for no
// acknowledgement: a switch that no longer listens may be sending packets into those rules.
func (w *work) enforce() {
	w.contain()
	w.findUnbarred()
	due := slices.Collect(maps.Keys(w.agenda.unlawful))
	for s := range w.unbarred {
		if !w.agenda.unlawful.has(s) && s.entered() && (len(s.rules) > 0 || !s.drops()) { // A lost first rule comes back with its bars.
			due = append(due, s)
		}
	}
	slices.SortFunc(due, byID)
	for _, s := range due {
		if heir := w.heirOf(s); heir != nil {
			if w.unbarred.has(heir) {
				w.entering.put(heir, true)
			}
			if w.incumbents[heir] = s.path[0].rule; heir.limits != nil {
				w.heirs.put(heir, true)
				w.finished.put(heir, true)
				for _, h := range s.path { // No bypass is judged for a removed service.
					w.out.exemptAhead(repair, s, end{h.sw, h.rule.action().Port})
				}
			}
			continue
		}
		// Nothing is laid for an ingress rule until it is in, so until then every label is an old one.
		all := !s.planned || w.forbidden(s) || w.unbarred.has(s) || !s.entered() && !w.restored(s.From)
		for i := range s.ingresses {
			if in := &s.ingresses[i]; !s.planned || in.entrance() != s.entrance() {
				w.retire(s.ID, in)
			} else if all {
				w.out.drop(s.ID, in.entrance())
			}
		}
		for i := range s.rules {
			if e := &s.rules[i]; all || !w.lawful(s, e) && !s.onPath(e.place) {
				w.out.remove(urgent, s.ID, e.sw, s.match(e.place))
			}
		}
	}
	for sw := range w.heavy {
		w.thin(sw)
	}
	w.releaseRoomless()
}

// releaseRoomless removes the first rules that neither the plan nor the table has. A bridge keeps wider ones shut for each until then.
func (w *work) releaseRoomless() {
	var stale []entrance
	for at := range w.roomless {
		if w.byEntrance[at] == nil {
			stale = append(stale, at)
		}
	}
	slices.SortFunc(stale, func(a, b entrance) int { return comparePrefixes(a.prefix, b.prefix) })
	for _, at := range stale {
		w.out.remove(urgent, 0, at.sw, at.match())
	}
}

// heirOf returns the service that has taken over a removed one's prefix, if the old path may stay until the new is ready.
// It may if the view shows it whole, under the same policy as the new, with no rule that could evade that.
// It must also keep to the heir's constraints.
func (w *work) heirOf(s *service) *service {
	heir := w.byEntrance[s.entrance()]
	if s.planned || heir == nil || !s.works(0, len(s.path)) || heir.role != s.role || !w.mayStandIn(s, heir) || w.suspect(s) || w.suspect(heir) {
		return nil
	}
	if w.unbarred.has(heir) && w.undercuts(regionsOf(w.plan, s)) { // The old path needs those bars too.
		return nil
	}
	if slices.ContainsFunc([]ident.Switch{heir.From, heir.To}, w.deaf) || !w.suits(s, heir) || w.seenUnroutable(heir) {
		return nil
	}
	return heir
}

func (w *work) suits(s, heir *service) bool {
	if heir.limits == nil {
		return true
	}
	path, other := w.taken(s), heir.partner()
	return !s.onBypass() && w.terms(heir).Oversteps(path) == lawful.None && (other == nil || !w.fit(other) || !w.share(heir, path))
}

// seenUnroutable searches for only a few of the applications' heirs in a round, in turn, since thousands may be waiting.
func (w *work) seenUnroutable(heir *service) bool {
	const few = 8
	if heir.Owner != 0 && !w.due(heir.ID, uint64(len(w.agenda.unlawful))/few|1) {
		return false
	}
	_, routed := w.routeFor(heir, nil)
	return !routed
}

// retire takes away a way in that the plan has dropped. While a service lacks its own for some of the same
// addresses, the old one drops them, or they would fall to a flow that knows of no policy.
func (w *work) retire(id uint32, in *ingress) {
	if heir := w.byEntrance[in.entrance()]; heir != nil {
		w.entering.put(heir, true)
		w.out.drop(heir.ID, in.entrance())
		return
	}
	heirs := slices.Concat(w.agenda.broken.at[in.sw], w.agenda.unlaid.at[in.sw])
	for _, written := range w.intakes() {
		heirs = append(heirs, written.unlaid.at[in.sw]...)
	}
	heirs = slices.DeleteFunc(heirs, func(s *service) bool {
		return s.entered() || !s.entrance().overlaps(in.entrance())
	})
	switch {
	case len(heirs) == 0:
		if s := w.services[id]; s.planned && s.drops() && s.From == in.sw {
			w.out.drop(id, s.entrance()) // If a change has been undone, the removal of that one may be on its way.
		}
		w.out.remove(urgent, id, in.sw, in.entrance().match())
	case in.action() != rule.Action{}:
		w.out.drop(id, in.entrance())
	default:
		w.swap(id, in, heirs)
	}
}

// swap removes an old ingress rule in the very change that adds its heirs', so a full table has room for them. If the switch
// goes on refusing that, it is offered one heir alone, unless the packets that this leaves to other flows are a tenant's, or a policy or another service could apply to them.
func (w *work) swap(id uint32, in *ingress, heirs []*service) {
	if len(heirs) >= maxFlows-len(w.out.of(in.sw).steps[repair]) {
		return
	}
	bound := slices.ContainsFunc(w.plan.Policies(), func(p plan.Policy) bool { return p.FromRegion == w.plan.Switch(in.sw).Region })
	for s := range w.switches[in.sw].portless {
		bound = bound || s.Prefix.Overlaps(in.prefix) && s.Prefix.Bits() < in.prefix.Bits() && s != heirs[0]
	}
	refused := !bound && in.from.Port == "" && w.now-in.date > 2*patience
	for i, s := range heirs {
		if !w.entering.has(s) && (i == 0 || !refused) {
			w.out.set(repair, s, s.path[0].place, rule.Action{}, nil)
		}
		w.entering.put(s, true)
	}
	w.out.remove(repair, id, in.sw, in.entrance().match())
}

// thin removes some of the rules of a switch that is over its limit. An honest one may hold those of an earlier cluster.
// The ingress rules come first.
func (w *work) thin(sw ident.Switch) {
	if w.switches[sw].flows <= w.limit() || w.plan.Switch(sw).Revoked || w.servicesEver > 0 && !w.due(uint32(sw), reviewEvery) {
		return
	}
	var rd reader
	read, removed := 0, 0
	for key, value := range w.View.Tree().Scan(view.OwnSpans(sw)[0]) {
		if read++; read > w.limit() || removed == maxFlows {
			return
		}
		rd.reports = rd.reports[:0]
		rd.read(sw, key, value, -1)
		for _, r := range rd.reports {
			if r.flow == nil && w.byEntrance[r.rule.entrance()] == nil {
				w.out.remove(routine, r.service, sw, rule.Match{Prefix: r.rule.prefix, Label: r.rule.label, From: r.rule.from})
				removed++
			}
		}
	}
}
