package forwarding

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// A rule, its port's protection and its service's exemption are on one switch, which may have changed any of them since its last report.
// So a step that could give a service a forbidden bypass relies on none of them. It takes along a new issue of the exemption, whatever
// the switch has, and an exemption's removal names the issue that the view shows.

// fileOutlets keeps constrained.senders in step with a service's rules.
func (x *index) fileOutlets(s *service) {
	var outlets []end
	if s.limits != nil || !s.planned && len(s.exemptAt) > 0 { // The path may stay for an heir with constraints.
		for i := range s.rules {
			outlets = append(outlets, end{s.rules[i].sw, s.rules[i].action().Port})
		}
		if s.entered() {
			outlets = append(outlets, end{s.From, s.path[0].rule.action().Port})
		}
	}
	if slices.Equal(outlets, s.outlets) {
		return
	}
	c := &x.constrained
	if c.senders == nil {
		c.senders = map[end]sorted{}
	}
	for _, out := range slices.Concat(s.outlets, outlets) {
		list := c.senders[out]
		if list.put(s, out.port != "" && slices.Contains(outlets, out)); len(list) > 0 {
			c.senders[out] = list
		} else {
			delete(c.senders, out)
		}
	}
	s.outlets = outlets
}

// endangered returns the services that a step could give a bypass which they may not take.
func (x *index) endangered(sw ident.Switch, next step) (services []*service) {
	out := end{sw, next.port}
	if next.of != nil && next.of.limits != nil && x.mayHaveBypass(out) {
		return []*service{next.of}
	}
	if next.way != nil {
		link, _ := x.plan.LinkAt(sw, next.port)
		for _, s := range x.constrained.senders[out] {
			if !s.planned || !x.allows(s, link, next.way) {
				services = append(services, s)
			}
		}
	}
	return services
}

// escort returns as many of a switch's steps as fit in some room with the forced ones that they need, and those.
func (c *changes) escort(sw ident.Switch, steps []step, room int) (sent, escorts []step) {
	if len(c.index.constrained.byName) == 0 || c.index.switches[sw].exempting == 0 {
		return steps, nil
	}
	var issued set[*service]
	for _, next := range steps {
		lacking := slices.DeleteFunc(c.index.endangered(sw, next), issued.has)
		if len(sent)+len(escorts)+len(lacking) >= room {
			continue
		}
		for _, s := range lacking {
			issued.put(s, true)
			escorts = append(escorts, c.issue(s))
		}
		sent = append(sent, next)
	}
	return slices.DeleteFunc(sent, func(next step) bool {
		e, _ := rule.ParseExemption(next.flow)
		return e != 0 && issued.has(c.index.services[uint32(e)])
	}), escorts
}
