package reporter

import "slices"

// gate says whether a port may bring labels, and why. It is part of a bond, and so shuts when that ends.
type gate uint8

const (
	shut gate = iota
	// inherited gates were open when this boot began, and nothing has yet spoken against them. They are unproved
	// until a greeting comes, and the driver lets those run out however many runs inherit them.
	inherited
	// earned gates have had a handshake with the planned neighbour.
	earned
)

// nextGate is the one rule for gates. One opens only on a handshake with the planned neighbour, if that
// fences and is proved unrevoked. It shuts as soon as any of that is known to be false.
func (w *wiringWatch) nextGate(p *port) gate {
	b := &p.bond
	wire, planned := w.wires[p.name]
	switch n := w.neighbours[wire.Peer]; {
	case b.unfenced:
		return shut
	case w.wires == nil:
		return b.gate
	case !planned, n.revoked, b.far != farEnd{} && b.far != farEnd{wire.Peer, wire.PeerPort}:
		return shut
	case b.shaken && n.proved:
		return earned
	}
	return b.gate
}

// reviewGates tells the driver which ports may bring labels, if that has changed.
func (m *Machine) reviewGates() {
	if !m.ports.listed {
		return
	}
	w, trusted, unproved := &m.wiring, []string{}, []string(nil)
	for _, p := range m.ports.all {
		if p.bond.gate = w.nextGate(p); p.bond.gate != shut {
			trusted = append(trusted, p.name)
		}
		if p.bond.gate == inherited && p.bond.greeter == nil {
			unproved = append(unproved, p.name)
		}
	}
	slices.Sort(trusted)
	slices.Sort(unproved)
	if w.review = false; w.trusted == nil || !slices.Equal(trusted, w.trusted) || !slices.Equal(unproved, w.unprovedGates) {
		w.trusted, w.unprovedGates = trusted, unproved
		m.out.Trusted, m.out.Unproved = trusted, unproved
	}
}
