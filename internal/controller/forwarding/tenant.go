package forwarding

import (
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/lawful"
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

// misplaced reports whether a service's ports allow it no path.
func (x *index) misplaced(s *service) bool { return x.terms(s).Ends() != lawful.None }

// missingPort is a tenant's port that its switch says it lacks.
type missingPort struct {
	// standIns counts the flows that say so.
	standIns int
	parked   set[*service]
	// room is the size at which parked is next cleared of removed services.
	room int
}

func (x *index) noteMissing(at end, delta int) {
	if x.missing == nil {
		x.missing = map[end]*missingPort{}
	}
	if x.missing[at] == nil {
		x.missing[at] = new(missingPort)
	}
	if m := x.missing[at]; m.standIns+delta == 0 {
		delete(x.missing, at)
		x.agenda.wake(&lot{parked: slices.Collect(maps.Keys(m.parked))})
	} else {
		m.standIns += delta
	}
}

// lacksPort returns the port without which nothing more can be done for a service. Its first rule needs only the first.
func (x *index) lacksPort(s *service) (end, bool) {
	at := end{s.From, s.In.Port}
	if s.entered() {
		at = end{s.To, s.Out.Port}
	}
	return at, at.port != "" && !s.arrives && x.missing[at] != nil
}

// awaitsPort reports whether a service lacks a port, and then parks it until that comes.
func (w *work) awaitsPort(s *service) bool {
	at, lacks := w.lacksPort(s)
	if !lacks {
		return false
	}
	m := w.missing[at]
	if len(m.parked) >= m.room {
		maps.DeleteFunc(m.parked, func(s *service, _ struct{}) bool { return !s.planned })
		m.room = 2*len(m.parked) + 8
	}
	m.parked.put(s, true)
	w.parking[s] = new(lot)
	return true
}

// mayStandIn reports whether the packets of an heir to a service's entrance may go where that service's went. A port
// may have passed to another customer, so where one is named, only the same last end shows that it has not.
// Where none is, the bars are the heir's by now, and must keep out all that the old service's did.
func (x *index) mayStandIn(s, heir *service) bool {
	if s.Out != heir.Out || s.To == heir.To {
		return s.Out == heir.Out
	}
	barred := func(s *service) bool { return heir.Owner != 0 && x.undercuts(regionsOf(x.plan, s)) }
	return s.In == plan.Attachment{} && s.Out == plan.Attachment{} && x.view.Owned(heir.Owner, s.ID, s.From) && (barred(heir) || !barred(s))
}

// guessExit takes the last end of a service that the plan lacks from a rule, if that delivers.
func (s *service) guessExit(e *entry) {
	if exit := e.action().Exit(); e.Deliver {
		s.To, s.Out, s.ToMAC = e.sw, plan.Attachment(exit.Attachment), exit.MAC
	}
}
