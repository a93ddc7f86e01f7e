package paths

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// maxRivals bounds the searches by which one route tries to do without a waypoint, or without shaky links.
const maxRivals = 4

// routers are a round's, made when they are first needed. steady gives nil if no link is shaky.
type routers struct {
	open, steady func() *route.Router
	// rivals has what nearestRivals has given, by switch.
	rivals *sync.Map
}

func (d *Deriver) routers(router *route.Router) routers {
	x := d.index
	return routers{
		rivals: new(sync.Map),
		open:   sync.OnceValue(func() *route.Router { return d.open.Follow(router, slices.Collect(maps.Keys(x.closed))) }),
		steady: sync.OnceValue(func() *route.Router {
			if len(x.shunned) == len(x.closed) {
				return nil
			}
			return d.steady.Follow(router, slices.Collect(maps.Keys(x.shunned)))
		}),
	}
}

// between returns the cheapest way between two switches, with no shaky link if it can.
func (r routers) between(search lawful.Searcher) (route.Route, bool) {
	if steady := r.steady(); steady != nil {
		if found, ok := search(steady); ok {
			return found, true
		}
	}
	return search(r.open())
}

// cheapestRoute returns that of a search which keeps to a service's terms and to a ban.
//
// A router that avoids more links costs as much as all that it avoids, and in a storm tens of thousands are shaky. So the route that
// needs none is tried first, and then only the shaky links that are met are avoided.
func (w *work) cheapestRoute(t *fabric.Terms, search lawful.Searcher, ban diverse.Ban) (route.Route, bool) {
	r, ok := w.between(search)
	if !ok || t.Oversteps(r) == lawful.None && !meets(r.Switches, ban.Switches) && !meets(r.Links, ban.Links) {
		return r, ok
	}
	first, ok := t.Constrain(search, w.open().Avoiding(ban.Switches, ban.Links))
	for r, found, tries := first, ok, 0; found && tries < maxRivals; tries++ {
		known := len(ban.Links)
		ban.Links = slices.Clip(ban.Links)
		for i, link := range r.Links {
			if w.going[link] == shaky { // So may be all that lie beside it.
				ban.Links = append(ban.Links, slices.DeleteFunc(slices.Clone(w.plan.LinksOf(ident.Switch(r.Switches[i]))), func(id uint32) bool { return w.going[id] != shaky })...)
			}
		}
		if len(ban.Links) == known {
			return r, true
		}
		r, found = t.Constrain(search, w.open().Avoiding(ban.Switches, ban.Links))
	}
	return first, ok
}

func meets(few, many []uint32) bool {
	return slices.ContainsFunc(many, func(id uint32) bool { return slices.Contains(few, id) })
}

// route returns the one that a service should take within a ban. Where it can, that does without the waypoints that would not serve it:
// it keeps off those switches, or else only crosses them.
func (w *work) route(b *book, ban diverse.Ban) (route.Route, bool) {
	if slices.Contains(ban.Switches, uint32(b.service.From)) {
		return route.Route{}, false
	}
	first, ok := w.following(b, ban)
	for r, found, tries, rest := first, ok, 0, ban; found && tries < maxRivals; tries++ {
		waypoints := r.Waypoints()
		i := slices.IndexFunc(waypoints, func(i int) bool { return w.failsToFilter(b, ident.Switch(r.Switches[i])) })
		if i < 0 {
			return r, true
		}
		if sw := ident.Switch(r.Switches[waypoints[i]]); sw == b.service.From || sw == b.service.To {
			break
		}
		rest.Switches = append(slices.Clip(rest.Switches), r.Switches[waypoints[i]])
		r, found = w.following(b, rest)
	}
	if ok {
		first = w.refiltered(b, first, ban)
	}
	return first, ok
}

// refiltered returns a route with the best of its nearest rivals for each waypoint that fails, or the same route if one has none.
func (w *work) refiltered(b *book, first route.Route, ban diverse.Ban) route.Route {
	r := first
	for i, sw := range lawful.WaypointsOf(first) {
		if !w.failsToFilter(b, sw) {
			continue
		}
		waypoints, replaced := lawful.WaypointsOf(r), false
		for _, waypoints[i] = range w.nearestRivals(sw) {
			if w.failsToFilter(b, waypoints[i]) {
				continue
			}
			if other, ok := w.find(b.Terms, through(b.service.From, waypoints, b.service.To), ban); ok && (!replaced || other.Cost < r.Cost) {
				r, replaced = other, true
			}
		}
		if !replaced {
			return first
		}
	}
	return r
}

