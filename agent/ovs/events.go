package ovs

import (
	"slices"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/frame"
	"github.com/cairn-sdn/cairn/agent/internal/wire"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

var trapKey = trap.Key()

func (s *session) handle(event openflow.Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch e := event.(type) {
	case openflow.PortChange:
		s.portChanged(s.wholeName(e))
	case openflow.Frame:
		port, known := s.ports.numbered[e.In]
		if f, ok := frame.Unwrap(e.Data); ok && known && s.sink != nil {
			s.frameSeen(port, f)
		}
	}
}

func (s *session) portChanged(e openflow.PortChange) {
	old, known := s.ports.all[e.Number]
	if s.ports.all[e.Number] = e.Port; e.Remove {
		delete(s.ports.all, e.Number)
	}
	if known && old.Name != e.Name {
		s.settle(old.Name)
	}
	s.settle(e.Name)
}

// settle gives a name to the port that now bears it, or to none.
func (s *session) settle(name string) {
	was, had := s.ports.named[name]
	is, has, err := s.ports.bearer(name)
	if err != nil {
		s.log.Warn("leaving a port out", "name", name, "error", err)
	}
	same := had == has && (!has || was.Number == is.Number)
	if had && !same {
		s.ports.remove(was)
		s.tell(was, false)
		s.vacated[was.Number] = true
		delete(s.links, was.Number)
		s.owe(orphanChore)
	}
	if has {
		s.ports.put(is)
		s.nameEarlyFlows(filteredPort{is.Number, name})
		s.waypoint.ports.name(filteredPort{is.Number, name})
		s.waypoint.lastNames[is.Number] = name
		s.forgetMissing(name)
		s.tell(is, is.Live)
	}
	if same {
		if was.Chosen && !is.Chosen {
			wake.Signal(s.alarm)
			s.hastenFailover(is.Number)
		}
		s.owe(groupChore)
		return
	}
	s.owe(filterChore | fenceChore)
	if s.sink != nil {
		// The flows that name this number now mean another port, or none.
		s.sink.Reconcile(0)
	}
}

func (s *session) tell(p openflow.Port, light bool) {
	if !light {
		// The agent will say so too, but by then another port may have the name, or a host the cable.
		s.gates = slices.DeleteFunc(slices.Clone(s.gates), func(g agent.Gate) bool { return g.Port == p.Name })
		s.alter(p.Number, func(l *link) { l.width = wire.Width{Own: l.width.Own} })
		s.owe(groupChore | fenceChore)
	}
	if s.sink != nil && !p.Number.Reserved() {
		defer s.tellTraits(p.Name)
		s.log.Debug("port", "name", p.Name, "light", light)
		s.warn(s.sink.SetPort(agent.Port{Name: p.Name, Light: light}, 0))
	}
}

func (s *session) flowChanged(e openflow.Change) {
	key := e.Key()
	s.mu.Lock()
	defer s.mu.Unlock()
	if isOverride(e.Flow) {
		if e.Replaces == nil || isOverride(*e.Replaces) {
			return
		}
		e = openflow.Change{Flow: *e.Replaces, Remove: true}
	}
	s.noteForCache(key, e.Flow)
	s.noteForFilter(key, e)
	s.noteForSentries(key, e)
	s.noteForTraits(e.Flow)
	s.noteForLedger(key, e)
	if _, was := s.fences[key]; was {
		delete(s.fences, key)
		s.owe(fenceChore)
	}
	if old := e.Replaces; old != nil && s.sink != nil && s.ports.matchesDiffer(*old, e.Flow) {
		s.report(openflow.Change{Flow: *old, Remove: true})
	}
	switch delete(s.rules, key); {
	case e.Remove:
	case isFencePart(e.Flow):
		s.fences[key] = e.Flow
		if s.owe(leftoverChore | fenceChore); admits(e.Flow) {
			s.gateOpened(e.Flow)
		}
	case isRule(e.Flow) && e.Table == 0, e.Cookie&rule.CookieMask == rule.BypassCookie && e.Table >= bypassTable, e.Cookie == rule.GuardCookie:
		s.rules[key], s.priorities[e.Priority] = e.Flow, true
		if s.owe(leftoverChore); !isFitted(e.Flow) {
			s.owe(refitChore)
		}
	}
	if key == trapKey && (e.Remove || !slices.EqualFunc(e.Actions, trap.Actions, openflow.Action.Equal)) {
		s.owe(trapChore) // Another controller may clear the table at any time.
	}
	s.report(e)
}

// gateOpened tells the neighbour at once, and has BFD started.
func (s *session) gateOpened(gate openflow.Flow) {
	n, _ := gate.Match.Number(openflow.InPort)
	if p := s.ports.numbered[openflow.PortNumber(n)]; s.isOpen(p) {
		s.send(p, nil)
	}
	wake.Signal(s.retrusted)
}

func (s *session) warn(err error) {
	if err != nil {
		s.log.Warn("a change on the bridge cannot be reported", "error", err)
	}
}
