package forwarding

import (
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// A path whose rules and links are sound may still lose every packet at a port that is no link.

// edge is what the index knows of those ports of one switch.
type edge struct {
	traits counts[rule.PortTrait]
	// ending has the planned services that end at one of them, or that need no other switch.
	ending set[*service]
	// cutOff has the ports for want of which its appliance loses all that it is to filter.
	cutOff set[string]
}

// noteTrait takes in that a port has gained one, or with -1 lost it.
func (x *index) noteTrait(sw ident.Switch, trait rule.PortTrait, delta int) {
	h := &x.switches[sw]
	h.traits.add(trait, delta)
	for s := range h.attached {
		if s.In.Port == trait.Port {
			x.touch(s)
		}
	}
	for s := range h.ending {
		if s.Out.Port == trait.Port {
			x.touch(s)
		}
	}
	switch trait.Trait {
	case rule.ShutAtIngress:
		for _, entering := range []set[*service]{h.attached, h.portless} {
			for s := range entering {
				x.touch(s)
			}
		}
	case rule.NoRoom:
		if trait == (rule.PortTrait{Trait: rule.NoRoom, Prefix: trait.Prefix.Masked()}) && trait.Prefix.IsValid() {
			x.roomless.put(entrance{sw: sw, prefix: trait.Prefix}, h.traits[trait] > 0)
		}
	case rule.OneLabel:
		x.refenced.put(sw, true)
	case rule.CutOff:
		h.cutOff.put(trait.Port, rule.Traits(h.traits).Has(trait.Port, rule.CutOff))
		x.refenced.put(sw, true)
		fallthrough
	case rule.ShutAtWaypoint:
		for id := range h.filtered {
			x.service(id)
		}
	default:
	}
}

func (x *index) touchEnding(sw ident.Switch) {
	for s := range x.switches[sw].ending {
		x.touch(s)
	}
}

// touchUnheard touches the services whose status may depend on whether a switch is absent.
func (x *index) touchUnheard(sw ident.Switch) {
	x.touchEnding(sw)
	for _, link := range x.plan.LinksOf(sw) {
		l := x.plan.Link(link)
		for _, at := range [...]end{{l.A, l.APort}, {l.B, l.BPort}} {
			if w := x.wires.byEnd[at]; w != nil {
				x.touchUsers(w)
			}
		}
	}
}

// shutEnd returns why a service's first or last port passes none of its packets, and which.
func (x *index) shutEnd(s *service) (Reason, end) {
	first, last := &x.switches[s.From], &x.switches[s.To]
	switch {
	case s.In.Port != "" && !rule.Traits(first.traits).Takes(s.In.Port):
		return PortDown, end{s.From, s.In.Port}
	case rule.Traits(first.traits).Has("", rule.ShutAtIngress), rule.Traits(first.traits).Has(s.In.Port, rule.ShutAtIngress):
		return FilterLacking, end{s.From, s.In.Port}
	case s.Out.Port != "" && !rule.Traits(last.traits).Sends(s.Out.Port):
		return PortDown, end{s.To, s.Out.Port}
	}
	return None, end{}
}

// obstacle returns why a path that arrives is not known to carry packets, and where.
func (x *index) obstacle(s *service) (Reason, end) {
	last := &x.switches[s.To]
	absent := func(sw ident.Switch) bool { return x.deaf(sw) && x.view.Absent(sw) }
	switch why, port := x.shutEnd(s); {
	case why != None:
		return why, port
	case s.Out.Port != "" && last.IsBridge() && !s.exit().MAC.Unicast():
		return NoMAC, end{s.To, s.Out.Port}
	case s.From == s.To && absent(s.To):
		return Unheard, end{sw: s.To}
	}
	in := end{s.From, s.In.Port}
	for _, h := range s.path {
		if h.wire != nil {
			in = h.wire.far
		} else if h.rule != nil && h.rule.Filter && rule.Traits(x.switches[h.sw].traits).Has(in.port, rule.ShutAtWaypoint) {
			return FilterLacking, in
		}
		if w := h.wire; w != nil && w.state == sound && absent(w.sw) && absent(w.far.sw) {
			return Unheard, w.end
		}
		if h.wire == nil && h.rule != nil && h.rule.Filter && len(x.switches[h.sw].cutOff) > 0 {
			return ApplianceDown, end{h.sw, slices.Min(slices.Collect(maps.Keys(x.switches[h.sw].cutOff)))}
		}
	}
	return None, end{}
}
