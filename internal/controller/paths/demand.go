package paths

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// These bound the searches by which one route gets round full links: for a service that must fit, and for one that may overbook.
const strictTries, lenientTries = 64, 4

// demand is the bandwidth that one visit is to find for a service, and what came of that.
type demand struct {
	service *service
	rate    int64
	// own is what it has now. It may keep that, unless it is crowded: it works, and a lane of its path is overbooked.
	own     []claim
	crowded bool
	// A lenient one overbooks sooner than go without a path.
	lenient bool
	// worth, unless 0, is the cost of its present path, which another must beat.
	worth uint64
	tries int

	// searches counts those for a way round, and swayed says that others' loads bore on the visit.
	searches int
	swayed   bool
	// full is the first lane that was in the way, if it met one.
	full fabric.Lane
	met  bool
	// laid has the lanes of the path that it was given, if one was found.
	found bool
	laid  []claim
}

// demandOf returns nil for a service, which may be nil, that needs no room. Unless it is raising, one that has a path keeps its rate.
func (w *work) demandOf(s *service, raising bool) *demand {
	if s == nil || s.Bandwidth == 0 || s.Back {
		return nil
	}
	d := &demand{service: s, rate: s.rate, own: w.holdingsAt(s, s.rate), tries: strictTries}
	switch {
	case s.asks && (!s.entered || raising && s.slot == 0):
		d.rate, d.lenient = int64(s.Bandwidth), w.rebooted(s)
	case s.slot != 0 || s.onBackup || s.outdated:
		d.lenient = true
	case slices.ContainsFunc(d.own, func(c claim) bool { return !c.detour && w.over.has(c.lane) }):
		d.crowded = true
	case !s.unfinished && !s.linked:
		d.worth = w.worth(s)
	}
	if d.lenient {
		d.tries = lenientTries
	}
	if w.searches <= 0 && (d.lenient || d.worth != 0) {
		d.tries = 0
	}
	return d
}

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
func (d *demand) refused() bool { return d != nil && d.rate > d.service.rate && !d.lenient && !d.found }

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
	return l.paths+l.detours+w.placed[lane]-own.paths-own.detours+wanted > capacity
}

// short returns the first lane of some claims that lacks the room.
func (w *work) short(d *demand, claims []claim) (_ fabric.Lane, is bool) {
	for _, c := range claims {
		if !c.detour && w.lacks(d, c.lane, sumAt(claims, c.lane).paths) {
			return c.lane, true
		}
	}
	return 0, false
}

// claimsOf returns what a route would take.
func (x *index) claimsOf(d *demand, r route.Route) []claim {
	shares := make([]fabric.Share, 0, len(r.Links))
	for i, id := range r.Links {
		if x.plan.Capacity(id) != 0 {
			shares = append(shares, fabric.Share{Lane: x.Lane(ident.Switch(r.Switches[i]), id), Parts: 1})
		}
	}
	return slices.Collect(d.service.claims(shares, d.rate))
}

// claimsIn is claimsOf for a layout.
func (x *index) claimsIn(d *demand, l layout) []claim {
	var shares []fabric.Share
	for i, leg := range l.legs {
		shares = x.AppendHopShares(shares, l.stops[i].Switch, leg, false)
	}
	return slices.Collect(d.service.claims(shares, d.rate))
}

func (w *work) exceeds(d *demand, claims []claim) bool {
	_, short := w.short(d, claims)
	return short
}

// admits reports whether a service may turn to a layout that was made earlier.
func (w *work) admits(b *book, l layout) bool {
	d := w.demandFor(b.Terms)
	return d == nil || d.lenient || !w.exceeds(d, w.claimsIn(d, l))
}

// cramped reports whether a service that works has to leave its path for want of room.
func (w *work) cramped(b *book) bool {
	d := w.demandFor(b.Terms)
	return d != nil && !d.lenient && w.exceeds(d, w.holdingsAt(d.service, d.rate))
}

// find returns the cheapest route of a search that keeps to a service's terms and to a ban, and has room for its demand.
// Every new path and leg comes from here, but that a line's way back reverses its twin's.
func (w *work) find(t *fabric.Terms, search lawful.Searcher, ban diverse.Ban) (route.Route, bool) {
	first, ok := w.cheapestRoute(t, search, ban)
	d := w.demandFor(t)
	if d == nil || !ok {
		return first, ok
	}
	r, ok := w.roomy(d, t, first, ban, func(ban diverse.Ban) (route.Route, bool) { return w.cheapestRoute(t, search, ban) })
	if !ok && !d.lenient && d.worth == 0 && len(first.Waypoints()) > 0 {
		r, ok = w.legByLeg(d, t, first, ban)
	}
	if !ok && d.lenient {
		return first, true
	}
	return r, ok
}

