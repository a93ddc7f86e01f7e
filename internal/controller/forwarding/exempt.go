package forwarding

import (
	"cmp"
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

// exemption is one that the view has.
type exemption struct {
	sw    ident.Switch
	print uint32
	date  int64
}

func (s *service) findExemption(sw ident.Switch) (int, bool) {
	return slices.BinarySearchFunc(s.exemptAt, sw, func(e exemption, sw ident.Switch) int { return cmp.Compare(e.sw, sw) })
}

func (x *index) noteExemption(id uint32, e exemption, delta int) {
	s := x.service(id)
	// A change of a flow's date is noted as its going and its coming, in that order.
	if i, found := s.findExemption(e.sw); delta > 0 && !found {
		s.exemptAt = slices.Insert(s.exemptAt, i, e)
	} else if delta < 0 && found {
		s.exemptAt = slices.Delete(s.exemptAt, i, i+1)
	}
}

func (s *service) exempt(sw ident.Switch) bool {
	_, found := s.findExemption(sw)
	return found
}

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
	return x.allows(s, w.link, w.round)
}

// allows reports whether a service may take a way round a link.
func (x *index) allows(s *service, link uint32, way []uint32) bool {
	if s.limits == nil || s.limits.margin == nil || len(way) == 0 {
		return true
	}
	own := lawful.NewLeeway(x.plan)
	own.Narrow(*s.limits.margin, x.costOf(link))
	return own.Allows(way)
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

// exemptionsDue returns the switches that are to get an exemption for a service, and the exemptions that are to go.
func (x *index) exemptionsDue(s *service) (add []ident.Switch, remove []exemption) {
	remove = slices.Clone(s.exemptAt)
	for _, h := range s.path {
		if !x.wantsExemption(s, h) {
			continue
		}
		if remove = slices.DeleteFunc(remove, func(at exemption) bool { return at.sw == h.sw }); !h.exempt && !slices.Contains(add, h.sw) {
			add = append(add, h.sw)
		}
	}
	// Packets may yet come to a rule that is off the path. And those of a service that has gone keep to its constraints until its rules go.
	for _, e := range s.rules {
		remove = slices.DeleteFunc(remove, func(at exemption) bool { return at.sw == e.sw && (!e.used || !s.planned) })
	}
	for _, in := range s.ingresses {
		remove = slices.DeleteFunc(remove, func(at exemption) bool { return at.sw == in.sw && !s.planned })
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
	x.fileOutlets(s)
}

// exempt keeps each service out of the bypasses that it may not take. Where a switch takes no exemption, the link loses its bypass.
func (w *work) exempt() {
	var stripped set[*wire]
	for _, s := range slices.SortedFunc(maps.Keys(w.constrained.exempting), byID) {
		add, remove := w.exemptionsDue(s)
		for _, sw := range add {
			w.out.exempt(repair, s, sw)
		}
		for _, e := range remove {
			// A bypass that was decided before the view had the service's rule did not renew the exemption.
			if !w.out.of(e.sw).exempted.has(s) && w.acknowledged(e.sw, max(w.past(e.date), w.past(s.laid))) {
				w.out.add(routine, e.sw, step{flow: rule.Exemption(s.ID).Lapsed(), expect: e.print})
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
		c.add(u, sw, c.issue(s))
	}
	o.exempted.put(s, true)
}

func (c *changes) issue(s *service) step { return step{flow: rule.Exemption(s.ID).Issued(c.serial)} }

// mayHaveBypass reports whether a port's packets could ever take one.
func (x *index) mayHaveBypass(out end) bool {
	link, planned := x.plan.LinkAt(out.sw, out.port)
	return planned && !x.bypasses.Spur(link)
}

// exemptAhead is for a rule that is to carry a constrained service's packets, since a link's bypass is judged only once its path crosses that. It
// reports whether the rule is ready for that.
func (c *changes) exemptAhead(u urgency, s *service, out end) bool {
	if c.index.switches[out.sw].exempting == 0 || !c.index.mayHaveBypass(out) {
		return true
	}
	c.exempt(u, s, out.sw)
	return s.exempt(out.sw)
}