// nearestRivals returns the few switches with a waypoint's role and a sound filter that are the fewest hops from it.
func (w *work) nearestRivals(sw ident.Switch) (rivals []ident.Switch) {
	if known, has := w.rivals.Load(sw); has {
		return known.([]ident.Switch)
	}
	queue, seen := []ident.Switch{sw}, make([]bool, len(w.stations))
	for seen[sw] = true; len(queue) > 0 && len(rivals) < 2*maxRivals; queue = queue[1:] {
		at := queue[0]
		if at != sw && w.role[at] == w.role[sw] && !w.stations[at].unfiltering && !w.Absent(at) {
			rivals = append(rivals, at)
		}
		for _, id := range w.plan.LinksOf(at) {
			if peer := w.across(id, at); w.going[id] != never && !seen[peer] {
				queue, seen[peer] = append(queue, peer), true
			}
		}
	}
	w.rivals.Store(sw, rivals)
	return rivals
}

// failsToFilter is fails for a waypoint, which may be one of the service's ends.
func (w *work) failsToFilter(b *book, sw ident.Switch) bool {
	return w.stations[sw].unfiltering || w.fails(b, sw)
}

// fails reports whether a switch between a service's ends loses what it is to filter, or has had its time to install a rule and has not.
func (w *work) fails(b *book, sw ident.Switch) bool {
	if sw == b.service.From || sw == b.service.To {
		return false
	}
	tried := b.others
	if b.service.works { // A dead switch may keep a retired chain for ever.
		tried = b.staged()
	}
	return w.stations[sw].unfiltering || w.Absent(sw) || w.stalls(b, sw, b.current) || w.stalls(b, sw, tried...)
}

// stalls reports whether a switch between a service's ends has had its time to install its rule of one of some chains, which may be nil.
func (w *work) stalls(b *book, sw ident.Switch, chains ...*fabric.Chain) bool {
	return sw != b.service.From && sw != b.service.To && slices.ContainsFunc(chains, func(c *fabric.Chain) bool {
		if c == nil {
			return false
		}
		i := slices.IndexFunc(c.Stops, func(stop segment.Stop) bool { return stop.Switch == sw })
		return i >= 0 && c.Rules[i] == nil && w.age(c.Date(), w.ForwardsSince(sw)) > patience
	})
}

// hops returns those of some links from a switch. Only packets that may go anywhere take bundles, since those can gain links.
func (x *index) hops(from ident.Switch, links []uint32, bundles bool) segment.Hops {
	hops := make(segment.Hops, len(links))
	for i, id := range links {
		numbers := x.Numbers(from, id)
		if hops[i] = numbers.Own; bundles && numbers.Bundle != 0 {
			if _, state, _ := x.Hop(from, numbers.Bundle); state == fabric.Open {
				hops[i] = numbers.Bundle
			}
		}
		from = x.across(id, from)
	}
	return hops
}

// legHops is hops for a service. One with a bandwidth takes no bundle that has a capacity.
func (x *index) legHops(b *book, from ident.Switch, links []uint32) segment.Hops {
	hops := x.hops(from, links, b.Limits == nil)
	for i := 0; x.limited && b.service.Bandwidth != 0 && i < len(links); i++ {
		if x.spreads(from, hops[i]) {
			hops[i] = x.Numbers(from, links[i]).Own
		}
		from = x.across(links[i], from)
	}
	return hops
}

// layout is a path as rules have it. The leg that starts at stops[i] is legs[i].
type layout struct {
	stops    []segment.Stop
	legs     []segment.Hops
	reserved []segment.Way
}

// layout cuts a route into legs, at its waypoints and wherever a header is full. It is not ok if that takes too many.
func (x *index) layout(b *book, r route.Route) (l layout, ok bool) {
	hops, waypoints := x.legHops(b, b.service.From, r.Links), r.Waypoints()
	start, size, room := 0, 0, segment.MaxLegSize
	if b.OneBackupALeg() {
		room = segment.MaxOnceSize
	}
	for i, sw := range r.Switches {
		filter := slices.Contains(waypoints, i)
		if i == 0 || i == len(hops) || filter || size+hops[i].Size() > room {
			if l.stops = append(l.stops, segment.Stop{Switch: ident.Switch(sw), Filter: filter}); i > 0 {
				l.legs = append(l.legs, hops[start:i])
			}
			start, size = i, 0
		}
		if i < len(hops) {
			size += hops[i].Size()
		}
	}
	return l, len(l.stops) <= segment.MaxStops
}

// shape returns a digest of all the layout's hops, and of a number.
func (l *layout) shape(salt uint64) uint64 {
	b := binary.BigEndian.AppendUint64(nil, salt)
	add := func(hops segment.Hops) {
		for _, a := range append(slices.Clip(hops), 0) {
			b = binary.BigEndian.AppendUint16(b, uint16(a))
		}
	}
	for _, leg := range l.legs {
		add(leg)
	}
	for _, way := range l.reserved {
		b = binary.BigEndian.AppendUint32(b, uint32(way.From))
		add(append(segment.Hops{way.Protects.Hop, way.Protects.Next}, way.Hops...))
	}
	sum := sha256.Sum256(b)
	return max(1, binary.BigEndian.Uint64(sum[:]))
}
