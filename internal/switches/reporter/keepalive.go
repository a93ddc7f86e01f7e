package reporter

import (
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// missedKeepAlives in a row bring a link down.
	missedKeepAlives = 4
	// restartGrace is how long a link is trusted while the agent at one end restarts.
	restartGrace = 10 * time.Second
)

// health says whether a link works in both directions.
type health uint8

const (
	broken health = iota
	// unknown links had light when the agent started, and may be up in the view and carrying traffic.
	unknown
	working
)

// pulse is a port's keep-alives. Each end sends a nonce, and echoes the other's while it hears it.
// They are not signed: whoever could forge them on the wire could as well relay true ones.
type pulse struct {
	health       health
	nonce, heard uint64
	// heardUntil is when to stop echoing heard, and goodUntil when the link is broken if no echo comes.
	heardUntil, goodUntil time.Time
	sendAt                time.Time
}

func (m *Machine) health(p *port) health {
	switch {
	case !p.light:
		return broken
	case m.config.KeepAlive == 0:
		return working
	}
	return p.pulse.health
}

func (m *Machine) lightChanged(p *port) {
	p.pulse = pulse{}
	if !p.light || m.config.KeepAlive == 0 {
		return
	}
	p.pulse.nonce = m.random.Uint64() | 1
	if !m.ports.listed {
		p.pulse.health, p.pulse.goodUntil = unknown, m.now.Add(restartGrace)
	}
	m.sendKeepAlive(p, m.holdTime())
}

func (m *Machine) holdTime() time.Duration { return missedKeepAlives * m.config.KeepAlive }

func (m *Machine) sendKeepAlive(p *port, hold time.Duration) {
	k := &p.pulse
	if m.due(k.heardUntil) {
		k.heard = 0
	}
	alive := &pb.LinkKeepAlive{Nonce: k.nonce, Heard: k.heard, HoldMs: uint32(hold.Milliseconds())}
	m.out.Frames = append(m.out.Frames, Frame{p.name, encodeFrame(&pb.LinkFrame{Kind: &pb.LinkFrame_KeepAlive{KeepAlive: alive}})})
	// All ports keep one beat, so that the agent wakes once for them.
	k.sendAt = m.now.Add(m.config.KeepAlive - m.now.Sub(m.started)%m.config.KeepAlive)
	m.ports.wake = earliest(m.ports.wake, k.sendAt)
}

func (m *Machine) keepAliveSeen(p *port, alive *pb.LinkKeepAlive) {
	k := &p.pulse
	if m.config.KeepAlive == 0 || alive.Nonce == k.nonce {
		return
	}
	until := m.now.Add(max(m.holdTime(), min(time.Duration(alive.HoldMs)*time.Millisecond, restartGrace)))
	stranger := alive.Nonce != k.heard
	if k.heard, k.heardUntil = alive.Nonce, until; stranger {
		m.sendKeepAlive(p, m.holdTime())
	}
	if alive.Heard == k.nonce {
		k.goodUntil = until
		m.ports.wake = earliest(m.ports.wake, until)
		m.setPulse(p, working)
	}
}

func (m *Machine) tickPulse(p *port) {
	if m.due(p.pulse.sendAt) {
		m.sendKeepAlive(p, m.holdTime())
	}
	if m.due(p.pulse.goodUntil) {
		p.pulse.goodUntil = time.Time{}
		m.setPulse(p, broken)
	}
}

func (m *Machine) setPulse(p *port, h health) {
	if p.pulse.health != h {
		p.pulse.health = h
		m.restate(p)
	}
}

// Leave returns the frames that ask the neighbours to keep their links up while the agent restarts.
// It is the machine's last call.
func (m *Machine) Leave(now time.Time) []Frame {
	m.now, m.out.Frames = now, nil
	for _, p := range m.ports.all {
		if p.pulse.health == working {
			m.sendKeepAlive(p, restartGrace)
		}
	}
	return m.out.Frames
}
