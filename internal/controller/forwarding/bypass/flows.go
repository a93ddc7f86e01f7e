package bypass

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// holder has one switch's flows.
type holder struct {
	failsOver   bool
	protections map[string]*protection
	transits    map[rule.Ring]*transit
}

// protection and transit have the block time of their report as their date. One with the wrong actions leads nowhere.
type protection struct {
	rule.Protection
	date int64
	// malformed is the flow, if it has those.
	malformed *pb.Flow
}

func (p *protection) flow() *pb.Flow {
	switch {
	case p == nil:
		return nil
	case p.malformed != nil:
		return p.malformed
	}
	return p.Flow()
}

type transit struct {
	rule.Transit
	date int64
	sw   ident.Switch
	// users counts the protections that lead to it.
	users int32
}

// ring has all that bears one label. Rings that lie far apart may share it.
type ring struct {
	// rules is in the order of switches.
	rules []*transit
	users []*guard
}

// Note takes a flow that has come, or with -1 has gone. It passes over those that have no part in bypasses.
func (p *Planner) Note(sw ident.Switch, flow *pb.Flow, date int64, delta int) {
	if rule.FailsOver(flow) {
		p.holders[sw].failsOver = delta > 0
		p.Touch(sw)
	} else if t, _ := rule.ParseTransit(flow); t.Ring != 0 {
		p.noteTransit(&transit{Transit: t, date: date, sw: sw}, delta > 0)
	} else if parsed, ok := rule.ParseProtection(flow); parsed.Port != "" {
		noted := &protection{Protection: parsed, date: date}
		if !ok {
			noted.malformed = flow
		}
		keep(&p.holders[sw].protections, parsed.Port, noted, delta > 0)
		p.protectionChanged(sw, parsed.Port)
	}
}

func keep[K comparable, V any](m *map[K]V, key K, value V, present bool) {
	switch {
	case !present:
		delete(*m, key)
	case *m == nil:
		*m = map[K]V{key: value}
	default:
		(*m)[key] = value
	}
}

func (p *Planner) protectionChanged(sw ident.Switch, port string) {
	if link, planned := p.plan.LinkAt(sw, port); planned {
		p.dirty.add(uint32(p.guardOf(p.arcFrom(sw, link)).arc))
	} else {
		p.spareHolders.add(uint32(sw))
	}
}

func (p *Planner) noteTransit(t *transit, present bool) {
	keep(&p.holders[t.sw].transits, t.Ring, t, present)
	r := p.ringOf(t.Ring)
	i, found := slices.BinarySearchFunc(r.rules, t.sw, func(t *transit, sw ident.Switch) int { return cmp.Compare(t.sw, sw) })
	if present {
		r.rules, p.transits = slices.Insert(r.rules, i, t), p.transits+1
		p.spareRings.add(uint32(t.Ring))
	} else if found {
		r.rules, p.transits = slices.Delete(r.rules, i, i+1), p.transits-1
	}
	p.soil(r)
	p.tidy(t.Ring)
}

func (p *Planner) ringOf(label rule.Ring) *ring {
	if p.rings[label] == nil {
		keep(&p.rings, label, new(ring), true)
	}
	return p.rings[label]
}

func (p *Planner) tidy(label rule.Ring) {
	if r := p.rings[label]; len(r.rules)+len(r.users) == 0 {
		delete(p.rings, label)
		p.spareRings.remove(uint32(label))
	}
}

// soil has all the bypasses of a ring judged again.
func (p *Planner) soil(r *ring) {
	for _, g := range r.users {
		p.dirty.add(uint32(g.arc))
	}
}
