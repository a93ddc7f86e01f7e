package paths

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// maxReserved bounds the hops of a chain's reserved backups, which have to fit in its egress rule.
const maxReserved = 400

// pair is two services that may share no risk, in the order of their names. The second is nil if it is displaced.
//
// Each may have a turn on its way when the other moves, so neither can go by the paths in the view alone. Instead a chain's egress
// rule reserves all its ways, backups included. The ingress turns to a chain only if the view has its reservation, and that is
// apart from each of the partner's that is not retired. Of two that meet, the later is thus never used.
//
// A turn must name the rule that it replaces. So the ingress of a service with no path has a parked rule, which sends its packets nowhere.
type pair struct {
	*work
	sides [2]*side
	out   []step
	hasty bool
}

type side struct {
	*book
	// held is all that its chains may use. It grows by what the round reserves.
	held route.Route
	// sound says that it has a path which may stay, and busy that the round can start no move for it.
	sound, busy bool
	// unplugged says that a port of its own loses all its packets, so that its path is of use to nobody.
	unplugged bool
}

func (w *work) pairOf(s, partner *service) *pair {
	p := &pair{work: w}
	if partner != nil && partner.Name < s.Name {
		s, partner = partner, s
	}
	for i, s := range [...]*service{s, partner} {
		if s != nil {
			b := w.book(s)
			p.sides[i] = &side{book: b, held: w.holdings(b), sound: s.works && !s.withheld || w.awaits(b)}
			p.sides[i].unplugged = w.losesAt(s.From, s.In.Port) || w.losesAt(s.To, s.Out.Port)
			p.sides[i].held = join(p.sides[i].held, w.pinned(p.sides[i]))
			if twin := w.twin(s); twin != nil {
				p.sides[i].held = join(p.sides[i].held, w.holdings(w.book(twin)))
				p.sides[i].unplugged = p.sides[i].unplugged || s.onBackup && twin.slot != 0 // Half a line is of no use.
			}
		}
	}
	return p
}

func (x *index) losesAt(sw ident.Switch, port string) bool {
	return x.Has(sw, segment.PortMissing, port) || x.Has(sw, segment.PortDark, port)
}

// yields reports whether a side must give up its ways, if the other has none besides.
func (p *pair) yields(i int) bool {
	return p.sides[i] != nil && p.sides[i].unplugged && p.sides[1-i] != nil && !p.sides[1-i].unplugged
}

// carried reports whether a side with no path has lost one, and has not given that up.
func (s *side) carried() bool {
	if s.ingress == nil {
		return s.highest > 0
	}
	return s.entered.Serial > 0 && s.ingress.Retired <= s.entered.Serial
}

// precedes reports whether the second by name has the better claim to a way that only one can have.
func (p *pair) precedes() bool {
	first, second := p.sides[0], p.sides[1]
	if p.overdue(second) {
		return p.overdue(first) && p.now/turnTaking%2 == 1
	}
	return p.overdue(first) || second.carried() && !first.carried()
}

// overdue reports whether a side with no path has had its time to get one. That begins when it loses its path, to a failure or to the plan.
func (p *pair) overdue(s *side) bool {
	if s.ingress == nil || s.current == nil && !s.entered.Parked() {
		return false
	}
	var broken int64
	for t, passage := range p.path(s.service) {
		if !passage.Carries() {
			broken = max(broken, p.Since(p.Links(t.Switch, t.Hop)), p.brokenSince(t.Crossing))
		}
	}
	for _, stop := range s.entered.Stops { // After a boot it also waits for the links.
		if sw := stop.Switch; s.carried() && p.justBooted(sw) {
			broken = max(broken, p.ForwardsSince(sw), p.Since(p.plan.LinksOf(sw)))
		}
	}
	gaveUp := s.ingress.Retired > s.entered.Serial && s.ingress.Date > broken
	return gaveUp || p.age(s.ingress.Date, broken) > patience
}

// footprint returns all that a chain's packets may cross, as far as the view shows.
func (x *index) footprint(c *fabric.Chain) route.Route {
	r := x.Reach(c)
	if egress := c.Egress(); egress != nil {
		for _, way := range egress.Reserved {
			x.Extend(&r, way.From, way.Hops)
		}
	}
	return join(r, route.Route{})
}

