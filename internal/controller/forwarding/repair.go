package forwarding

import (
	"iter"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

const (
	// A repair gets one more rival for each patience that it has waited, up to maxRivals.
	patience  = int64(750 * time.Millisecond / time.Microsecond)
	maxRivals = 16
	// One that waits for over maxDeaf switches is behind other work, which rivals would add to.
	maxDeaf        = 4
	leastRivalWork = 2 * searchWork
)

// repair takes the next step in getting a path to work, and reports whether there is a way to.
func (w *work) repair(u urgency, s *service) bool {
	r, ok := w.patched(s)
	if !ok {
		if r, ok = w.wayFor(s, nil); !ok {
			w.makeRoom(s)
			return false
		}
	}
	if s.limits != nil {
		w.shed(s)
	}
	detours := s.roundGaps(straighten(w.stopsOf(s, r)))
	if awaited := w.build(u, s, detours); len(awaited) <= maxDeaf && w.due(s.ID, tidyEvery) {
		w.stalled = append(w.stalled, func() {
			w.layRivals(u, s, awaited)
			w.tradeRules(u, s, detours, awaited)
		})
	}
	return true
}

// wayFor returns a service's route without some switches, or else what can be made of its path.
func (w *work) wayFor(s *service, without []uint32) (route.Route, bool) {
	if r, ok := w.routeFor(s, without); ok {
		return r, true
	}
	return w.spliced(s, without)
}

// mendAll serves a queue, and then lays rivals with the work that is left. In a backlog or a storm most have waited
// only for their turn or for a route, and get few.
func (w *work) mendAll(services iter.Seq[*service], bound int, visit func(*service)) (done int) {
	done = w.serve(services, bound, w.unpatchable, visit)
	w.layStalled(max(0, bound-done))
	return done
}

func (w *work) layStalled(workLeft int) {
	most := w.out.steps + leastRivalWork
	if !w.storm {
		most += workLeft
	}
	for _, layRivals := range w.stalled {
		if w.out.steps < most {
			layRivals()
		}
	}
	w.stalled = nil
}

// layRivals lays routes that do without the switches that a repair waits for. The view does not show every
// switch that takes no rules, as one whose table is full. Whichever way is ready first carries the packets.
func (w *work) layRivals(u urgency, s *service, awaited []ident.Switch) {
	var shunned []uint32
	since, dated := w.brokenSince(s)
	rivals := min((w.now-since)/patience, maxRivals)
	switch {
	case w.agenda.isNew(s) && !s.hasSpare(): // It has waited only for its turn.
		return
	case w.agenda.isNew(s):
		rivals = min((w.now-slices.MinFunc(s.rules, byDate).date)/window, maxRivals)
	case !dated && w.due(s.ID, reviewEvery):
		rivals = 2
	}
	for range rivals {
		known := len(shunned)
		for _, sw := range awaited {
			if sw != s.From && sw != s.To {
				shunned = append(shunned, uint32(sw))
			}
		}
		if len(shunned) == known {
			return
		}
		r, ok := w.wayFor(s, shunned)
		if w.out.steps += searchWork; !ok {
			return
		}
		awaited = w.build(u, s, s.roundGaps(straighten(w.stopsOf(s, r))))
	}
}

// tradeRules makes room for a repair in the tables that seem to be full: those of the switches that answer, but have long taken no rule. Each
// loses the path's rules that no packet reaches and the repair does not need, in the very change that adds the new ones.
func (w *work) tradeRules(u urgency, s *service, detours []detour, awaited []ident.Switch) {
	since, dated := w.brokenSince(s)
	broken := slices.IndexFunc(s.path, func(h hop) bool { return !h.carries() && !h.wire.withheld })
	if !dated || broken < 0 || w.storm || w.now-since < window {
		return
	}
	for _, d := range detours {
		for _, h := range s.path[min(max(d.fork, broken)+1, d.join):d.join] {
			if slices.Contains(awaited, h.sw) && !slices.ContainsFunc(s.rules, func(e entry) bool { return e.sw == h.sw && e.date > since }) && w.acknowledged(h.sw, w.now-window) {
				w.out.remove(u, s.ID, h.sw, s.match(h.place))
			}
		}
	}
}

// roundGaps returns the detours that a repair needs. Constraints hold for a whole route, and perhaps for no mixture of it and the path.
func (s *service) roundGaps(stops []stop) []detour {
	return s.fitted(stops, slices.DeleteFunc(s.detours(stops), func(d detour) bool { return s.limits == nil && s.works(d.fork, d.join) }))
}

// unpatchable reports whether a repair will need the whole route.
func (w *work) unpatchable(s *service) bool {
	if !s.entered() && w.incumbents[s] == nil || w.cutOff(s) {
		return false
	}
	_, ok := w.patched(s)
	return !ok
}

// gap is a run of links that carry nothing, by the switches at its ends.
type gap struct{ from, to ident.Switch }

// patched returns a service's path with the cheapest way round each gap in it, or false if the path lacks
// rules too, or a gap has no way round that every switch can be told of. The thousand services that a
// backbone link may carry share one search, so it serves none with constraints.
func (w *work) patched(s *service) (route.Route, bool) {
	if !s.arrives || s.limits != nil || w.island(s.From, s.To, nearby) != nil {
		return route.Route{}, false
	}
	r := route.Route{Switches: append(make([]uint32, 0, len(s.path)+8), uint32(s.From)), Links: make([]uint32, 0, len(s.path)+8)}
	for i := 0; i < len(s.path); {
		end := i
		for !s.path[end].carries() {
			end++
		}
		if end == i {
			if wire := s.path[i].wire; wire != nil {
				// A patch must join its ends by usable links too, or the islands that this controller knows of would decide.
				if wire.state != sound && w.wayRound(gap{wire.sw, wire.far.sw}).Switches == nil {
					return route.Route{}, false
				}
				r.Links, r.Switches = append(r.Links, wire.link), append(r.Switches, uint32(wire.far.sw))
			}
			i++
			continue
		}
		way := w.wayRound(gap{s.path[i].sw, s.path[end].sw})
		if way.Switches == nil || slices.ContainsFunc(way.Switches, func(sw uint32) bool { return w.shuns(s, ident.Switch(sw)) }) {
			return route.Route{}, false
		}
		r.Links, r.Switches, i = append(r.Links, way.Links...), append(r.Switches, way.Switches[1:]...), end
	}
	return r, true
}

func (w *work) wayRound(g gap) route.Route {
	way, known := w.ways[g]
	if !known {
		way = w.searchWay(g, diverse.Ban{})
		w.ways[g] = way
	}
	return way
}

func (w *work) wayWithin(g gap, ban diverse.Ban) route.Route {
	if len(ban.Switches)+len(ban.Links) == 0 {
		return w.wayRound(g)
	}
	return w.searchWay(g, ban)
}

func (w *work) searchWay(g gap, ban diverse.Ban) (way route.Route) {
	search := func(router *route.Router) (route.Route, bool) {
		return router.Avoiding(ban.Switches, ban.Links).Segment(uint32(g.from), uint32(g.to))
	}
	if w.island(g.from, g.to, nearby) == nil {
		if best, ok := w.steadiest(search); ok {
			way, _ = w.refine(best, search, nil, func(sw ident.Switch) bool { return sw != g.from && sw != g.to && w.deaf(sw) })
		}
	}
	return way
}

// straighten leaves out each stretch that comes back to a switch in the stage that it left it in.
func straighten(stops []stop) []stop {
	straight := stops[:0]
	for _, next := range stops {
		if i := slices.IndexFunc(straight, next.like); i >= 0 {
			straight = straight[:i]
		}
		straight = append(straight, next)
	}
	return straight
}
