package view

import (
	"bytes"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// This file keeps the costs and the quarantine equal to what fact.Link.Status
// says of each pair of ports.

// wire is the planned link at a port, if there is one.
type wire struct {
	id      uint32
	planned bool
}

func (s *state) wireAt(p *fact.Port) wire {
	id, planned := s.plan.LinkAt(p.Switch, p.Name)
	return wire{id, planned}
}

// judge returns the link between two ports, lower switch first, given the wire at either.
func (s *state) judge(a, b *fact.Port, w wire) fact.Link {
	if a.Switch > b.Switch {
		a, b = b, a
	}
	wanted := plan.Link{A: a.Switch, B: b.Switch, APort: a.Name, BPort: b.Name}
	if w.planned {
		planned := s.plan.Link(w.id)
		if wanted.Floor = planned.Floor; wanted != planned {
			wanted.Floor = 0
		}
	}
	terms := fact.TermsOf(wanted, s.plan.Switch(a.Switch), s.plan.Switch(b.Switch), s.plan.Drains(), s.time)
	return fact.Link{A: *a, B: *b, Terms: terms, Contested: s.IsContested(a.Switch) || s.IsContested(b.Switch)}
}

// judgeUp is judge for a port that says "up", and the port that it names.
func (s *state) judgeUp(p *fact.Port) (fact.Link, wire) {
	peer, w := s.Port(p.Peer.Switch, p.Peer.Name), s.wireAt(p)
	return s.judge(p, &peer, w), w
}

func portKey(e fact.End) []byte { return fact.AppendPortKey(nil, e.Switch, e.Name) }

// part forgets the link that a port's statement made, if it made one.
func (ed *Editor) part(p *fact.Port, w wire) {
	if !p.SaysUp() {
		return
	}
	if w.planned {
		ed.costs.Set(w.id, costs.Unusable)
	}
	if ed.quarantine.Uncommitted().Len() == 0 {
		return
	}
	low, high := p.End, p.Peer
	if low.Switch > high.Switch {
		low, high = high, low
	}
	if listed, _ := ed.quarantine.Get(portKey(low)); bytes.Equal(listed, portKey(high)) {
		ed.quarantine.Delete(portKey(low))
	}
}

// join records the link that two ports' statements make, if they make one.
func (ed *Editor) join(a, b *fact.Port, w wire) {
	switch l := ed.judge(a, b, w); {
	case l.Status() == fact.Usable:
		ed.costs.Set(w.id, l.Cost())
	case l.Status().Quarantined():
		ed.quarantine.Put(portKey(l.A.End), portKey(l.B.End))
	}
}

// reassess judges the link at a port again, after the plan or the time has changed.
func (ed *Editor) reassess(sw ident.Switch, port string) {
	if p := ed.Port(sw, port); p.SaysUp() {
		peer, w := ed.Port(p.Peer.Switch, p.Peer.Name), ed.wireAt(&p)
		ed.part(&p, w)
		ed.join(&p, &peer, w)
	}
}

// reassessSwitch is reassess for each port of a switch, whether or not the plan gives it a link.
func (ed *Editor) reassessSwitch(sw ident.Switch) {
	for p := range records(ed.tree, fact.AppendPortKey(nil, sw, ""), fact.DecodePort) {
		ed.reassess(sw, p.Name)
	}
}

func (ed *Editor) reassessDrain(d plan.Drain) {
	if d.Port == "" {
		ed.reassessSwitch(d.Switch)
	} else {
		ed.reassess(d.Switch, d.Port)
	}
}

// retime moves the editor to a block time, and settles the drains that it crosses.
func (ed *Editor) retime(time int64) {
	before := ed.time
	ed.time = time
	for _, d := range ed.plan.Drains() {
		if d.Holds(before) != d.Holds(time) && ed.keepsLinks() {
			ed.reassessDrain(d)
		}
	}
}
