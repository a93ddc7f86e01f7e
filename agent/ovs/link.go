package ovs

import (
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/frame"
	"github.com/cairn-sdn/cairn/agent/internal/wire"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// listener sets the agent's connection apart from the bridge's other controllers.
const listener = 0xca12

// trap is the flow that hands link frames to the agent.
var trap = openflow.Flow{
	Priority: math.MaxUint16,
	Cookie:   rule.TrapCookie,
	Match:    openflow.Match{openflow.Exactly(openflow.EthDst, frame.NearestBridge), openflow.Exactly(openflow.EthType, frame.EthType)},
	Actions:  []openflow.Action{openflow.ToListener(listener)},
}

// link is what a session knows of a port beyond what OpenFlow shows.
type link struct {
	// resets is how often its carrier has changed. Roomy says that the agent is not about to raise its MTU.
	resets uint32
	roomy  bool
	// operatorsBFD says that the operator has settings of BFD for it.
	operatorsBFD bool
	// protected is the setting of that name, and blocked says that a spanning tree keeps the port from forwarding.
	protected, blocked bool
	// onward says that it is a patch port or a tunnel.
	onward bool
	width  wire.Width
	// neighbour tells the far end's frames from those of other agents on a LAN.
	neighbour wire.Neighbour
	// far has the flags of the far end's last frame, and quiet says that none has come since this end's.
	far   frame.Flags
	quiet bool
	// shunned says that the controllers have shut its gate, until the far agent is heard.
	shunned bool
	// echoing says that it works though its BFD is down, and unanswered counts the requests since that was last shown.
	echoing    bool
	unanswered int
	overridden overridden
	renewal
}

// alter changes what is known of a link, and asks for the work that follows from it. It needs the session's lock.
func (s *session) alter(n openflow.PortNumber, change func(*link)) {
	was := s.links[n]
	is := was
	change(&is)
	s.links[n] = is
	if was.resets != is.resets || was.passes(false) != is.passes(false) || was.passes(true) != is.passes(true) {
		s.owe(fenceChore)
	}
	if (was.far^is.far)&frame.AdmitsNone != 0 {
		s.owe(groupChore)
	}
	if was.width.Tight() != is.width.Tight() {
		s.tellTraits(s.ports.numbered[n].Name)
	}
	if was.echoing != is.echoing {
		s.owe(alarmChore)
	}
}

// passes reports whether the link is fit for its gate to open, or to stay open.
func (l link) passes(open bool) bool {
	return !l.shunned && (open || l.roomy) && l.width.Passes(open)
}

func (s *session) gateAt(port string) (agent.Gate, bool) {
	if i := slices.IndexFunc(s.gates, func(g agent.Gate) bool { return g.Port == port }); i >= 0 {
		return s.gates[i], true
	}
	return agent.Gate{}, false
}

// isOpen reports whether the bridge has the gate that the agent wants at a port.
func (s *session) isOpen(p openflow.Port) bool {
	g, wanted := s.gateAt(p.Name)
	return wanted && admits(s.fences[gate(p.Number, g, 0).Key()])
}

// echoAddress has a label's mark, so a fence drops a request that no flow answers.
var echoAddress = [6]byte{mark, 0xca, 0x12}

// echo comes and goes with a gate. It turns a request that bears one of the link's tokens into an answer that bears the
// other. So a bridge whose agent is dead can still show that it is on the cable, and has not lost its flows.
func echo(n openflow.PortNumber, g agent.Gate) openflow.Flow {
	return openflow.Flow{
		Priority: trap.Priority, Cookie: rule.FenceCookie,
		Match: openflow.Match{
			openflow.Exactly(openflow.InPort, n), openflow.Exactly(openflow.EthSrc, g.In),
			openflow.Exactly(openflow.EthDst, echoAddress), openflow.Exactly(openflow.EthType, frame.EthType),
		},
		Actions: []openflow.Action{openflow.SetField(openflow.Exactly(openflow.EthDst, frame.NearestBridge)), setSource(g.Out), openflow.Output(openflow.Back)},
	}
}

// send puts the agent's payload, if any, on a link, and asks for an echo if the far agent is quiet.
func (s *session) send(p openflow.Port, payload []byte) {
	var flags frame.Flags
	if s.bfd == NoBFD || s.links[p.Number].operatorsBFD {
		flags |= frame.RefusesBFD
	}
	if !s.isOpen(p) {
		flags |= frame.AdmitsNone
	}
	s.alter(p.Number, func(l *link) {
		if g, gated := s.gateAt(p.Name); gated && (l.quiet || l.lasts(g)) {
			s.put(p.Number, frame.Frame{Flags: frame.IsEcho}.Wrap(echoAddress, g.Out))
		}
		l.quiet = true
		l.neighbour.Sending(payload)
		for _, f := range l.width.Send(payload) {
			f.Flags |= flags
			s.put(p.Number, f.Wrap(frame.NearestBridge, p.Address))
		}
	})
}

func (s *session) put(n openflow.PortNumber, data []byte) {
	select {
	case s.frames <- openflow.Frame{In: n, Data: data}:
	default:
	}
}

func (s *session) frameSeen(port openflow.Port, f frame.Frame) {
	if f.Flags&frame.IsEcho != 0 {
		switch g, gated := s.gateAt(port.Name); {
		case !gated || !s.echoedBy(port.Number, g, f.From) || s.links[port.Number].shunned:
		case f.Flags&frame.IsProbe != 0:
			s.alter(port.Number, func(l *link) { l.echoing, l.unanswered = !port.Chosen, 0 })
			wake.Signal(s.alarm)
		default:
			s.alter(port.Number, func(l *link) { l.far &^= frame.AdmitsNone })
			s.sink.Echoed(port.Name)
		}
		return
	}
	s.alter(port.Number, func(l *link) {
		if !l.neighbour.Sent(f) {
			return
		}
		if l.far, l.quiet, l.shunned = f.Flags, false, false; l.width.Receive(f) {
			s.log.Error("a link is too narrow for its ports' MTU, and carries no service until it is widened, or their mtu_request is lowered", "port", port.Name, "mtu", l.width.MTU())
		}
	})
	if len(f.Payload) > 0 {
		s.sink.Deliver(port.Name, f.Payload)
	}
}
