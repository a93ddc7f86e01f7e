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
	m.keepAlives.prolong(p)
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
	m.keepAlives.awaitSigns(p)
}

// leastPatience is how long a switch whose agent restarts may leave echoes unanswered. Its bridge may be listing its flows.
const leastPatience = 2500 * time.Millisecond

// awaitSigns has the grace of a neighbour's restart last only while its switch answers. A link whose gate is shut gets no echoes.
func (ka *keepAlives) awaitSigns(p *port) {
	if ka.config.Echoes && p.gate.open() {
		p.pulse.signBy = ka.now.Add(max(leastPatience, ka.holdTime(), p.pulse.stall))
		*ka.wake = earliest(*ka.wake, p.pulse.signBy)
	}
}

// prolong takes a sign that the link passes frames.
func (ka *keepAlives) prolong(p *port) {
	if !p.pulse.signBy.IsZero() {
		ka.awaitSigns(p)
	}
}
