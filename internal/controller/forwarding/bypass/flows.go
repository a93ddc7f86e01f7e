package bypass

import (
	"cmp"
	"slices"
	"unique"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A national network has a quarter of a million each of protections, transit rules and guards. They lie in flat slices and
// name each other by number, so that the collector has few pointers to follow. See journal/flat-tables.md.

// holder has one switch's flows.
type holder struct {
	failsOver bool
	// These are in the order of their ports, and of their rings.
	protections []protection
	transits    []transitID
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

// transitID is a place in Planner.transits.
type transitID uint32

type transit struct {
	rule.Transit
	date int64
	sw   ident.Switch
	id   transitID
	// users counts the protections that lead to it. One that is gone keeps its place until they have been judged again.
	users int32
	gone  bool
}

// ring has all that bears one label. Rings that lie far apart may share it.
type ring struct {
	// rules is in the order of switches.
	rules []transitID
	users []arc
}

// Note takes a flow that has come, or with -1 has gone. It passes over those that have no part in bypasses.
func (p *Planner) Note(sw ident.Switch, flow *pb.Flow, date int64, delta int) {
	if rule.FailsOver(flow) {
		p.holders[sw].failsOver = delta > 0
		p.Touch(sw)
	} else if t, _ := rule.ParseTransit(flow); t.Ring != 0 {
		if p.dropTransit(sw, t.Ring); delta > 0 {
			t.Port = intern(t.Port)
			p.addTransit(transit{Transit: t, date: date, sw: sw})
		}
	} else if parsed, ok := rule.ParseProtection(flow); parsed.Port != "" {
		parsed.Port, parsed.Via = intern(parsed.Port), intern(parsed.Via)
		noted := protection{Protection: parsed, date: date}
		if !ok {
			noted.malformed = flow
		}
		p.holders[sw].noteProtection(noted, delta > 0)
		p.protectionChanged(sw, parsed.Port)
	}
}

// intern has the rules share the few names that ports have.
func intern(port string) string { return unique.Make(port).Value() }

func (h *holder) findProtection(port string) (int, bool) {
	return slices.BinarySearchFunc(h.protections, port, func(p protection, port string) int { return cmp.Compare(p.Port, port) })
}

func (h *holder) noteProtection(p protection, present bool) {
	i, found := h.findProtection(p.Port)
	if found {
		h.protections = slices.Delete(h.protections, i, i+1)
	}
	if present {
		h.protections = slices.Insert(h.protections, i, p)
	}
}

func (p *Planner) protectionChanged(sw ident.Switch, port string) {
	if link, planned := p.plan.LinkAt(sw, port); planned {
		p.dirty.add(uint32(p.arcFrom(sw, link)))
	} else {
		p.spareHolders.add(uint32(sw))
	}
}

func (p *Planner) placeAtSwitch(sw ident.Switch, label rule.Ring) (int, bool) {
	return slices.BinarySearchFunc(p.holders[sw].transits, label, func(id transitID, label rule.Ring) int { return cmp.Compare(p.transits[id].Ring, label) })
}

func (p *Planner) placeInRing(r *ring, sw ident.Switch) int {
	i, _ := slices.BinarySearchFunc(r.rules, sw, func(id transitID, sw ident.Switch) int { return cmp.Compare(p.transits[id].sw, sw) })
	return i
}

// transitAt returns a switch's rule for a ring, which is good until the next Note, or nil.
func (p *Planner) transitAt(sw ident.Switch, label rule.Ring) *transit {
	if i, found := p.placeAtSwitch(sw, label); found {
		return &p.transits[p.holders[sw].transits[i]]
	}
	return nil
}

func (p *Planner) addTransit(t transit) {
	if last := len(p.vacant) - 1; last >= 0 {
		t.id, p.vacant = p.vacant[last], p.vacant[:last]
	} else {
		t.id, p.transits = transitID(len(p.transits)), append(p.transits, transit{})
	}
	p.transits[t.id], p.present = t, p.present+1
	h, r := &p.holders[t.sw], p.ringOf(t.Ring)
	i, _ := p.placeAtSwitch(t.sw, t.Ring)
	h.transits, r.rules = slices.Insert(h.transits, i, t.id), slices.Insert(r.rules, p.placeInRing(r, t.sw), t.id)
	p.spareRings.add(uint32(t.Ring))
	p.soil(r)
}

func (p *Planner) dropTransit(sw ident.Switch, label rule.Ring) {
	i, found := p.placeAtSwitch(sw, label)
	if !found {
		return
	}
	h, r := &p.holders[sw], p.rings[label]
	t, j := &p.transits[h.transits[i]], p.placeInRing(r, sw)
	h.transits, r.rules = slices.Delete(h.transits, i, i+1), slices.Delete(r.rules, j, j+1)
	t.gone, p.present = true, p.present-1
	p.vacate(t)
	p.soil(r)
	p.tidy(label)
}

// vacate frees a rule's place once nothing names it.
func (p *Planner) vacate(t *transit) {
	if t.gone && t.users == 0 {
		p.vacant = append(p.vacant, t.id)
	}
}

func (p *Planner) ringOf(label rule.Ring) *ring {
	if p.rings[label] == nil {
		p.rings[label] = new(ring)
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
	for _, a := range r.users {
		p.dirty.add(uint32(a))
	}
}
