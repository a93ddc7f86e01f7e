package bypass

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// guard is an arc's bypass, as the view has it.
type guard struct {
	arc       arc
	judgments uint32
	carries   bool
	verdict
	// ring is its protection's, or 0 if it has none. rules has those that it leads to, and ends says that it lacks none.
	ends  bool
	ring  rule.Ring
	rules []transitID
	// flaws is what another way must have fewer of, to replace it.
	flaws int
}

type verdict struct {
	state State
	// risky says that it shares a risk with its arc, and drained that it crosses a drained link.
	risky, drained bool
}

// unfit is the flaws of a bypass that any other should replace.
const unfit = 1 << 20

// protectionOf returns an arc's protection, which is good until the next Note, or nil.
func (p *Planner) protectionOf(a arc) *protection {
	h := &p.holders[p.near(a)]
	if i, found := h.findProtection(p.port(a)); found {
		return &h.protections[i]
	}
	return nil
}

// release takes back a guard's use of its ring.
func (p *Planner) release(g *guard) {
	if g.ring == 0 {
		return
	}
	for _, id := range g.rules {
		t := &p.transits[id]
		if t.users--; t.users == 0 {
			p.used--
			p.vacate(t)
		}
	}
	r := p.rings[g.ring]
	i := slices.Index(r.users, g.arc)
	r.users = slices.Delete(r.users, i, i+1)
	p.spareRings.add(uint32(g.ring))
	p.tidy(g.ring)
	g.ring, g.rules = 0, g.rules[:0]
}

// walk follows a protection as its packets would, but goes on over links that are down.
func (p *Planner) walk(g *guard, protection *protection, bans *restriction) {
	r := p.ringOf(protection.Ring)
	g.ring, r.users = protection.Ring, append(r.users, g.arc)
	at, port, passes, flaws := p.near(g.arc), protection.Via, true, 0
	for hops := protection.Hops; ; hops-- {
		link, planned := p.plan.LinkAt(at, port)
		if !planned {
			return
		}
		hop := p.arcFrom(at, link)
		if g.drained = g.drained || p.grades[hop].drained; bans != nil {
			bans.links = append(bans.links, link)
		}
		at, passes, flaws = p.far(hop), passes && p.grades[hop].passes && !p.grades[hop].narrow, flaws+p.flawsOf(hop, g.arc)
		if g.risky = g.risky || p.shareRisk(hop, g.arc); !p.grades[hop].usable {
			flaws = unfit
		}
		if g.ends = hops == 1 || at == p.far(g.arc); g.ends {
			if hops == 1 && at == p.far(g.arc) && passes {
				g.state, g.flaws = Delivers, flaws
			}
			return
		}
		t := p.transitAt(at, g.ring)
		if t == nil {
			return
		}
		if t.users++; t.users == 1 {
			p.used++
		}
		g.rules, port = append(g.rules, t.id), t.Port
	}
}

// judge finds what state a bypass is in, and what work it needs.
func (r *round) judge(g *guard) {
	before, id := g.verdict, uint32(g.arc)
	r.release(g)
	if g.state == Mendable {
		delete(r.mends, g.arc)
	}
	*g = guard{arc: g.arc, judgments: g.judgments + 1, carries: g.carries, rules: g.rules, flaws: unfit}
	bans := r.bans[g.arc]
	if bans != nil {
		bans.links = nil
	}
	if protection := r.protectionOf(g.arc); protection != nil {
		if protection.malformed == nil {
			r.walk(g, protection, bans)
		}
		if bans != nil {
			g.flaws += bans.flaws(bans.links)
		}
		if r.unneeded(g) {
			g.flaws = unfit
			r.spareHolders.add(uint32(r.near(g.arc)))
		}
	}
	r.urgent.remove(id)
	r.wanting.remove(id)
	switch {
	case !g.carries || g.flaws == 0:
	case g.state == Delivers || !r.failed(g):
		r.wanting.add(id)
	default:
		found := r.search(g.arc, anyOpen)
		if r.watch(g, found.read); found.arcs != nil {
			g.state, r.mends[g.arc] = Mendable, found.arcs
			r.urgent.add(id)
		}
	}
	if r.draining.remove(id); g.drained && g.carries {
		r.draining.add(id)
	}
	if g.verdict != before || bans != nil {
		r.changed = append(r.changed, g.arc)
	}
}

// failed is also true if an end does not fail over, and then no search finds a way.
func (p *Planner) failed(g *guard) bool { return !p.grades[g.arc].passes }

// unneeded is also true of a bypass that was laid in its link's own duct for want of a better, once the link is back.
// One that lacks a rule may not show that, so it goes if the wiring leaves no way to replace it.
func (p *Planner) unneeded(g *guard) bool {
	return !g.carries || !p.failed(g) && (g.risky || !g.ends && p.Spur(g.arc.link()))
}
