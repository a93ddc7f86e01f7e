package forwarding

import (
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding/bypass"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// A link has one bypass for all its services, which keeps to all their constraints if any can. A service that
// may not take it gets a [rule.Exemption], and the link gets no bypass that would break the constraints of one that has none.

func (x *index) noteExemption(sw ident.Switch, e rule.Exemption, delta int) {
	s := x.service(uint32(e))
	// A change of a flow's date is noted as its going and its coming, in that order.
	if i, found := slices.BinarySearch(s.exemptAt, sw); delta > 0 && !found {
		s.exemptAt = slices.Insert(s.exemptAt, i, sw)
	} else if delta < 0 && found {
		s.exemptAt = slices.Delete(s.exemptAt, i, i+1)
	}
}

func (s *service) exempt(sw ident.Switch) bool { return slices.Contains(s.exemptAt, sw) }

func (s *service) noteWires(wires *set[*wire]) {
	for _, h := range s.path {
		if h.wire != nil {
			wires.put(h.wire, true)
		}
	}
}

// marginOf returns nil for a path that is being stopped, which asks nothing of bypasses.
func (x *index) marginOf(s *service) *lawful.Margin {
	path, ban := x.taken(s), diverse.Ban{}
	if x.terms(s).Oversteps(path) != lawful.None {
		return nil
	}
	if other := s.partner(); other != nil && other.arrives && !x.share(s, path) {
		ban = x.beside(other)
	}
	margin := x.terms(s).Margin(path, ban)
	return &margin
}

// restrict tells the planner of bypasses what a wire's services allow.
func (x *index) restrict(w *wire) {
	if w.restricted = false; !w.planned {
		return
	}
	var bans bypass.Bans
	for _, u := range w.users {
		if u.limits == nil {
			continue
		}
		if !w.restricted {
			w.restricted, bans = true, bypass.Bans{Firm: lawful.NewLeeway(x.plan), Wished: lawful.NewLeeway(x.plan)}
		}
		if margin := u.limits.margin; margin != nil {
			if bans.Wished.Narrow(*margin, x.costOf(w.link)); !u.exempt(w.sw) {
				bans.Firm.Narrow(*margin, x.costOf(w.link))
			}
		}
	}
	x.bypasses.Restrict(w.sw, w.link, bans)
	x.doubted = append(x.doubted, w)
}

// mayBypass reports whether a service's constraints allow as much of a wire's bypass as there is.
func (x *index) mayBypass(s *service, w *wire) bool {
	if s.limits == nil || s.limits.margin == nil || len(w.round) == 0 {
		return true
	}
	own := lawful.NewLeeway(x.plan)
	own.Narrow(*s.limits.margin, x.costOf(w.link))
	return own.Allows(w.round)
}

// exposes reports whether the failure of a hop's link would send a service's packets where they must not go.
func (x *index) exposes(s *service, h hop) bool {
	return h.wire != nil && !h.exempt && !x.mayBypass(s, h.wire)
}

// wantsExemption also holds while a link has no bypass, since the service may be what keeps it from one.
func (x *index) wantsExemption(s *service, h hop) bool {
	return s.limits != nil && h.wire != nil && h.wire.planned && x.switches[h.sw].exempting > 0 &&
		(!x.mayBypass(s, h.wire) || !h.wire.delivers && !x.bypasses.Spur(h.wire.link))
}

// exemptionsDue returns the switches that are to get an exemption for a service, and those that are to lose theirs.
func (x *index) exemptionsDue(s *service) (add, remove []ident.Switch) {
	remove = slices.Clone(s.exemptAt)
	for _, h := range s.path {
		if !x.wantsExemption(s, h) {
			continue
		}
		if remove = slices.DeleteFunc(remove, func(sw ident.Switch) bool { return sw == h.sw }); !h.exempt && !slices.Contains(add, h.sw) {
			add = append(add, h.sw)
		}
	}
	// Packets may yet come to a rule that is off the path. And those of a service that has gone keep to its constraints until its rules go.
	for _, e := range s.rules {
		remove = slices.DeleteFunc(remove, func(sw ident.Switch) bool { return sw == e.sw && (!e.used || !s.planned) })
	}
	for _, in := range s.ingresses {
		remove = slices.DeleteFunc(remove, func(sw ident.Switch) bool { return sw == in.sw && !s.planned })
	}
	return add, remove
}

func (x *index) fileExemptions(s *service) {
	due := false
	if s.limits != nil || len(s.exemptAt) > 0 {
		add, remove := x.exemptionsDue(s)
		due = len(add)+len(remove) > 0 || slices.ContainsFunc(s.path, func(h hop) bool { return x.exposes(s, h) })
	}
	x.constrained.exempting.put(s, due)
}

// exempt keeps each service out of the bypasses that it may not take. Where a switch takes no exemption, the link loses its bypass.
func (w *work) exempt() {
	var stripped set[*wire]
	for _, s := range slices.SortedFunc(maps.Keys(w.constrained.exempting), byID) {
		add, remove := w.exemptionsDue(s)
		for _, sw := range add {
			w.out.exempt(repair, s, sw)
		}
		for _, sw := range remove {
			if o := w.out.of(sw); !o.protects && !o.exempted.has(s) { // Else another bypass may be about to apply.
				w.out.Remove(sw, rule.Exemption(s.ID).Flow())
			}
		}
		refused := w.now-w.past(s.laid) > patience && w.due(s.ID, tidyEvery)
		for _, h := range s.path {
			if (refused || w.switches[h.sw].exempting == 0) && w.exposes(s, h) && h.wire.state != bypassed && !stripped.has(h.wire) {
				stripped.put(h.wire, true)
				w.out.add(urgent, h.sw, step{flow: rule.Protection{Port: h.wire.port}.Place(), remove: true})
			}
		}
	}
}

func (x *index) touchConstrainedAt(sw ident.Switch) {
	for _, link := range x.plan.LinksOf(sw) {
		if w := x.wires.byEnd[end{sw, x.plan.Link(link).From(sw).Port}]; w != nil && w.restricted {
			x.touchUsers(w)
		}
	}
}

// exempt sees to it that a switch has a service's exemption.
func (c *changes) exempt(u urgency, s *service, sw ident.Switch) {
	o := c.of(sw)
	if !o.exempted.has(s) && !s.exempt(sw) {
		c.add(u, sw, step{flow: rule.Exemption(s.ID).Flow()})
	}
	o.exempted.put(s, true)
}

// exemptAhead goes before each rule that sends a constrained service to a link. The link's bypass is judged only once the path crosses it.
func (c *changes) exemptAhead(u urgency, s *service, out end) {
	if s.limits == nil || c.index.switches[out.sw].exempting == 0 {
		return
	}
	if link, planned := c.index.plan.LinkAt(out.sw, out.port); planned && !c.index.bypasses.Spur(link) {
		c.exempt(u, s, out.sw)
	}
}
