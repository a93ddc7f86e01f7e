// Package bypass plans local protection: for each direction of each link that carries services, a tunnel to its far end
// that shares no risk with it. Package rule has the form of its flows.
//
// What a [Planner] says depends only on the version, and on what its caller derives from that. The rest of its state is a cache,
// which spares a round all that did not change. A bypass stays for as long as it is sound, though a shorter one may appear.
package bypass

import (
	"iter"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Env is what the caller knows of a version.
type Env interface {
	// Forwards reports whether the packets that a switch sends over a link itself arrive. It need not be usable.
	Forwards(from ident.Switch, link uint32) bool
	// Narrow reports whether a link loses the full-size packets that have two labels.
	Narrow(link uint32) bool
	// Deaf reports whether a switch can be given no rules.
	Deaf(sw ident.Switch) bool
	// Storm reports whether work that can wait should be slowed.
	Storm() bool
}

// Out takes a round's changes.
type Out interface {
	// Set holds only if the flow in its place is still replaces, which is nil for none. Traffic is waiting for an urgent one.
	Set(urgent bool, sw ident.Switch, flow, replaces *pb.Flow)
	// Protect is Set for a protection, whose bypass is to have those links.
	Protect(urgent bool, sw ident.Switch, p rule.Protection, replaces *pb.Flow, way []uint32)
	Remove(sw ident.Switch, flow *pb.Flow)
	// Barrier asks a switch to acknowledge a block time.
	Barrier(sw ident.Switch, time int64)
}

// State says what a link's bypass can do for it.
type State uint8

// The states.
const (
	// None means that the link's services must find their own ways.
	None State = iota
	// Mendable means that the link carries services and has failed, and a bypass is being laid.
	Mendable
	// Delivers means that a bypass is whole, and all of its links forward.
	Delivers
)

// Planner decides rounds, in any order. Its zero value is ready for use, by one goroutine. A round calls Advance; then Note,
// Carry, Touch and TouchLink for all that differs from the last; then Derive; and may then ask about links.
type Planner struct {
	view *view.View
	plan *plan.Plan

	graph
	// holders is by switch, and guards by arc.
	holders []holder
	guards  []guard
	rings   map[rule.Ring]*ring
	// transits has the rings' rules, and vacant its free places.
	transits []transit
	vacant   []transitID
	// present counts those rules, and used those that a protection leads to.
	present, used int
	// mends has the way that is being laid for each arc that is Mendable.
	mends map[arc][]arc
	// bans has the arcs that carry a service with constraints.
	bans map[arc]*restriction

	// The links to grade again, and the arcs whose bypass is to be judged again.
	touched, dirty bitset
	// Each of these holds at least all that has work: the arcs whose traffic is lost, the others that lack a sound
	// bypass, the rings with an unused rule, and the switches with an unneeded protection.
	urgent, wanting, spareRings, spareHolders bitset
	// draining has the arcs that carry services, and whose bypass crosses a drained link.
	draining bitset
	changed  []arc
}

// Advance starts a round. If the links' ids may have changed it says so, and forgets which links carry services, and their bans.
func (p *Planner) Advance(v *view.View) (rewired bool) {
	before := p.view
	p.view, p.plan = v, v.Plan()
	if more := p.plan.NumSwitches() - len(p.holders); more > 0 {
		p.holders = append(p.holders, make([]holder, more)...)
	}
	if before == nil {
		p.rings = map[rule.Ring]*ring{}
	}
	if before == nil || !p.plan.SameWiring(before.Plan()) {
		p.rewire()
		return true
	}
	for link := range costs.Diff(before.Costs(), v.Costs()) {
		p.TouchLink(link)
	}
	for link := range v.UnsteadyChanges(before) {
		p.links[link].unsteady = v.IsUnsteady(link)
		p.TouchLink(link)
	}
	return false
}

func (p *Planner) rewire() {
	for a := range p.guards {
		p.release(&p.guards[a])
	}
	*p = Planner{view: p.view, plan: p.plan, holders: p.holders, rings: p.rings, transits: p.transits, vacant: p.vacant, present: p.present, spareRings: p.spareRings}
	p.graph, p.guards = newGraph(p.plan), make([]guard, 2*p.plan.NumLinks())
	p.mends, p.bans = map[arc][]arc{}, map[arc]*restriction{}
	for a := range p.guards {
		p.guards[a].arc = arc(a)
	}
	for _, link := range p.view.Unsteady() {
		p.links[link].unsteady = p.view.IsUnsteady(link)
	}
	for sw := range ident.Switch(len(p.holders)) {
		p.Touch(sw)
		for _, protection := range p.holders[sw].protections {
			p.protectionChanged(sw, protection.Port)
		}
	}
}

// Carry says whether any service's path leaves a switch by a link.
func (p *Planner) Carry(from ident.Switch, link uint32, carries bool) {
	if g := &p.guards[p.arcFrom(from, link)]; g.carries != carries {
		g.carries = carries
		p.dirty.add(uint32(g.arc))
	}
}

// TouchLink says that [Env.Forwards] may have changed for a link. There is no need if its cost has.
func (p *Planner) TouchLink(link uint32) { p.touched.add(link) }

// Touch says that [Env.Deaf] may have changed for a switch, or [Env.Forwards] or [Env.Narrow] for any of its links.
func (p *Planner) Touch(sw ident.Switch) {
	for _, link := range p.plan.LinksOf(sw) {
		p.TouchLink(link)
	}
}

// Derive gives out the round's changes. The tick counts rounds of 40 ms in block time.
func (p *Planner) Derive(tick uint64, env Env, out Out) {
	r := &round{Planner: p, env: env, out: out, schedule: scheduleAt(p.view, tick, env.Storm()), laid: map[slot]string{}, replaced: map[arc]bool{}}
	for link := range p.touched.drain() {
		r.regrade(link)
	}
	p.changed = p.changed[:0]
	for a := range p.dirty.drain() {
		r.judge(&p.guards[a])
	}
	r.mend()
	r.protect()
	r.undrain()
	if r.sweeping {
		r.sweepRings()
		r.sweepProtections()
	}
}

// State returns that of the bypass for the packets that a switch sends to a link.
func (p *Planner) State(from ident.Switch, link uint32) State { return p.verdictOf(from, link).state }

// Protected reports whether that bypass delivers, shares no risk with its link, and crosses no drained one.
func (p *Planner) Protected(from ident.Switch, link uint32) bool {
	v := p.verdictOf(from, link)
	return v.state == Delivers && !v.risky && !v.drained
}

// Spur reports whether the wiring leaves no room for a bypass of a link.
func (p *Planner) Spur(link uint32) bool {
	l := &p.links[link]
	if !l.asked {
		l.spur, l.asked = p.search(arc(2*link), wired).arcs == nil, true
	}
	return l.spur
}

func (p *Planner) verdictOf(from ident.Switch, link uint32) verdict {
	return p.guards[p.arcFrom(from, link)].verdict
}

// Changed yields the switches and links for which this round may have changed State, Protected or Way.
func (p *Planner) Changed() iter.Seq2[ident.Switch, uint32] {
	return func(yield func(ident.Switch, uint32) bool) {
		for _, a := range p.changed {
			if !yield(p.near(a), a.link()) {
				return
			}
		}
	}
}

// round is one call of Derive.
type round struct {
	*Planner
	schedule
	env Env
	out Out
	// laid has the port of each transit rule that the round has set.
	laid map[slot]string
	// replaced has the arcs whose protection it has set.
	replaced map[arc]bool
}

type slot struct {
	sw   ident.Switch
	ring rule.Ring
}
