package reporter

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fact"
)

// bond is what a port knows of the far end of its cable. The port's "up" and its gate both rest on it,
// and end with it.
//
// A handshake makes a bond, and it ends when light or keep-alives fail. A restart at either end, or
// anything that looks like one, puts it in doubt: it then lasts only until a deadline, which each greeting
// from the same neighbour puts off, and which the next handshake lifts.
type bond struct {
	holds bool
	// far and key are zero in an inherited bond, until the certified record names the neighbour.
	far farEnd
	key keys.Public[keys.Switch]
	// shaken says that this boot has shaken hands with the present partner.
	shaken bool
	// until is the deadline of a bond in doubt, and greeter the greeting that first put it off for an inherited gate.
	until   time.Time
	greeter *greeting
	// madeWith is the partner's nonce when the bond was made. To that partner it proves nothing earlier.
	madeWith uint64
	// unfenced says that the far end has said, since the handshake, that it has no fence.
	unfenced bool
	gate     gate
}

// farEnd is the port at the other end of a cable.
type farEnd struct {
	sw   ident.Switch
	port string
}

func farEndOf(e fact.End) farEnd { return farEnd{e.Switch, e.Name} }

// doubted reports whether the bond needs greetings. An inherited gate needs them even after a handshake,
// until the plan has shown that to be with the right switch.
func (b *bond) doubted() bool { return b.holds && (!b.shaken || b.gate == inherited) }

// bind takes a finished handshake, and reports whether it shows that the cable has moved.
func (m *Machine) bind(p *port, peer fact.End, key keys.Public[keys.Switch], unfenced bool) (moved bool) {
	b, far := &p.bond, farEndOf(peer)
	moved = b.far != farEnd{} && b.far != far
	if moved || !b.holds {
		*b = bond{holds: true, madeWith: p.pulse.partner}
	}
	b.far, b.key, b.shaken, b.unfenced, m.wiring.review = far, key, true, unfenced, true
	return moved
}

func (m *Machine) unbind(p *port) { p.bond, m.wiring.review = bond{}, true }

// distrust takes the far end's word that it has no fence.
func (m *Machine) distrust(p *port) {
	if p.bond.holds && !p.bond.unfenced {
		p.bond.unfenced, m.wiring.review = true, true
	}
}

// doubt gives a bond a deadline, unless it has one.
func (m *Machine) doubt(p *port, until time.Time) {
	b := &p.bond
	if b.holds && !b.doubted() {
		b.until, m.ports.wake = until, earliest(m.ports.wake, until)
	}
	b.shaken = false
}

// inherit leaves of a bond only what a new run would know: that the link may be up, and its gate open.
// With no keep-alives there are no greetings, so the deadline waits for the boot.
func (m *Machine) inherit(p *port) {
	b := &p.bond
	*b = bond{holds: true, unfenced: b.unfenced, gate: min(b.gate, inherited)}
	m.wiring.review = true
	if m.config.KeepAlive != 0 {
		b.until = m.now.Add(restartGrace)
	}
}

// recall takes the "up" that an earlier boot has left in the view. It may stand only while the port's
// bond is with that same neighbour.
func (m *Machine) recall(p *port, peer fact.End) {
	b, far := &p.bond, farEndOf(peer)
	if b.holds && b.far == (farEnd{}) {
		b.far, m.wiring.review = far, true
		if b.until.IsZero() {
			b.until = m.now.Add(restartGrace)
			m.ports.wake = earliest(m.ports.wake, b.until)
		}
	}
	if p.mayBeUp = true; b.far != far {
		p.peer = fact.End{}
		m.retract(p)
	}
}

func (m *Machine) tickBond(p *port) {
	m.checkGreeter(p)
	switch b := &p.bond; {
	case !b.doubted():
		b.until = time.Time{}
	case !m.due(b.until):
	case b.shaken:
		b.gate, b.until, m.wiring.review = shut, time.Time{}, true
	default:
		if m.unbind(p); p.mayBeUp {
			m.retract(p)
		}
	}
}
