package paths

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/room"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// demand is the bandwidth that one visit is to find for a service, and what came of that.
type demand struct {
	room.Demand
	service *service
	// own is what it has now. It may keep that, unless it is crowded: it works, and a lane of its path is overbooked.
	own     []claim
	crowded bool
	// had is set if it returns to the room that it had, where it need not fit beside what a failure has brought since.
	had func(fabric.Lane) bool
	// beside has what others would take first, if it is only a trial.
	beside []claim

	// swayed says that others' loads bore on the visit.
	swayed bool
	// laid has the lanes of the path that it was given, if one was found.
	found bool
	laid  []claim
	// overbooks says that this lacks the room.
	overbooks bool
}

// demandOf returns nil for a service, which may be nil, that needs no room. Only a failure makes one lenient: of a link, of its first switch,
// or of the plan to leave it a link that it can use.
func (w *work) demandOf(s *service, aim aim, e *errand) *demand {
	if s == nil || s.Bandwidth == 0 || s.Back {
		return nil
	}
	d := &demand{Demand: room.Demand{Rate: s.rate, Tries: room.StrictTries}, service: s, own: w.holdingsAt(s, s.rate)}
	switch {
	case s.state == room.Returning:
		d.Rate, d.Lenient, d.had = s.granted, w.rebooted(s), w.formerLanes(s)
	case s.state.Asks() && (!s.state.Entered() || aim == raising && s.slot == 0):
		d.Rate = int64(s.Bandwidth)
	case s.slot != 0 || s.onBackup || s.spread:
		d.Lenient = true
	case s.outdated && aim != shedding: // Its successor may have what it has.
	case w.crowds(d.own):
		d.crowded = true
	case !s.unfinished && !s.linked:
		d.Worth = w.worth(s)
	}
	if d.Lenient {
		d.Tries = room.LenientTries
	}
	if e.glances() || e.searches <= 0 && (d.Lenient || d.Worth != 0) {
		d.Tries = 0
	}
	return d
}

// trying returns a copy of the work that searches for a service, which may be nil, as if it had to fit beside some claims. Others need no room there.
func (w *work) trying(s *service, beside []claim) *work {
	trial := *w
	if trial.demands = [2]*demand{}; w.limited && s != nil && s.Bandwidth != 0 {
		d := &demand{Demand: room.Demand{Rate: s.rate, Tries: room.LenientTries}, service: s, own: w.holdingsAt(s, s.rate), beside: beside}
		if d.crowded, trial.demands[0] = w.crowds(d.own), d; s.state == room.Returning {
			d.Rate, d.had = s.granted, w.formerLanes(s)
		} else if !s.state.Entered() {
			d.Rate = int64(s.Bandwidth)
		}
	}
	return &trial
}

// gains returns what a demand, which may be nil, would take by a route beyond what it has.
func (x *index) gains(d *demand, r route.Route) (gains []claim) {
	if d == nil {
		return nil
	}
	claims := x.claimsOf(d, r)
	for i, c := range claims {
		if own := sumAt(d.own, c.lane); sumAt(claims[:i+1], c.lane).paths > own.paths+own.detours {
			gains = append(gains, c)
		}
	}
	return gains
}

// crowds reports whether a lane of a path is overbooked.
func (x *index) crowds(own []claim) bool { return slices.ContainsFunc(own, x.isOver) }

func (x *index) isOver(c claim) bool { return !c.detour && x.over.has(c.lane) }

// worth returns the cost of a service's path, or 0 if a link of it is shaky.
func (x *index) worth(s *service) (cost uint64) {
	for t := range x.path(s) {
		if slices.ContainsFunc(x.Members(t.Switch, t.Hop), func(id uint32) bool { return x.going[id] != good }) {
			return 0
		}
		cost += x.Cost(t.Switch, t.Hop)
	}
	return cost
}

// refused reports whether a demand, which may be nil, is for more than its service has, and has found no path.
func (d *demand) refused() bool { return d != nil && d.Rate > d.service.rate && !d.Lenient && !d.found }

// demandFor returns that of the visit which is for some terms, or nil.
func (w *work) demandFor(t *fabric.Terms) *demand {
	for _, d := range w.demands {
		if d != nil && d.service.ID == t.Service.ID && !t.Service.Back {
			return d
		}
	}
	return nil
}

// lacks reports whether a lane has no room for so much of a demand, beside the view's loads and what the round has placed.
func (w *work) lacks(d *demand, lane fabric.Lane, wanted int64) bool {
	capacity := w.capacity(lane)
	if capacity == 0 {
		return false
	}
	own := sumAt(d.own, lane)
	if wanted <= own.paths && (!d.crowded || !w.over.has(lane)) {
		return false
	}
	d.swayed = true
	l := w.loads[lane]
	if d.had != nil && d.had(lane) {
		l = load{paths: l.paths - w.overbooked()[lane]}
	}
	return l.paths+l.detours+l.excess+w.placed[lane]+sumAt(d.beside, lane).paths-own.paths-own.detours+wanted > capacity
}

