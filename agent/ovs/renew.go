package ovs

import (
	"crypto/rand"
	"slices"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
)

// While no agent ran, a circuit may have been switched to a listener and back with no loss of carrier. So each run gives the gates that it
// finds new tokens. A second gate admits the former token until the neighbour's echoes bear the new one, so no packet is lost.

// renewalEchoes must bear it. They come with the keep-alives, and so leave the neighbour's cache time to follow.
const renewalEchoes = 4

// renewing is a driver that does that.
type renewing struct{ *driver }

func (d renewing) Gates() []agent.Gate {
	gates, s := d.driver.Gates(), d.current.Load()
	renewed, steps := s.renewal(gates)
	if s.write(job{changes: steps[0]}) == nil {
		_, _ = s.write(job{changes: steps[1]}), s.write(job{changes: steps[2]}) // If need be, the fence's own upkeep finishes these.
		return renewed
	}
	// A full table has room only for an exchange, which loses packets until the neighbours hear of it.
	s.forgetRenewals()
	if err := s.write(job{changes: slices.Concat(steps[1], steps[2])}); err != nil {
		s.log.Error("the gates keep their tokens", "error", err)
		return gates
	}
	return renewed
}

func (s *session) forgetRenewals() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for n := range s.links {
		s.alter(n, func(l *link) { l.renewal = renewal{} })
	}
}

// renewal returns the gates with new tokens, and the bundles that lead there. The view cannot tell two tokens apart, so the old flows go by themselves.
func (s *session) renewal(gates []agent.Gate) (renewed []agent.Gate, steps [3][]openflow.Change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, g := range gates {
		if n := s.ports.named[g.Port].Number; g.In != (agent.Token{}) {
			l := s.links[n]
			if l.former = s.formerToken(n); l.former == (agent.Token{}) {
				steps[0] = append(steps[0], openflow.Change{Flow: formerGate(n, g.In)}, openflow.Change{Flow: formerEcho(n, g, g.In)})
				steps[1] = append(steps[1], openflow.Change{Flow: gate(n, g, l.resets), Remove: true}, openflow.Change{Flow: echo(n, g), Remove: true})
				l.former, g.In = g.In, reporter.NewToken(rand.Reader)
				steps[2] = append(steps[2], openflow.Change{Flow: gate(n, g, l.resets)}, openflow.Change{Flow: echo(n, g)})
			}
			l.renewed = g.In
			s.links[n] = l
		}
		renewed = append(renewed, g)
	}
	return renewed, steps
}

func formerGate(n openflow.PortNumber, t agent.Token) openflow.Flow {
	f := gate(n, agent.Gate{In: t}, 0)
	f.Priority++
	return f
}

// formerEcho keeps the link of a neighbour that has not heard the new token, should this agent die.
func formerEcho(n openflow.PortNumber, g agent.Gate, t agent.Token) openflow.Flow {
	g.In = t
	f := echo(n, g)
	f.Priority = fence.Priority
	return f
}

// formerToken returns that of a renewal which an earlier run did not finish, if there is one.
func (s *session) formerToken(n openflow.PortNumber) agent.Token {
	for key, f := range s.fences {
		if in, ok := f.Match.Number(openflow.EthSrc); ok && f.Priority == trap.Priority && key == formerGate(n, tokenOf(in)).Key() {
			return tokenOf(in)
		}
	}
	return agent.Token{}
}

// renewal is a link's change of token.
type renewal struct {
	former, renewed agent.Token
	// echoes counts those that have borne the new one.
	echoes int
}

// lasts reports whether the former token is still good. It goes with the gate that was renewed.
func (r renewal) lasts(g agent.Gate) bool { return r.renewed == g.In && r.echoes < renewalEchoes }

// echoedBy takes note of an echo's token, and reports whether it is the neighbour's.
func (s *session) echoedBy(n openflow.PortNumber, g agent.Gate, t agent.Token) bool {
	l := s.links[n]
	if t == g.In && l.lasts(g) {
		s.alter(n, func(l *link) { l.echoes++ })
		s.owe(fenceChore)
	}
	return t == g.In || t == l.former && l.lasts(g)
}