// roomy searches again until a route has room. A router can only avoid a link both ways. That costs a single leg no route, if the link
// leaves a switch that the leg can reach or enters one from which it can go on. So each search avoids only those round the first and the last full lane.
func (w *work) roomy(d *demand, t *fabric.Terms, r route.Route, ban diverse.Ban, again func(diverse.Ban) (route.Route, bool)) (route.Route, bool) {
	ban.Links = slices.Clip(ban.Links)
	for ok := true; ok && (d.worth == 0 || r.Cost < d.worth); r, ok = again(ban) {
		r = w.sidestep(d, t, r, ban)
		claims := w.claimsOf(d, r)
		first, short := w.short(d, claims)
		if !short {
			return r, true
		}
		if !d.met {
			d.full, d.met = first, true
		}
		if d.searches >= d.tries {
			break
		}
		slices.Reverse(claims)
		last, _ := w.short(d, claims)
		from, _ := w.Start(first)
		to, _ := w.Start(last.Reverse())
		ban.Links = append(ban.Links, first.Link(), last.Link())
		for i, sw := range [...]ident.Switch{from, to} {
			for _, id := range w.plan.LinksOf(sw) {
				if !slices.Contains(r.Links, id) && w.blocks(d, w.Lane(sw, id)^fabric.Lane(i)) {
					ban.Links = append(ban.Links, id)
				}
			}
		}
		d.searches++
	}
	return route.Route{}, false
}

// sidestep replaces a route's full links with parallel ones that are as good, which takes no search.
func (w *work) sidestep(d *demand, t *fabric.Terms, r route.Route, ban diverse.Ban) route.Route {
	costs, other := w.View.Costs(), r
	other.Links = slices.Clone(r.Links)
	for i, link := range r.Links {
		from := ident.Switch(r.Switches[i])
		if !w.blocks(d, w.Lane(from, link)) {
			continue
		}
		for _, id := range w.plan.LinksOf(from) {
			if w.across(id, from) == w.across(link, from) && w.going[id] == w.going[link] && costs.Weight(id) == costs.Weight(link) && !slices.Contains(ban.Links, id) && !w.blocks(d, w.Lane(from, id)) {
				other.Links[i] = id
				break
			}
		}
	}
	if t.Oversteps(other) != lawful.None {
		return r
	}
	return other
}

// blocks reports whether a demand cannot cross a lane even once.
func (w *work) blocks(d *demand, lane fabric.Lane) bool {
	return w.lacks(d, lane, d.rate) || d.service.Line && w.lacks(d, lane.Reverse(), d.rate)
}

// legByLeg finds room through a route's waypoints, where one leg may need a link that is full in the direction of another.
func (w *work) legByLeg(d *demand, t *fabric.Terms, like route.Route, ban diverse.Ban) (route.Route, bool) {
	r, ok := legs(ident.Switch(like.Switches[0]), waypointsOf(like), ident.Switch(like.Switches[len(like.Links)]), func(from, to uint32) (route.Route, bool) {
		leg := func(ban diverse.Ban) (route.Route, bool) {
			return w.cheapestRoute(t, func(router *route.Router) (route.Route, bool) { return router.Segment(from, to) }, ban)
		}
		if r, ok := leg(ban); ok {
			return w.roomy(d, t, r, ban, leg)
		}
		return route.Route{}, false
	})
	return r, ok && !w.exceeds(d, w.claimsOf(d, r)) && t.Oversteps(r) == lawful.None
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

// police gives an ingress rule a rate. One that has less than its bandwidth goes on saying why.
func (b *book) police(r *segment.Rule, rate uint64) {
	if r.Rate, r.Refused = rate, (segment.Refusal{}); b.current != nil && b.ingress.Refused.Rate == uint64(b.service.Bandwidth) && rate < b.ingress.Refused.Rate {
		r.Refused = b.ingress.Refused
	}
}

// policing returns the step that changes nothing of a working service but its rate, if that is a change.
func (x *index) policing(b *book, rate uint64) []step {
	if b.current == nil {
		return nil
	}
	r := b.ingress.Rule
	if b.police(&r, rate); r.Rate == b.ingress.Rate && r.Refused == b.ingress.Refused {
		return nil
	}
	s, _ := x.setting(b.service.From, r.Entry())
	return []step{s}
}
