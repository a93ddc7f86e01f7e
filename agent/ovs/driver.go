package ovs

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// driver is the agent's Driver, Installer and TokenFencer. While the bridge is out of reach it keeps the last
// session, whose ports are dark and whose flows are the last that were known, less the gates.
type driver struct {
	current atomic.Pointer[session]
	// hidden is nil until the bridge's settings have been read.
	hidden   atomic.Pointer[hidden]
	database ovsdb.Database
	// used has the names of the ports that have had a gate or a tenant in this run.
	used sync.Map
	// installs is false if the agent only reports.
	installs bool
}

var _ agent.TokenFencer = (*driver)(nil)

// adopt makes a session the one that the agent hears of.
func (d *driver) adopt(s *session, a sink) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sink = a
	d.noteTenantsOf(s)
	if last := d.current.Swap(s); last != nil {
		a.Reconcile(0)
		if d.installs {
			s.setGates([]agent.Gate{}) // Every port has been dark meanwhile.
			last.mu.Lock()
			defer last.mu.Unlock()
			s.ledger.inherit(last.ledger)
			for n, name := range last.waypoint.lastNames {
				s.waypoint.lastNames[n] = cmp.Or(s.waypoint.lastNames[n], name)
			}
		}
	}
}

// setGates needs the session's lock.
func (s *session) setGates(gates []agent.Gate) {
	s.gates = gates
	s.owe(groupChore | fenceChore)
	if slices.ContainsFunc(gates, func(g agent.Gate) bool { return !s.isOpen(s.ports.named[g.Port]) }) {
		wake.Signal(s.retrusted)
	}
}

func (d *driver) SetGates(gates []agent.Gate) {
	for _, g := range gates {
		d.used.Store(g.Port, true)
	}
	s := d.current.Load()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.setGates(gates)
}

func (d *driver) Gates() []agent.Gate {
	s := d.current.Load()
	if _, err := s.readInterfaces(context.Background(), d.database); err != nil {
		s.log.Warn("the gates shut until the plan has been read, since their ports' past is not known", "error", err)
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.standingGates()
}

// darken reports that no port of a session that has ended is known to work.
func (s *session) darken() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.ports.numbered {
		p.Live = false
		s.ports.put(p)
		s.tell(p, false)
	}
}

// withdrawGates takes those of a bridge that has gone out of the view, where two would show a link that carries packets with no agent.
func (s *session) withdrawGates() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gone = true
	for _, f := range s.fences {
		if admits(f) {
			s.reportNow(openflow.Change{Flow: f, Remove: true})
		}
	}
}

func (d *driver) Ports() (ports []agent.Port) {
	s := d.current.Load()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.ports.numbered {
		if !p.Number.Reserved() {
			ports = append(ports, agent.Port{Name: p.Name, Light: p.Live})
		}
	}
	return ports
}

func (d *driver) Flows() iter.Seq[*pb.Flow] {
	s := d.current.Load()
	_ = s.monitor.Check() // If the bridge is out of reach, the next session is listed too.
	flows := slices.DeleteFunc(s.monitor.Flows(), isOverride)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gone {
		flows = slices.DeleteFunc(flows, admits)
	}
	ports := portTable{numbered: maps.Clone(s.ports.numbered)}
	standIns := cmp.Or(d.hidden.Load(), new(hidden)).standIns()
	standIns = slices.AppendSeq(standIns, maps.Values(s.refused))
	for port := range s.missing {
		standIns = append(standIns, rule.NoPort(port))
	}
	for _, port := range append(slices.Collect(maps.Keys(s.ports.named)), s.waypoint.ToAppliance, s.waypoint.FromAppliance) {
		s.traits[port] = s.traitsOf(port)
	}
	for port, traits := range s.traits {
		for _, trait := range traits {
			standIns = append(standIns, rule.PortTrait{Port: port, Trait: trait}.Flow())
		}
	}
	return func(yield func(*pb.Flow) bool) {
		for _, f := range standIns {
			if !yield(f) {
				return
			}
		}
		for _, f := range flows {
			if !yield(ports.describe(f)) {
				return
			}
		}
	}
}

func (d *driver) Send(port string, frame []byte) {
	s := d.current.Load()
	s.mu.Lock()
	defer s.mu.Unlock()
	// Its frames tell the neighbours that this bridge fences, so none leaves while that is not so.
	p, ok := s.ports.named[port]
	if !ok || d.installs && !s.has(fence) {
		return
	}
	s.send(p, frame)
}

func (d *driver) Install(set, remove []*pb.Flow) {
	s := d.current.Load()
	s.mu.Lock()
	defer s.mu.Unlock()
	remove = slices.DeleteFunc(slices.Clone(remove), func(f *pb.Flow) bool {
		isGate := f.GetMatch().GetLabel() == rule.AnyLabel
		if p, present := s.ports.named[f.GetMatch().GetInPort()]; isGate && present {
			s.alter(p.Number, func(l *link) { l.shunned = true })
		}
		return isGate
	})
	for _, f := range set {
		d.noteTenants(s, f)
	}
	s.queue.push(decided{set, remove})
	s.owe(decisionChore)
}
