package forwarding

import (
	"net/netip"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// One round takes on maxMends services whose path has broken, and maxStarts that have none, so that
// adding thousands delays no repair. The rest wait for a later one. No withdrawal waits.
const maxMends, maxStarts = 2048, 256

// maxRivals bounds the routes that are laid beside a repair.
const maxRivals = 2

// Deriver decides rounds, in any order. Its zero value is ready for use, by one goroutine.
type Deriver struct {
	index    index
	exposure exposure
}

// Derive returns the change for each switch that needs one. The router must be the round's.
func (d *Deriver) Derive(r Round, router *route.Router) map[ident.Switch]*pb.RuleChange {
	x := &d.index
	x.advance(r.View)
	w := &work{
		Round: r, index: x, router: router, ways: map[gap]route.Route{}, doorless: map[ident.Switch][]netip.Prefix{},
		out: changes{x, map[ident.Switch]*[routine + 1][]step{}},
	}
	due := x.agenda.take(r)
	for _, s := range due {
		w.follow(s)
	}
	d.exposure.survey(x, due)
	var broken, pathless []*service
	for _, s := range due {
		works, evades := w.works(s, 0, len(s.path)), s.evades || w.spills(s)
		if outlaws := !evades && w.removeOutlaws(s); outlaws || !works || s.oldDoors() {
			x.agenda.flag(s)
		}
		if s.oldDoors() {
			w.shutOldDoors(s)
		}
		switch {
		case works:
			w.maintain(s)
		case evades:
			w.withdraw(s)
		case w.awaits(s):
		case len(s.links) > 0:
			broken = append(broken, s)
		default:
			pathless = append(pathless, s)
		}
	}
	w.mendSome(broken, maxMends)
	w.mendSome(pathless, maxStarts)
	for _, s := range slices.Concat(broken, pathless) {
		w.sweepIfDue(s)
	}
	w.clearStrays()
	w.swapDoors()
	for id := range ident.Switch(x.plan.NumSwitches()) {
		if !x.switches[id].heeded && !x.plan.Switch(id).Revoked {
			w.thin(id)
		}
	}
	return w.out.decide(r)
}

// work is one round's derivation.
type work struct {
	Round
	*index
	router, gatedRouter *route.Router
	ways                map[gap]route.Route
	// doorless has the prefixes of the services that lack their first rule, by first switch.
	doorless map[ident.Switch][]netip.Prefix
	waiting  []oldDoor
	out      changes
}

// follow brings a service's path up to date.
func (w *work) follow(s *service) {
	if s.stale {
		former := slices.Clone(s.links)
		s.walk(w.index)
		w.agenda.moved(s, former)
	}
	if len(s.path) == 0 {
		w.doorless[s.From] = append(w.doorless[s.From], s.Prefix)
	}
}

// works reports whether packets get from path[from] to path[to]. To be delivered, they must get to
// one past the end.
func (w *work) works(s *service, from, to int) bool {
	if to == len(s.path) {
		if to--; !s.arrives {
			return false
		}
	}
	return w.carriesAll(s, from, to)
}

func (w *work) carriesAll(s *service, from, to int) bool {
	for i := from; i < to; i++ {
		if !w.carries(s, i) {
			return false
		}
	}
	return true
}

// mayMove reports whether it is time to start on a move onto the route, or to go on with one.
func (w *work) mayMove(s *service) bool {
	c := w.choresOf(s.ID)
	return c.review || c.follow && len(s.rules) > len(s.path)
}

func (w *work) maintain(s *service) {
	if w.mayMove(s) {
		w.steer(s, w.ontoRoute(s))
	} else {
		w.sweepIfDue(s)
	}
}

// mendSome takes at most limit services, starting at another in each round.
func (w *work) mendSome(services []*service, limit int) {
	for i := range min(len(services), limit) {
		w.mend(services[(w.View.Version()*uint64(limit)+uint64(i))%uint64(len(services))])
	}
}

// mend drops a service's packets at its first switch unless it has a path to repair. A new service
// starts so too: nothing is routed for a switch until it has shown that it installs rules.
func (w *work) mend(s *service) {
	if len(s.path) > 0 && w.repair(s) || s.drops() || w.leadsOutOfSight(s) {
		return
	}
	w.out.set(routine, s.ID, s.door(), rule.Action{})
}

// repair takes the next step in getting a path to work, and reports whether there is a way to.
func (w *work) repair(s *service) bool {
	detours, ok := w.repairs(s)
	if !ok {
		return false
	}
	awaited := w.steer(s, detours)
	if w.mayMove(s) {
		w.layRivals(s, awaited)
	}
	return true
}

// repairs returns the detours that get a path to work, or false if there is no way to.
func (w *work) repairs(s *service) ([]detour, bool) {
	stops, ok := w.patched(s)
	if !ok || slices.ContainsFunc(stops, func(at stop) bool { return w.deaf(s, at.sw) }) {
		r, routed := w.routeFor(s, nil)
		if !routed {
			return nil, false
		}
		stops = w.stopsOf(s, r)
	}
	return w.roundGaps(s, stops), true
}

// layRivals lays routes that do without the switches that a repair waits for. The view does not show every
// switch that takes no rules, as one whose table is full. Whichever way is ready first carries the packets.
func (w *work) layRivals(s *service, awaited []ident.Switch) {
	var shunned []uint32
	for range maxRivals {
		known := len(shunned)
		for _, sw := range awaited {
			if sw != s.From && sw != s.To {
				shunned = append(shunned, uint32(sw))
			}
		}
		if len(shunned) == known {
			return
		}
		r, ok := w.routeFor(s, shunned)
		if !ok {
			return
		}
		awaited = w.steer(s, w.roundGaps(s, w.stopsOf(s, r)))
	}
}

// ontoRoute returns the detours that move a working path onto its route.
func (w *work) ontoRoute(s *service) []detour {
	r, ok := w.routeFor(s, nil)
	if !ok || s.crosses(r.Links) {
		return nil
	}
	stops := w.stopsOf(s, r)
	return s.fitted(stops, w.detours(s, stops))
}

func (w *work) roundGaps(s *service, stops []stop) []detour {
	return s.fitted(stops, slices.DeleteFunc(w.detours(s, stops), func(d detour) bool { return w.works(s, d.fork, d.join) }))
}

// steer builds detours, and returns the switches that it has work for.
func (w *work) steer(s *service, detours []detour) (awaited []ident.Switch) {
	for _, d := range detours {
		awaited = append(awaited, s.build(d, w.colourOf(s.ID), &w.out)...)
	}
	return awaited
}
