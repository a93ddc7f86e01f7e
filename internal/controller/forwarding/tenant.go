package forwarding

import (
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

func (s *service) exit() rule.Exit {
	return rule.Exit{Attachment: rule.Attachment(s.Out), MAC: s.ToMAC}
}

// overlaps reports whether some packet could come in by either of two entrances of one switch.
func (e entrance) overlaps(o entrance) bool {
	return e.prefix.Overlaps(o.prefix) && (e.from == o.from || e.from.Port == "" || o.from.Port == "")
}

// endsAtLink reports whether a service's last port leads to another switch, past every policy.
func (x *index) endsAtLink(s *service) bool {
	if s.Out.Port == "" {
		return false
	}
	_, planned := x.plan.LinkAt(s.To, s.Out.Port)
	return planned
}

// touchRewiredExits touches the services whose last port has gained or lost a link.
func (x *index) touchRewiredExits(old *plan.Plan) {
	for _, s := range x.byEntrance {
		if s.Out.Port == "" || s.touched {
			continue
		}
		if _, was := old.LinkAt(s.To, s.Out.Port); was != x.endsAtLink(s) {
			x.touch(s)
		}
	}
}

// sameTenant reports whether the packets of an heir to a service's entrance may go where that service's went. A port
// may have passed to another customer, so where one is named, only the same last end shows that it has not.
func (s *service) sameTenant(heir *service) bool {
	return s.Out == heir.Out && (s.To == heir.To || s.In == plan.Attachment{} && s.Out == plan.Attachment{})
}

// guessExit takes the last end of a service that the plan lacks from a rule, if that delivers.
func (s *service) guessExit(e *entry) {
	if exit := e.action().Exit(); e.Deliver {
		s.To, s.Out, s.ToMAC = e.sw, plan.Attachment(exit.Attachment), exit.MAC
	}
}
