package reporter

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fact"
)

// bond is what a port knows of the far end of its cable. The port's "up" rests on it, and ends with it.
//
// A handshake makes a bond, and it ends when light or keep-alives fail. A restart at either end, or
// anything that looks like one, puts it in doubt: it then lasts only until a deadline, which each greeting
// from the same neighbour puts off, and which the next handshake lifts.
type bond struct {
	formed bool
	// far and key are zero in an inherited bond, until the certified record names the neighbour.
	far farEnd
	key keys.Public[keys.Switch]
	// shaken says that this boot has shaken hands with the present partner.
	shaken bool
	// until is the deadline of a bond in doubt.
	until time.Time
}

// farEnd is the port at the other end of a cable.
type farEnd struct {
	sw   ident.Switch
	port string
}

func farEndOf(e fact.End) farEnd { return farEnd{e.Switch, e.Name} }

// doubted reports whether the bond needs greetings.
func (b *bond) doubted() bool { return b.formed && !b.shaken }

// bind takes a finished handshake, and reports whether it shows that the cable has moved.
func (ls *links) bind(p *port, peer fact.End, key keys.Public[keys.Switch]) (moved bool) {
	far := farEndOf(peer)
	moved = p.bond.far != farEnd{} && p.bond.far != far
	p.bond = bond{formed: true, far: far, key: key, shaken: true}
	if p.gate.far != far {
		ls.gates.shut(p)
	}
	return moved
}

// doubt gives a bond a deadline, unless it has one.
func (ls *links) doubt(p *port, until time.Time) {
	b := &p.bond
	if b.formed && !b.doubted() {
		b.until, ls.ports.wake = until, earliest(ls.ports.wake, until)
	}
	b.shaken = false
}

// inherit leaves of a bond only what a new run would know: that the link may be up.
// With no keep-alives there are no greetings, so the deadline waits for the boot.
func (ls *links) inherit(p *port) {
	b := &p.bond
	*b = bond{formed: true}
	if ls.config.KeepAlive != 0 {
		b.until = ls.now.Add(restartGrace)
	}
}

// recall takes the "up" that an earlier boot has left in the view. It may stand only while the port's
// bond is with that same neighbour.
func (ls *links) recall(p *port, peer fact.End) {
	b, far := &p.bond, farEndOf(peer)
	if b.formed && b.far == (farEnd{}) {
		b.far = far
		if b.until.IsZero() {
			b.until = ls.now.Add(restartGrace)
			ls.ports.wake = earliest(ls.ports.wake, b.until)
		}
	}
	if p.mayBeUp = true; b.far != far {
		p.peer = fact.End{}
		ls.retract(p)
	}
}

func (ls *links) tickBond(p *port) {
	if b := &p.bond; b.doubted() && ls.due(b.until) {
		if *b = (bond{}); p.mayBeUp {
			ls.retract(p)
		}
	}
}
