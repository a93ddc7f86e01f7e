package reporter

import "time"

// Echoed takes proof that the switch at a port's far end still holds both of the link's tokens, and forwards by them.
// That keeps an open gate open, so the paths that cross the link outlive the neighbour's agent. It opens none, and
// keeps no link up: only an agent can take the rules of a new path.
func (m *Machine) Echoed(now time.Time, name string) {
	m.now = now
	p := m.ports.named[name]
	if p == nil || !p.gate.open() {
		return
	}
	m.keepAlives.excuse(p)
	g := &p.gate
	// An earlier run's gate may be for a key that the plan has since replaced.
	if enrolled := m.peers.keys[g.far.sw].verifier; m.wiring.neighbours[g.far.sw].proved && !g.confirmed {
		if g.confirmed = enrolled != nil && enrolled.Public() == g.key; !g.confirmed {
			return
		}
	}
	if g.echoedUntil = now.Add(m.keepAlives.holdTime()); g.echoedUntil.After(g.until) {
		g.until = g.echoedUntil
	}
}

// SetStall takes the longest time for which the switch may pass no frame though it works. Both ends of its links wait at least so long.
func (m *Machine) SetStall(d time.Duration) { m.keepAlives.stall = min(d, restartGrace) }

// Resting takes proof that the switch at a port's far end answers, and that its agent stopped in order. It counts as a farewell,
// once for each time that the agent falls silent.
func (m *Machine) Resting(now time.Time, name string) {
	m.now = now
	p := m.ports.named[name]
	if p == nil || !p.gate.open() || p.pulse.health != working || p.pulse.resting {
		return
	}
	k, until := &p.pulse, now.Add(restartGrace)
	k.resting, k.engagedUntil = true, now
	k.heardUntil, k.goodUntil, p.gate.until = until, until, until
}
