package ovs

import (
	"slices"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

var trapKey = trap.Key()

func (s *session) handle(event openflow.Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch e := event.(type) {
	case openflow.PortChange:
		s.portChanged(e)
	case openflow.Frame:
		port, known := s.ports.numbered[e.In]
		if f, ok := unwrap(e.Data); ok && known && s.sink != nil {
			s.frameSeen(port, f)
		}
	}
}

func (s *session) frameSeen(port openflow.Port, f linkFrame) {
	s.measure(port.Number, func(w *width) {
		if w.receive(f) {
			s.log.Error("a link is too narrow for its ports' MTU, and carries no service until it is widened, or their mtu_request is lowered", "port", port.Name, "mtu", w.mtu())
		}
	})
	if f.flags&isProbe == 0 {
		s.sink.Deliver(port.Name, f.payload)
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
		s.vacated, s.orphaned = append(s.vacated, was.Number), true
	}
	if has {
		s.ports.put(is)
		s.tell(is, is.Live)
	}
	if same {
		return
	}
	s.unfenced, s.waypoint.stale = true, true
	s.signal()
	if s.sink != nil {
		// The flows that name this number now mean another port, or none.
		s.sink.Reconcile(0)
	}
}

func (s *session) tell(p openflow.Port, light bool) {
	if !light {
		// The agent will say so too, but by then another port may have the name, or a host the cable.
		s.gates = slices.DeleteFunc(slices.Clone(s.gates), func(g agent.Gate) bool { return g.Port == p.Name })
		s.widths[p.Number], s.unfenced = width{own: s.widths[p.Number].own}, true
		s.signal()
	}
	if s.sink != nil && !p.Number.Reserved() {
		s.log.Debug("port", "name", p.Name, "light", light)
		s.warn(s.sink.SetPort(agent.Port{Name: p.Name, Light: light}, 0))
	}
}

func (s *session) flowChanged(e openflow.Change) {
	key := e.Key()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteForCache(key, e.Flow)
	s.noteForFilter(key, e)
	if _, was := s.fences[key]; was {
		delete(s.fences, key)
		s.unfenced = true
		s.signal()
	}
	switch delete(s.rules, key); {
	case e.Remove:
	case isFencePart(e.Flow):
		s.fences[key], s.unfenced, s.uncleared = e.Flow, true, true
		s.signal()
	case isRule(e.Flow) && e.Table == 0:
		s.rules[key], s.uncleared = e.Flow, true
		s.signal()
	}
	if key == trapKey {
		// Another controller may clear the table at any time.
		s.untrapped = e.Remove || !slices.EqualFunc(e.Actions, trap.Actions, openflow.Action.Equal)
		s.signal()
	}
	switch {
	case s.sink == nil:
	case e.Remove:
		s.warn(s.sink.DeleteFlow(s.ports.describe(e.Flow), 0))
	default:
		s.warn(s.sink.SetFlow(s.ports.describe(e.Flow), 0))
	}
}

func (s *session) warn(err error) {
	if err != nil {
		s.log.Warn("a change on the bridge cannot be reported", "error", err)
	}
}