// claimsOf returns what a route would take.
func (x *index) claimsOf(d *demand, r route.Route) (claims []claim) {
	for _, lane := range room.Lanes(lawful.Terms{Plan: x.plan, Service: &d.service.Service}, r) {
		claims = append(claims, claim{lane: lane, rate: d.Rate})
	}
	return claims
}

// claimsIn is claimsOf for a layout.
func (x *index) claimsIn(d *demand, l layout) []claim {
	var shares []fabric.Share
	for i, leg := range l.legs {
		shares = x.AppendHopShares(shares, l.stops[i].Switch, leg, false)
	}
	return slices.Collect(d.service.claims(shares, d.Rate))
}

// exceeds reports whether a lane of some claims lacks the room.
func (w *work) exceeds(d *demand, claims []claim) bool {
	return slices.ContainsFunc(claims, func(c claim) bool { return !c.detour && w.lacks(d, c.lane, sumAt(claims, c.lane).paths) })
}

// admits reports whether a service may turn to a layout that was made earlier.
func (w *work) admits(b *book, l layout) bool {
	d := w.demandFor(b.Terms)
	return d == nil || d.Lenient || !w.exceeds(d, w.claimsIn(d, l))
}

// cramped reports whether a service that works has to leave its path for want of room.
func (w *work) cramped(b *book) bool {
	d := w.demandFor(b.Terms)
	return d != nil && !d.Lenient && w.exceeds(d, w.holdingsAt(d.service, d.Rate))
}

// find returns the cheapest route of a search that keeps to a service's terms and to a ban, and has room for its demand.
// Every new path and leg comes from here, but that a line's way back reverses its twin's.
func (w *work) find(t *fabric.Terms, search lawful.Searcher, ban diverse.Ban) (route.Route, bool) {
	d := w.demandFor(t)
	if d == nil {
		return w.cheapestRoute(t, search, ban)
	}
	costs := w.View.Costs()
	return room.Search{
		Demand: &d.Demand, Terms: t.Terms,
		Lacks: func(lane fabric.Lane, wanted int64) bool { return w.lacks(d, lane, wanted) },
		Cheapest: func(search lawful.Searcher, ban diverse.Ban) (route.Route, bool) {
			return w.cheapestRoute(t, search, ban)
		},
		AsGood: func(a, b uint32) bool { return w.going[a] == w.going[b] && costs.Weight(a) == costs.Weight(b) },
	}.Find(search, ban)
}

// rateOf returns what a service's ingress may let in with no admission.
func (x *index) rateOf(b *book) uint64 {
	s, wanted := b.service, uint64(b.service.Bandwidth)
	if !x.limited || wanted == 0 {
		return wanted
	}
	if s.Back {
		if there := x.book(x.twin(s)); there.current != nil {
			b = there
		}
	}
	if b.current == nil {
		return wanted
	}
	return min(wanted, b.ingress.Rate)
}

// give notes the layout that a demand has got, and reports whether its ingress is to say that it overbooks. A service that only lays lost rules again has not come last.
func (w *work) give(d *demand, b *book, l layout) (overbooks bool) {
	d.laid, d.found = w.claimsIn(d, l), true
	d.overbooks = d.Lenient && w.exceeds(d, d.laid)
	return d.overbooks && b.current != nil && !slices.Contains(b.current.Rules, nil) || d.service.state == room.Overbooking && w.crowds(d.laid)
}

// overbooks reports whether a service's ingress says so, of a plan in which it can.
func (b *book) overbooks() bool {
	return b.current != nil && b.ingress.Overbooks() && b.Plan.HasCapacities()
}

// police gives an ingress rule a rate. One that has less than its bandwidth goes on saying why.
func (b *book) police(r *segment.Rule, rate uint64, overbooks bool) {
	switch r.Rate, r.Refused = rate, (segment.Refusal{}); {
	case overbooks && b.Plan.Rules() >= evidence.Rules5: // The last release's controllers would undo that, for ever.
		r.Refused.Rate = rate
	case b.current != nil && !b.ingress.Overbooks() && b.ingress.Refused.Rate == uint64(b.service.Bandwidth) && rate < b.ingress.Refused.Rate:
		r.Refused = b.ingress.Refused
	}
}

// policing returns the step that changes nothing of a working service but its rate and whether it overbooks, if that is a change.
func (x *index) policing(b *book, rate uint64, overbooks bool) []step {
	if b.current == nil {
		return nil
	}
	r := b.ingress.Rule
	if b.police(&r, rate, overbooks); r.Rate == b.ingress.Rate && r.Refused == b.ingress.Refused {
		return nil
	}
	s, _ := x.setting(b.service.From, r.Entry())
	return []step{s}
}
