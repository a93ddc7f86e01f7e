package forwarding

import (
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A round's work is counted in steps, which set or remove a rule. A service that gets any counts for visitWork more.
// What is over these bounds waits for a later round. No withdrawal waits.
const (
	visitWork = 2
	// Every repair waits for the round before its own. This is 100,000 steps a second, if rounds keep up.
	repairWork = 4096
	// turnWork comes first, and finishes what is laid, new services included.
	turnWork = 4096
	// Laying new services gives way to repairs, down to leastLayWork.
	layWork, leastLayWork = 8192, 1024
	bootLayWork           = 128
	// So do moves, while repairs have a backlog.
	moveWork, leastMoveWork = 8192, 512
	// In a storm routes change faster than paths could follow them. So only these many are reviewed in a tick.
	stormReviews = 4
	// And a round goes on with only these many moves. A repair that a link's return has overtaken looks like one, and there may be thousands.
	stormMoves = 128
	// Past manyServices, each is reviewed less often.
	manyServices = 20_000
	// Past manyNew services with no path, each is laid in two parts, and bypasses are laid as in a storm.
	manyNew = 10_000

	// Successive rounds start at one of arcs places in a long queue, so that a round does not repeat the one before.
	// Those move every driftEvery ticks, so that services which make no progress cannot hold up the rest.
	arcs, driftEvery = 9, 128
	// goldenShare is 65,536 over the golden ratio. Its multiples spread evenly.
	goldenShare = 40503
)

// Deriver decides rounds, in any order. Its zero value is ready for use, and it is safe for concurrent use.
type Deriver struct {
	mu    sync.Mutex
	index index
	// routes is over the usable links, and steadyRoutes over those that are not unsteady.
	routes, steadyRoutes route.Hierarchy
}

// work is one round's derivation.
type work struct {
	Round
	*index
	router, steady         *route.Router
	now                    int64
	storm, aftermath, bulk bool
	out                    changes

	ways map[gap]route.Route
	// answers has the routes of the services in hand.
	answers map[*service]answer
	// incumbents has the ingress rules that stay until their heirs' paths are ready, and entering the services whose own is seen to.
	incumbents map[*service]*entry
	entering   set[*service]
	// unbarred has those that would take passing packets round a waypoint.
	unbarred set[*service]
	// heirs has those with constraints, whose searches no queue would bound.
	heirs byOwner
	// stalled lays the rivals of the repairs that may need some.
	stalled []func()
	// offers has the turns that the services of pairs are ready for.
	offers map[*service][]offer
	// rejoined has the paths that those of pairs are being given back.
	rejoined map[*service]route.Route
	// finished has the services that were visited apart from their queues.
	finished set[*service]
	// unjoined has the severed ones that are left to a repair. The others wait to be rejoined, which takes a tenth of the rules.
	unjoined set[*service]
	// parking and lapsing have the services that leave their queues at the round's end.
	parking map[*service]*lot
	lapsing []*service
}

// Derive returns the change for each switch that needs one. The router must be the round's.
func (d *Deriver) Derive(r Round, router *route.Router) map[ident.Switch]*pb.RuleChange {
	d.mu.Lock()
	defer d.mu.Unlock()
	x, a := &d.index, &d.index.agenda
	if x.sleepTo(r.View) {
		return nil
	}
	x.advance(r.View)
	w := &work{
		Round: r, index: x, now: r.View.Time(), storm: x.weather.storm(r.View.Time()),
		router: d.routes.Follow(router, nil), steady: d.steadyRoutes.Follow(router, slices.Collect(maps.Keys(x.unsteady))),
		out:  changes{index: x, serial: uint32(r.Tick), bySwitch: map[ident.Switch]*orders{}},
		ways: map[gap]route.Route{}, answers: map[*service]answer{}, incumbents: map[*service]*entry{}, parking: map[*service]*lot{},
		offers: map[*service][]offer{}, rejoined: map[*service]route.Route{},
	}
	x.protect(r.Tick, &w.out)
	x.settle()
	w.bulk, w.aftermath = x.pathless > manyNew, !w.storm && x.weather.aftermath(w.now)
	w.enforce()
	share := uint16(r.Tick%arcs<<16/arcs + r.Tick/driftEvery*goldenShare)
	w.rejoinAll(share)
	w.mendAll(w.ripened(&a.ripe, share), w.scaled(turnWork), w.finish)
	w.mendAll(w.ripened(&a.ripeNew, share), turnWork, w.finish)
	repairs := w.mendAll(w.waiting(&a.broken, share), w.scaled(repairWork), w.mend)
	w.layNew(share, max(leastLayWork, layWork-8*repairs))
	w.layWritten(share)
	w.serve(w.leavers(), moveWork, (*service).entered, w.move)
	mayMove := w.scaled(moveWork)
	if repairs >= w.scaled(repairWork) {
		mayMove = leastMoveWork
	}
	mayMove -= w.serve(w.moves(share), mayMove, w.underWay, w.move)
	w.serve(w.reviewed(), mayMove, (*service).entered, w.move)
	w.conform()
	w.turnPairs()
	w.exempt()
	w.askAwaited()
	w.sweepSome()
	w.guard()
	for s, l := range w.parking {
		if s.limits == nil { // The others' failed searches count towards a round's bound.
			l.park(s)
		}
	}
	for _, s := range w.lapsing {
		s.enqueue(nil)
		a.lapsed.put(s, true)
	}
	return w.out.decide(r)
}

// layNew works on the operators' services that have never had a path.
func (w *work) layNew(share uint16, bound int) {
	a := &w.agenda
	if w.mendAll(w.waiting(&a.unlaid, share), bound, w.mend); w.booting() {
		bound = bootLayWork
	}
	done := w.mendAll(w.waiting(&a.dropping, share), bound, w.mend)
	w.mendAll(w.waiting(&a.begun, share), max(bound/8, bound-done), w.mend)
}

// booting reports whether a large network seems to be coming up for the first time. Its switches' own reports need the log, and
// paths that were laid now would go round the links that are yet to come.
func (w *work) booting() bool {
	return w.bulk && w.pathless > w.summary.Services/2 && w.severe()
}

// severe reports whether a storm is of the order that the plan provides for.
func (w *work) severe() bool {
	_, rate := w.plan.Promise()
	return w.weather.ports(w.now, stormSeconds) > max(stormPorts, rate/2)
}

// serve visits services until their work has reached a bound, and returns that work. The routes of those that are likely to need them are found first.
func (w *work) serve(services iter.Seq[*service], bound int, routed func(*service) bool, visit func(*service)) (done int) {
	together := min(max(bound/8, 8), 128)
	batch := make([]*service, 0, together)
	flush := func() {
		w.findRoutes(batch, routed)
		for _, s := range batch {
			before, barriers := w.out.steps, w.out.barriers
			if done >= bound {
				break
			}
			if visit(s); w.out.steps > before || w.out.barriers > barriers {
				done += w.out.steps - before + visitWork
			}
		}
		batch = batch[:0]
	}
	for s := range services {
		if done >= bound {
			break
		}
		if batch = append(batch, s); len(batch) == together {
			flush()
		}
	}
	flush()
	return done
}

// ripened yields the services that a step or two may put to work. They do not wait for a round to come back to their
// place in a queue, which takes as many rounds as there are places, however slow those are.
func (w *work) ripened(q *queue, share uint16) iter.Seq[*service] {
	return func(yield func(*service) bool) {
		w.waiting(q, share)(func(s *service) bool { return s.parked || !w.fresh(s.spareLaid, w.now) || yield(s) })
	}
}

func (w *work) finish(s *service) {
	w.finished.put(s, true)
	w.mend(s)
}

// waiting yields the rest of a queue.
func (w *work) waiting(q *queue, share uint16) iter.Seq[*service] {
	return func(yield func(*service) bool) {
		q.from(share, len(w.switches))(func(s *service) bool {
			return s.asSevered.queue != nil && !w.unjoined.has(s) || w.finished.has(s) || yield(s)
		})
	}
}

// leavers yields the services whose turn it is to leave a link. The mending of a bypass is given its time first, though the view may not show why that stalls.
func (w *work) leavers() iter.Seq[*service] {
	return func(yield func(*service) bool) {
		for phase := range w.phases(tidyEvery) {
			if !w.agenda.leaving[phase].from(uint16(w.Tick/tidyEvery*goldenShare), func(s *service) bool {
				since, dated := w.brokenSince(s)
				return w.underWay(s) || dated && w.now-since <= patience/2 || yield(s)
			}) {
				return
			}
		}
	}
}

// reviewed yields the services at rest whose paths are to be compared with their routes.
func (w *work) reviewed() iter.Seq[*service] {
	period, most := uint64(reviewEvery), 0
	if len(w.byEntrance) > manyServices {
		period = slowReviewEvery
	}
	var due []*service
	round := w.Round
	if w.aftermath { // A skipped round would leave its services off their routes for another period.
		round = round.widened()
	}
	for phase := range round.phases(period) {
		for most += stormReviews; phase < slowReviewEvery; phase += period {
			due = append(due, w.agenda.reviews[phase]...)
		}
	}
	if due = rotated(due, w.Tick/period*stormReviews); w.storm {
		due = w.neediest(due, most)
	}
	return slices.Values(slices.DeleteFunc(due, func(s *service) bool {
		return s.settled == w.era || w.underWay(s) || w.awaitsSweep(s) || !s.works(0, len(s.path)) || s.leaves()
	}))
}

// awaitsSweep reports whether a service has the rules of a move that came to nothing, and those can be swept. Another move would add to them.
func (w *work) awaitsSweep(s *service) bool {
	return s.spareLaid > s.laid && !slices.ContainsFunc(s.path, func(h hop) bool { return w.deaf(h.sw) || h.wire != nil && h.wire.state != sound })
}

// neediest chooses at most so many services. Those that have long been on a bypass come first, since they have no second one.
func (w *work) neediest(services []*service, most int) []*service {
	var first, others []*service
	for _, s := range services {
		since := w.now
		if s.why == OnBypass {
			since, _ = w.brokenSince(s)
		}
		if w.now-since > 3*window {
			first = append(first, s)
		} else if len(others) < most {
			others = append(others, s)
		}
		if len(first) == most {
			break
		}
	}
	if w.severe() { // Their routes will soon have changed again.
		others = others[:min(len(others), most/stormReviews)]
	}
	return append(first, others...)[:min(most, len(first)+len(others))]
}

// rotated returns a list from some place on, and round its end.
func rotated(list []*service, start uint64) []*service {
	start %= uint64(max(1, len(list)))
	return slices.Concat(list[start:], list[:start])
}

// mend works on a service whose packets do not arrive. A new one starts with a drop, which keeps its packets from flows
// that know of no policy. So nothing is routed for a switch until it has shown that it installs rules.
func (w *work) mend(s *service) {
	u := repair
	if w.agenda.isNew(s) || s.limits != nil && s.drops() && !s.hasSpare() {
		u = routine
	}
	switch {
	case w.entering.has(s) || w.awaits(s) || w.awaitsPort(s):
	case !s.entered() && w.incumbents[s] == nil:
		w.out.set(u, s, s.path[0].place, rule.Action{}, nil)
	case w.repair(u, s) || w.leadsOutOfSight(s) || s.works(0, len(s.path)):
	case s.drops() || w.stalls(s):
		w.parking[s] = w.lotOf(s)
	default:
		w.out.set(u, s, s.path[0].place, rule.Action{}, s.path[0].rule)
		w.stopFurtherOn(s)
	}
}

// stopFurtherOn keeps a path off a link that is withheld, though its first switch has no agent to take the drop.
func (w *work) stopFurtherOn(s *service) {
	i := slices.IndexFunc(s.path, func(h hop) bool { return h.wire != nil && h.wire.withheld })
	if i > 0 && s.path[0].unsearchable() {
		w.out.remove(repair, s.ID, s.path[i].sw, s.match(s.path[i].place))
	}
}

// stalls reports whether a path with no way round is stopped only by links that are down, or by a lost rule. It is left as it is: it
// loses its packets there, and carries them again as soon as the links do, or a repair that is on its way.
func (w *work) stalls(s *service) bool {
	elsewhere := func(e entry) bool { return e.label == s.last().label && e.date <= s.laid } // Then the link has been moved.
	lost := s.entered() && s.last().rule == nil && (w.switches[s.last().sw].tableDate > s.laid || !slices.ContainsFunc(s.rules, elsewhere))
	return (lost || !carryAll(s.path)) && !slices.ContainsFunc(s.path, func(h hop) bool { return h.wire != nil && h.wire.withheld })
}

// underWay reports whether a move is to start at once, or has been started and its rules have not expired.
func (w *work) underWay(s *service) bool {
	return s.queue == &w.agenda.moving && (w.fresh(s.spareLaid, w.now) || s.spareLaid <= s.laid)
}

// moves yields the services whose moves are to go on.
func (w *work) moves(share uint16) iter.Seq[*service] {
	return func(yield func(*service) bool) {
		n := 0
		for s := range w.agenda.moving.from(share, len(w.switches)) {
			if !w.underWay(s) {
				if s.spareLaid < w.now {
					w.lapsing = append(w.lapsing, s)
				}
				continue
			}
			if n++; w.storm && n > stormMoves || !yield(s) {
				return
			}
		}
	}
}

// move takes the next step in moving a working path onto its route.
func (w *work) move(s *service) {
	if s.settled == w.era || w.unbarred.has(s) || s.limits != nil && (s.strays() || s.onBypass() || w.finished.has(s)) {
		return
	}
	if s.limits != nil { // Its partner may move it too.
		w.finished.put(s, true)
	}
	r, ok := w.routeFor(s, nil)
	if ok && !s.crosses(r.Links) {
		stops := w.stopsOf(s, r)
		w.build(routine, s, s.fitted(stops, s.detours(stops)))
	} else if !ok || s.crosses(s.route.Links) && !w.shaky(s.route.Links) {
		s.settled, s.route, s.routed = w.era, nil, 0
	}
}