// join returns the switches and links of two routes, each once.
func join(a, b route.Route) route.Route {
	union := func(a, b []uint32) []uint32 {
		all := slices.Concat(a, b)
		slices.Sort(all)
		return slices.Compact(all)
	}
	return route.Route{Switches: union(a.Switches, b.Switches), Links: union(a.Links, b.Links)}
}

// pinned returns what a service holds even with no chain: its one switch, if a single rule there is its path, since that needs no reservation.
func (x *index) pinned(s *side) (held route.Route) {
	if s != nil && s.service.From == s.service.To && !s.service.barred && netfile.SetOf(s.Roles...)&^x.role[s.service.From] == 0 {
		held.Switches = []uint32{uint32(s.service.From)}
	}
	return held
}

// holdings returns the footprints of the chains that deliver, or may come to.
func (x *index) holdings(b *book) (held route.Route) {
	s := b.service
	if b.ingress == nil && !x.Restored(s.From) {
		return held
	}
	for _, c := range append([]*fabric.Chain{b.entered}, b.staged()...) {
		if x.delivers(c) {
			held = join(held, x.footprint(c))
		}
	}
	return held
}

func (p *pair) clashes(i int, r route.Route) bool {
	if s := p.sides[i].service; s.Back { // What its twin's path holds is apart already.
		held := p.book(p.twin(s)).current
		return !p.delivers(held) || !within(r.Links, p.footprint(held).Links)
	}
	other := p.sides[1-i]
	return other != nil && lawful.Share(p.plan, p.sides[i].Service, other.Service, r, other.held)
}

// beside returns all that either side must do without while the other may use r.
func (p *pair) beside(r route.Route) diverse.Ban {
	if p.sides[1] == nil {
		return diverse.Ban{}
	}
	return lawful.PairOf(p.plan, p.sides[0].Service, p.sides[1].Service, nil).Beside(r)
}

func (p *pair) heldByOther(i int) (r route.Route) {
	if other := p.sides[1-i]; other != nil {
		r = other.held
	}
	return r
}

// steps goes on with what either side has begun, and if it may search, begins what they need.
func (p *pair) steps(search, thorough bool) []step {
	p.hasty = !thorough
	for i, s := range p.sides {
		if s != nil {
			s.busy = p.goOn(i)
			p.out = append(p.out, p.overstayed(s.book)...)
		}
	}
	if !search {
		return p.out
	}
	targets := p.targets()
	for i, s := range p.sides {
		switch target, other := targets[i], p.sides[1-i]; {
		case s == nil || s.busy:
		case target == nil && s.service.withheld && (!s.service.Back || !p.twin(s.service).withheld): // A twin that leaves a drain is followed.
			p.evict(s)
		case target == nil:
		case !p.clashes(i, *target):
			var room route.Route
			if targets[1-i] != nil {
				room = *targets[1-i]
			}
			p.stage(i, *target, room)
		case p.yields(i):
			if s.service.withheld {
				p.evict(s)
			}
		case p.yields(1-i) && other.sound && !other.busy: // Its last rule stays a while, and with it the report of its port.
			p.out, other.busy = append(p.out, p.park(other)...), true
		case !other.sound && (!other.busy || p.stations[other.service.From].isolated): // A turn to what it has reserved may never come.
			p.evict(other)
			for _, c := range other.staged() {
				p.out = append(p.out, removals(c)...)
			}
			other.busy = true
			fallthrough
		case !other.sound:
			if s.service.withheld && p.stations[other.service.From].isolated && p.stations[other.service.To].isolated { // Neither may ever answer.
				p.evict(s)
			}
		}
	}
	return p.out
}

// goOn takes the next step of what a side has begun, and reports whether it has to wait.
func (p *pair) goOn(i int) (busy bool) {
	s := p.sides[i]
	switch {
	case s.service.barred || !p.TakesRules(s.service.From) || p.awaits(s.book):
		return true
	case s.current == nil && (s.ingress == nil || !s.entered.Parked()):
		p.out = append(p.out, p.parking(s.book, s.highest, segment.Refusal{})...)
		return true
	case p.unseen(p.sides[1-i]):
		if s.service.withheld {
			p.evict(s)
		}
		return true
	}
	staged := s.staged()
	if c := s.current; c != nil && !s.service.whole && len(staged) == 0 { // A waypoint may only have lost its rule.
		if l, ok := p.usable(i, c); ok {
			p.out = append(p.out, p.lay(s.book, c, l, true)...)
			return true
		}
	}
	for _, c := range staged {
		if l, ok := p.usable(i, c); ok {
			p.out = append(p.out, p.lay(s.book, c, l, p.ready(c))...)
			return true
		}
	}
	if !slices.ContainsFunc(staged, func(c *fabric.Chain) bool { return c.Egress() == nil && p.age(c.Date()) <= patience }) {
		p.out = append(p.out, p.retire(s.book)...)
	}
	return len(staged) > 0
}

