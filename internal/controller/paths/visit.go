package paths

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// maxStaged bounds the chains that are laid beside a working one, while its route keeps changing.
const maxStaged = 3

// visit returns the next steps that bring a service onto a working path, or if it has one onto its route.
// It changes only the service, so that many can be visited at once.
func (w *work) visit(s *service) []step {
	idle := &s.idle.hasty
	if s == w.thorough {
		idle = &s.idle.thorough
	}
	if *idle == w.era {
		return nil
	}
	var steps []step
	timeless := s.timeless()
	if s.paired {
		partner := w.partner(s)
		steps, timeless = w.pairOf(s, partner).steps(!s.begun, s == w.thorough), timeless && (partner == nil || partner.timeless() && (s.slot == 0 || partner.slot == 0))
	} else {
		b := w.book(s)
		steps = append(w.next(b), w.overstayed(b)...)
	}
	if len(steps) == 0 && timeless {
		*idle = w.era
	}
	return steps
}

// timeless reports whether a service has no rule that could come to be overdue, and no reverse whose room bears on its waypoints.
func (s *service) timeless() bool {
	return !s.unfinished && !s.retired && (s.whole || !s.held.several()) && (s.duplex == nil || !s.duplex.sold || s.roles == 0)
}

func (w *work) next(b *book) []step {
	s := b.service
	if w.awaits(b) {
		return nil
	}
	if (!s.works || s.withheld) && b.Limits == nil {
		chains := []*fabric.Chain{b.current}
		if b.ingress == nil {
			chains = b.others
		} else if b.current != nil { // A better waypoint would take two more commits.
			chains = append(chains, slices.DeleteFunc(slices.Clone(b.staged()), func(c *fabric.Chain) bool { return !w.ready(c) })...)
		}
		for _, c := range chains {
			if l, ok := w.repaired(b, c); ok && w.admits(b, l) {
				return w.lay(b, c, l, true)
			}
		}
	}
	r, ok := w.route(b, diverse.Ban{})
	var l layout
	if ok {
		l, ok = w.layout(b, r)
	}
	switch {
	case !ok && (s.withheld || b.current != nil && b.current.End() != s.To):
		return removals(b.current)
	case !ok:
		return w.retire(b)
	}
	var shape uint64
	if b.Limits != nil {
		shape = l.shape(0)
	}
	switch c := b.chain(l.stops, shape); {
	case c == b.current || b.current == nil || w.ready(c):
		return w.lay(b, c, l, true)
	case c.Date() == 0 && len(b.staged()) >= maxStaged:
		return w.retire(b)
	default:
		return w.lay(b, c, l, false)
	}
}

// awaits reports whether a path is sound as far as it is known, and leads to a switch that is not back from a recovery.
func (w *work) awaits(b *book) bool {
	c := b.current
	if c == nil || !slices.Contains(c.Rules, nil) {
		return false
	}
	for i, stop := range c.Stops {
		if c.Rules[i] == nil && !w.Restored(stop.Switch) || c.Rules[i] != nil && i < len(c.Stops)-1 && !w.carries(c, i) {
			return false
		}
	}
	return true
}

// carries reports whether the chain has the rule of a stop, and the leg from there delivers over links that it may use.
func (x *index) carries(c *fabric.Chain, stop int) bool {
	if c.Rules[stop] == nil {
		return false
	}
	crossings, ok := x.AppendLeg(make([]fabric.Crossing, 0, 32), c, stop)
	for i, ride := 0, (fabric.Ride{}); ok && i < len(crossings); {
		p := ride.Take(x.Passage(crossings[i]))
		ok, i = p.Carries() && !p.Withheld, i+p.Hops()
	}
	return ok
}

// ready reports whether a chain would deliver all that the ingress sent into it.
func (x *index) ready(c *fabric.Chain) bool {
	for i := 1; i < len(c.Stops)-1; i++ {
		if !x.carries(c, i) {
			return false
		}
	}
	return len(c.Stops) == 1 || c.Egress() != nil
}

