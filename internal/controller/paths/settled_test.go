package paths_test

import (
	"cmp"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// calm lets everything settle, with the failures that there are, and checks the result.
func (t *trial) calm() {
	t.faulty, t.seen = nil, nil
	for _, d := range t.devices {
		clear(d.faults)
		d.room = 0
		d.install()
		if d.deaf = false; d.dead && slices.ContainsFunc(t.links(), func(l plan.Link) bool { return t.devices[l.A].dead && t.devices[l.B].dead }) {
			d.restart(true) // Nobody would report the link between two.
		}
	}
	t.trace("calm")
	t.report(time.Millisecond, 1)
	for _, pass := range [...]time.Duration{longest, time.Minute, time.Minute} { // Hold-downs and short drains end.
		t.report(pass, 1)
	}
	if !t.settle() {
		t.violate("restless", "decisions go on")
	}
	for i := 0; t.rated && t.deriver.Summary().Overbooked > 0 && i < 4; i++ { // Overbooking has its time.
		if t.report(31*time.Second, 1); !t.settle() {
			t.violate("restless", "decisions go on")
		}
	}
	check := t.checkSettled
	if t.rated {
		check = t.checkRoom
	}
	if check(); !slices.ContainsFunc(t.devices, func(d *device) bool { return d.dead }) {
		t.settled, t.reducted = len(t.epochs)-1, false
	}
	t.repriced = false
}

func (t *trial) checkSettled() {
	e, p, f := t.now(), t.plane(), fabric.New(t.View)
	p.defect = t.defect
	usable := slices.DeleteFunc(t.links(), func(l plan.Link) bool { return !t.live(l) || t.drained(l) })
	cost := func(l plan.Link) uint64 { return uint64(l.Floor + t.dear[wireOf(l)]) }
	steady, inUse := len(t.View.Unsteady()) == 0, map[segment.Leg]bool{}
	allowed := func(s plan.Service) []plan.Link {
		return slices.DeleteFunc(slices.Clone(usable), func(l plan.Link) bool { return e.forbids(s, l) })
	}
	best := func(s plan.Service) uint64 {
		least, most := e.cheapest(allowed(s), cost, s.From, s.To, e.roles(s)), s.Constraints.Wire().GetMaxCost()
		if most > 0 && least > most || t.devices[s.From].dead || t.devices[s.To].dead {
			return unreachable
		}
		return least
	}
	for _, s := range e.services {
		if s.ID == 0 || t.devices[s.From].dead {
			continue
		}
		p.entropy++
		trip, least := p.send(probeOf(s)), best(s)
		delivered := trip.out != nil && (!s.Line || p.send(probeOf(s.Reversed())).out != nil)
		if status := f.Status(&s); t.defect == sound && delivered != (status.Path != nil) || delivered && t.defect == sound && !slices.Equal(status.Path, trip.switches) {
			t.violate("status", "%s goes %v, delivered by %v, and its status is %+v", s.Name, trip.switches, trip.out, status)
		}
		if partner := e.partner(s); partner != nil && trip.out == nil {
			t.checkHalf(p, s, *partner, least < unreachable, allowed)
		} else if other := p.send(probeOf(*cmp.Or(partner, &s))); partner != nil && other.out != nil && !t.devices[partner.From].dead && e.shared(s, *partner, &trip, &other) != "" {
			t.violate("shared", "%v and %v share a risk at rest", trip.switches, other.switches)
		} else if trip.out == nil && least < unreachable {
			t.violate("down", "%+v has a route, and its packets end at %v: %+v", s, trip.switches, f.Status(&s))
		}
		if trip.out == nil {
			continue
		}
		var paid uint64
		for _, l := range trip.links {
			if paid += cost(l); t.drained(l) {
				t.violate("drained", "%+v crosses %v", s, l)
			}
		}
		// A backup counts at the plan's costs, so one may still carry an old chain when no new one can be laid.
		renewable := trip.backups == 0 || least < unreachable && e.partner(s) == nil
		if t.tally["settled paths"]++; renewable && (trip.out.MAC != s.ToMAC || len(trip.filtered) != len(e.roles(s))) || !endsAt(s, &trip) || !e.keeps(s, &trip) || !e.screened(s, &trip) {
			t.violate("stale", "%+v goes %v, filtered at %v, to %v, by %d backups; it needs %v, and a route costs %d", s, trip.switches, trip.filtered, trip.out, trip.backups, e.roles(s), least)
		}
		if s.Line && trip.backups == 0 && least < unreachable {
			t.checkTwin(p, s, &trip)
		}
		for _, leg := range trip.legs {
			inUse[leg] = true
		}
		if steady && e.partner(s) == nil && least < unreachable {
			if follows := t.checkKin(p, s, &trip); paid != least && !follows || trip.backups > 0 {
				t.violate("dear", "%+v goes by %v, which costs %d and not %d", s, trip.links, paid, least)
			}
			t.checkProtection(p, s, &trip, allowed(s))
		}
	}
	for _, d := range t.devices {
		for _, r := range d.table.Rules {
			i := slices.IndexFunc(e.services, func(s plan.Service) bool {
				return s.ID == r.Service && (!s.Line || s.From == r.Chain.Stops[0].Switch && s.In.Port == r.Chain.From.Port)
			})
			reached := slices.ContainsFunc(usable, func(l plan.Link) bool { return l.A == d.id || l.B == d.id })
			if reached && r.Arrival != nil && !inUse[*r.Arrival] && i >= 0 && !t.devices[e.services[i].From].dead && p.send(probeOf(e.services[i])).out != nil {
				t.violate("litter", "switch %d keeps a spare rule of %+v", d.id, e.services[i])
			}
		}
	}
}

// checkHalf judges one of a pair that is down.
func (t *trial) checkHalf(p *plane, s, partner plan.Service, routed bool, allowed func(plan.Service) []plan.Link) {
	e := t.now()
	if routed && (t.devices[partner.From].dead || p.send(probeOf(partner)).out == nil) && !t.devices[partner.From].dead && !t.devices[partner.To].dead {
		t.violate("down", "%+v has a route, and neither of the pair carries", s)
	}
	plain := func(s plan.Service) bool {
		return e.roles(s) == nil && s.Constraints.Wire().GetMaxCost() == 0 && !t.devices[s.From].dead && !t.devices[s.To].dead
	}
	if !plain(s) || !plain(partner) {
		return
	}
	others := simplePaths(allowed(partner), trip{switches: []ident.Switch{partner.From}}, partner.To)
	for _, a := range simplePaths(allowed(s), trip{switches: []ident.Switch{s.From}}, s.To) {
		if i := slices.IndexFunc(others, func(b trip) bool { return e.shared(s, partner, &a, &b) == "" }); i >= 0 {
			t.violate("down", "%+v could go by %v, and its partner by %v", s, a.links, others[i].links)
		}
	}
}

// checkProtection fails each link of a path, and each switch within a leg, that has a lawful way round.
func (t *trial) checkProtection(p *plane, s plan.Service, path *trip, allowed []plan.Link) {
	e := t.now()
	for i, l := range path.links {
		from, next, target := path.switches[i], path.switches[i+1], i+1
		if !slices.Contains(path.stops, i+1) {
			target++
		}
		between := func(o plan.Link) bool { return o.A == l.A && o.B == l.B }
		fails := []func(plan.Link) bool{between, func(o plan.Link) bool { return o.A == next || o.B == next }}[target-i-1]
		rest := slices.DeleteFunc(slices.Clone(allowed), func(o plan.Link) bool {
			return fails(o) || slices.ContainsFunc(t.links(), func(beside plan.Link) bool { return between(beside) && e.fallTogether(beside, o) })
		})
		// A parallel link in a duct of its own is a backup as good as any, and a path that comes back meets the failure twice.
		apart := slices.ContainsFunc(t.links(), func(o plan.Link) bool { return between(o) && !e.fallTogether(l, o) })
		if apart && target == i+1 || s.Constraints.Wire().GetMaxCost() > 0 || len(slices.DeleteFunc(slices.Clone(path.links), func(o plan.Link) bool { return !fails(o) })) > target-i ||
			e.cheapest(rest, func(plan.Link) uint64 { return 1 }, from, path.switches[target], nil) >= unreachable {
			continue
		}
		struck := *p
		struck.live = func(o plan.Link) bool { return t.live(o) && !fails(o) }
		if t.tally["failures survived"]++; struck.send(probeOf(s)).out == nil {
			t.violate("unprotected", "%+v goes %v, and has no backup from %d to %d among %v; its packets go %v, and the links left are %v",
				s, path.switches, from, path.switches[target], t.devices[from].table.Backups, struck.send(probeOf(s)).switches, rest)
		}
	}
}