// unseen reports whether a side, which may be nil, may be taking ways that the view does not show, as its egress is not back from a recovery.
func (p *pair) unseen(s *side) bool {
	return s != nil && p.Restored(s.service.To) && (p.Restored(s.service.From) || p.delivers(s.entered))
}

// usable returns the layout that a chain has reserved, if that is apart from the partner's, lawful, and would deliver.
func (p *pair) usable(i int, c *fabric.Chain) (l layout, ok bool) {
	s, egress := p.sides[i], c.Egress()
	if egress == nil || !s.fits(c) || len(egress.Reserved) < len(c.Stops)-1 || p.clashes(i, p.footprint(c)) {
		return l, false
	}
	l = layout{stops: c.Stops, reserved: egress.Reserved}
	var path route.Route
	for k, stop := range c.Stops[1:] {
		from, hops := c.Stops[k].Switch, l.reserved[k].Hops
		if end, state := p.Travel(from, hops); end != stop.Switch || state != fabric.Open || p.fails(s.book, stop.Switch) && c.Rules[k+1] == nil {
			return l, false
		}
		l.legs = append(l.legs, hops)
		p.Extend(&path, from, hops)
	}
	// The shape shows that the egress has reported the ways that were decided.
	return l, l.shape(p.salt(s)) == c.Shape && s.Oversteps(path) == lawful.None && p.admits(s.book, l) && (c != s.current || slices.Contains(c.Rules, nil))
}

// salt keeps a chain whose reservation was lost in a boot from ever being laid again.
func (p *pair) salt(s *side) uint64 { return p.View.Position(s.service.To).Boot }

// reservation lays out a route, with a backup for each hop that can have one apart from the partner and from some room for it.
func (p *pair) reservation(i int, r, room route.Route) (l layout, ok bool) {
	s := p.sides[i]
	if l, ok = p.layout(s.book, r); !ok {
		return l, false
	}
	var crossings []fabric.Crossing
	for k, leg := range l.legs {
		l.reserved = append(l.reserved, segment.Way{From: l.stops[k].Switch, Hops: leg})
		crossings, _, _ = p.AppendCrossings(crossings, l.stops[k].Switch, segment.Unprotected, leg)
	}
	ban, size := p.beside(join(p.heldByOther(i), room)), 0
	ban.Links = append(slices.Clip(ban.Links), p.beyond(s.service)...)
	for _, c := range crossings {
		var within leeway
		p.narrow(&within, s.Terms, spareOf(s.Terms, r.Cost, len(l.legs)), ban, c)
		if hops := p.backup(p.guard(c), &within, useless); hops != nil && size+len(hops)+3 <= maxReserved {
			l.reserved, size = append(l.reserved, segment.Way{From: c.Switch, Protects: c.Turn, Hops: hops}), size+len(hops)+3
		}
	}
	return l, true
}

// stage reserves a route for a side, and lays all its rules but the first.
func (p *pair) stage(i int, r, room route.Route) {
	s := p.sides[i]
	l, ok := p.reservation(i, r, room)
	if !ok || !p.admits(s.book, l) {
		return
	}
	known := *s.book
	if !s.service.whole { // It may have lost its reservation, and would then deliver again before the view showed that.
		known.current = nil
	}
	c := known.chain(l.stops, l.shape(p.salt(s)))
	if c != s.current {
		p.out = append(p.out, p.lay(s.book, c, l, len(c.Stops) == 1)...)
	}
	s.held = join(s.held, r)
	for _, way := range l.reserved {
		p.Extend(&s.held, way.From, way.Hops)
	}
}

// park has a side give up its turn.
func (p *pair) park(s *side) []step { return p.parking(s.book, 0, segment.Refusal{}) }

// evict has a side give up a path that is of no use. Either end can do that.
func (p *pair) evict(s *side) {
	if s.current != nil {
		p.out = slices.Concat(p.out, p.park(s), removals(s.current)[1:])
	}
}