// repaired returns a chain with new hops for the legs that need them. That takes the fewest rules, and no change at the egress.
func (w *work) repaired(b *book, c *fabric.Chain) (l layout, ok bool) {
	if c == nil || !b.fits(c) || slices.ContainsFunc(c.Stops, func(stop segment.Stop) bool {
		return w.fails(b, stop.Switch) || stop.Filter && w.failsToFilter(b, stop.Switch)
	}) {
		return l, false
	}
	l.stops = c.Stops
	for i, end := range c.Stops[1:] {
		if w.carries(c, i) {
			l.legs = append(l.legs, c.Rules[i].Send.Hops)
			continue
		}
		from := c.Stops[i].Switch
		if !w.sameIsland(from, end.Switch) {
			return l, false
		}
		r, found := w.find(b.Terms, func(router *route.Router) (route.Route, bool) {
			return router.Segment(uint32(from), uint32(end.Switch))
		}, diverse.Ban{})
		if l.legs = append(l.legs, w.legHops(b, from, r.Links)); !found || l.legs[i].Size() > segment.MaxLegSize {
			return l, false
		}
	}
	return l, true
}

// lay returns the steps that give a chain its rules, with or without the one that turns the ingress to it.
func (w *work) lay(b *book, c *fabric.Chain, l layout, turn bool) (steps []step) {
	if turn && c != b.current {
		steps = w.clearing(b, c, l)
		turn = len(steps) == 0
	}
	// An ingress that has lost its rule no longer knows what it had retired. A decision to each switch voids any removal that is on its way.
	again, rate, overbooks := b.ingress == nil && len(b.others) > 1, w.rateOf(b), false
	if d := w.demandFor(b.Terms); d != nil {
		rate, overbooks = uint64(d.Rate), w.give(d, b, l)
	}
	for i, stop := range c.Stops {
		if i == 0 && !turn {
			continue
		}
		var hops segment.Hops
		if i < len(l.legs) {
			hops = l.legs[i]
		}
		r := b.Rule(&c.Chain, i, hops)
		if i == 0 {
			r.Retired = max(b.highest, c.Serial)
			b.police(&r, rate, overbooks)
		}
		if r.Deliver != nil {
			r.Reserved = l.reserved
		}
		e := r.Entry()
		if len(e.Value) > evidence.MaxEntryValue {
			return nil
		}
		if c.Rules[i] == nil || c.Rules[i].Entry != e || again {
			steps = append(steps, w.settingRule(b.service, stop.Switch, e))
		}
		if i > 0 && c.Rules[i] == nil && (!b.service.works || b.stale(b.current)) && w.Has(stop.Switch, segment.TableFull, "") {
			steps = append(steps, b.makingRoom(c, stop.Switch)...)
		}
	}
	if turn {
		return w.entering(b, steps)
	}
	return steps
}

// entering adds to the steps that set an ingress rule what must come with a service's first.
func (w *work) entering(b *book, steps []step) []step {
	if b.ingress != nil {
		return steps
	}
	return append(w.within(b.service.From, b.service.claim()), steps...)
}

// parking returns the steps that have an ingress send a service's packets nowhere, and retire all its chains.
// A serial under the highest says that the service has given up a chain. See pair.overdue.
func (w *work) parking(b *book, serial uint64, refused segment.Refusal) []step {
	s := b.service
	c := segment.Chain{From: s.claim().Circuit, Stops: []segment.Stop{{Switch: s.From}, {Switch: s.To}}, Serial: serial, Terms: b.Digest}
	r := b.Rule(&c, 0, segment.Hops{segment.Nowhere})
	r.Send.Class, r.Retired, r.Refused = segment.Unprotected, b.highest, refused
	first, _ := w.setting(s.From, r.Entry())
	return w.entering(b, []step{first})
}

// retire gives up the chains that are laid beside the ingress's own, and changes nothing else.
func (w *work) retire(b *book) []step {
	if b.ingress == nil || len(b.staged()) == 0 || b.current == nil && !b.entered.Parked() {
		return nil
	}
	r := b.ingress.Rule
	r.Retired = b.highest
	s, _ := w.setting(b.service.From, r.Entry())
	return []step{s}
}
