package paths

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A round's work is counted in searches for a route. What is over these bounds waits for a later round. Services with no constraints
// have them for each tick of the round's span, as their searches are cheap.
const (
	repairWork, layWork, moveWork, reviewWork = 1024, 1024, 1024, 1024
	rareRepairWork                            = 4 * repairWork
	// mendWork is in searches for a backup, and mendedServices is about how many are looked at for them.
	mendWork, mendedServices = 512, 8192
	// Only repairs gain by a span over this.
	usualSpan = 4
)

// These are in microseconds, as block time is.
const (
	// patience is how long a switch may take to install its part, before another way is tried.
	patience = int64(1200 * time.Millisecond / time.Microsecond)
	// turnTaking is how long each of a pair has precedence, while neither gets a path.
	turnTaking = 2 * patience
	// lingering is how long a retired chain stays, for the packets that are on their way.
	lingering = int64(time.Second / time.Microsecond)
	// grace is how long a chain of former constraints outlives the egress rule of its successor, and how long a revoked switch's neighbour has to shut it out.
	grace = int64(3 * time.Second / time.Microsecond)
	// surveying is how long a switch that has booted may take to report its dark ports.
	surveying = int64(3 * time.Second / time.Microsecond)
	// riding is how long a path stays on a backup unless it is calm, since most links soon return.
	riding = int64(10 * time.Second / time.Microsecond)
	// straying is how long a path that has been moved is likely to be off its route.
	straying = int64(10 * time.Minute / time.Microsecond)
)

// maxLingering bounds the retired chains that stay, while the ingress rule keeps changing.
const maxLingering = 3

// many is the services, or the switches, past which each is looked at less often.
// Past several, a round makes up for earlier ones only with what a failure may have left undone.
const many, several = 20_000, 4096

// Deriver decides rounds, in any order. Its zero value is ready for use, and it is safe for concurrent use.
type Deriver struct {
	mu    sync.Mutex
	index *index
	// open is over the links that take services, and steady over those of them that are not shaky.
	open, steady route.Hierarchy
	// paper is nil unless it serves a Rehearsal.
	paper *paper
}

// work is one round's derivation.
type work struct {
	Round
	*index
	pace
	routers
	now int64
	out orders
	// visited has the services that the round has seen to.
	visited set[*service]
	// thorough is the one of those being visited that may make the long search for a pair of routes.
	thorough *service
	// placed is what the round has given out of each lane, and moved has the lanes that it has given each service.
	placed map[fabric.Lane]int64
	moved  map[*service][]claim
	// overbooked gives overbookedRoom.
	overbooked func() map[fabric.Lane]int64
	// demands are set in the copy that sees to a service with a bandwidth, or to a pair.
	demands [2]*demand
}

// Derive returns the change for each switch that needs one. The router must be the round's. Nothing is decided under earlier rules than 4.
func (d *Deriver) Derive(r Round, router *route.Router) map[ident.Switch]*pb.RuleChange {
	if r.View.Rules() < evidence.Rules4 {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	x := d.at(r.View)
	w := &work{
		Round: r, index: x, pace: x.pace(r), routers: d.routers(router), now: r.View.Time(),
		out: orders{}, placed: map[fabric.Lane]int64{}, moved: map[*service][]claim{}, overbooked: sync.OnceValue(x.overbookedRoom),
	}
	w.enforce()
	in := w.restore()
	repairs, unlaid := w.urgent()
	dear := repairWork
	if r.Rarity() >= Rare {
		dear = rareRepairWork
	}
	w.serve(w.unmended(w.fairly(repairs)), r.span()*repairWork, dear)
	w.serve(w.fairly(unlaid), w.spanning(layWork), layWork)
	for _, due := range [...]set[*service]{x.moving, x.parted} {
		w.serve(w.fairly(slices.DeleteFunc(slices.Collect(maps.Keys(due)), func(s *service) bool { return !x.TakesRules(s.From) })), w.spanning(moveWork), moveWork)
	}
	w.dismount()
	if w.admit(in); !r.Resumed {
		w.review(d.paper.overlooks)
	}
	if d.paper == nil { // Backups matter only to the failure after.
		w.protect()
	}
	w.sweep()
	w.expire()
	return w.decide()
}

// at moves the index to a version.
func (d *Deriver) at(v *view.View) *index {
	if d.index != nil && d.index.Reaches(v) && d.index.limited == v.Plan().HasCapacities() {
		d.index.advance(v)
	} else {
		d.index = nil // It is large.
		d.index = newIndex(v)
	}
	return d.index
}

func (w *work) spanning(bound int) int { return min(w.span(), usualSpan) * bound }

// age returns the time since the latest of some dates. Any that lie ahead are from before block time was set back, and count as long ago.
func (w *work) age(dates ...int64) int64 {
	var latest int64
	for _, date := range dates {
		if date <= w.now {
			latest = max(latest, date)
		}
	}
	return w.now - latest
}

// urgent returns the services that do not deliver, or must leave a link, and for which something can be done: those that have had a
// path, and those that have not. In a disaster most have no route at all, and they must not use up the others' share of the round.
func (w *work) urgent() (_, _ []*service) {
	var repairs, unlaid []*need
	if len(w.broken) > 0 {
		w.mapIslands()
	}
	for i := range w.broken {
		switch n := &w.broken[i]; {
		case n.asks || !n.withheld && !w.mayConnect(n):
		case n.unlaid:
			unlaid = append(unlaid, n)
		default:
			repairs = append(repairs, n)
		}
	}
	return w.foremost(repairs, mendedServices), w.foremost(unlaid, w.spanning(layWork))
}

// serve sees to the first services of a list, within a bound.
func (w *work) serve(services []*service, bound, dear int) {
	for _, steps := range w.visits(w.ranked(w.take(services, bound, dear)), (&errand{searches: w.spanning(searchWork)}).of) {
		w.out.add(steps)
	}
}

// take returns the first services of a list that the round has yet to see to, within a bound, and another for those with constraints.
// One that searches stands for both of a pair.
func (w *work) take(services []*service, bound, dear int) (taken []*service) {
	for _, s := range services {
		if bound <= 0 {
			break
		}
		weight := w.weight(s)
		if (weight == 1 || dear > 0) && w.visited.put(s, true) {
			if !s.begun {
				w.visited.put(w.partner(s), true)
			}
			if w.thorough == nil && s.searchesForPair() {
				w.thorough = s
			}
			if taken, bound = append(taken, s), bound-weight; weight > 1 {
				dear -= weight
			}
		}
	}
	return taken
}

// review starts to move the paths whose turn it is onto their routes. Those come first that have no second backup, as they are on one.
// In a storm routes change faster than paths could follow, so few are looked at.
func (w *work) review(overlooks func(*service) bool) {
	p := shortPeriod
	if w.services.len() > many {
		if p = longPeriod; w.recovering && !w.stormy {
			p = mediumPeriod
		}
	}
	var bypassed, direct []*service
	for phase, again := range w.phases(p) {
		for ; phase < len(w.byPhase); phase += int(p) {
			for _, id := range w.byPhase[phase] {
				switch s := w.services.at(id); {
				case !s.works || overlooks(s) || w.moving.has(s) || !w.TakesRules(s.From) || w.outOfSight(s):
				case !s.onBackup && again && w.services.len() > several && w.age(s.rerouted) > straying:
				case !s.onBackup:
					direct = append(direct, s)
				case w.riders.has(s) && !w.stormy: // See dismount.
				case w.calm || w.age(w.ridingSince(s)) >= riding:
					bypassed = append(bypassed, s)
				}
			}
		}
	}
	bound := 2 * w.ticks() * reviewWork
	if w.stormy {
		bound = 2 * w.allowance
	}
	due := w.take(append(w.fairly(bypassed), w.fairly(direct)...), bound, min(w.ticks(), maxTicks)*reviewWork)
	moves := w.visits(due, (&errand{aim: keeping, searches: w.spanning(searchWork)}).of)
	w.allow(slices.DeleteFunc(moves, func(steps []step) bool { return slices.ContainsFunc(steps, w.leadsIntoDoubt) }), w.allowance)
}

// leadsIntoDoubt reports whether a step sends packets over a link that one end has not spoken of since it booted just now.
// Nobody reports a link down whose ends die together, and a switch that boots reports its dark ports after its live ones.
func (w *work) leadsIntoDoubt(s step) bool {
	item, _ := s.Item()
	r, _ := item.(segment.Rule)
	if r.Send == nil {
		return false
	}
	crossings, _, _ := w.AppendCrossings(nil, s.sw, r.Send.Class, r.Send.Hops)
	for _, c := range crossings {
		for _, id := range w.Members(c.Switch, c.Hop) {
			for _, sw := range w.ends[id] {
				if w.age(w.ForwardsSince(sw)) < surveying && w.LinkState(id) == fabric.Open && w.View.Port(sw, w.plan.Link(id).From(sw).Port).Boot < w.View.Position(sw).Boot {
					return true
				}
			}
		}
	}
	return false
}

// allow adds the first lists of steps that are not empty, up to so many, and returns how many more it would.
func (w *work) allow(lists [][]step, left int) int {
	for _, steps := range lists {
		if len(steps) > 0 && left > 0 {
			left--
			w.out.add(steps)
		}
	}
	return left
}

// outOfSight reports whether a path crosses a switch that is not back from a recovery.
func (w *work) outOfSight(s *service) bool {
	return len(w.closed) > 0 && slices.ContainsFunc(s.turns, func(id turnID) bool {
		t := w.turns.at(id)
		_, state, _ := w.Hop(t.Switch, t.Hop)
		return state == fabric.Unknown
	})
}

// ridingSince returns when a path went onto the backup that it has been on for longest.
func (w *work) ridingSince(s *service) int64 {
	since := int64(math.MaxInt64)
	for t, passage := range w.path(s) {
		if passage.Way != fabric.Direct {
			since = min(since, w.Since(w.Members(t.Switch, t.Hop)))
		}
	}
	return since
}

// sweep removes the retired chains of the services whose turn it is.
func (w *work) sweep() {
	if w.allowance == 0 {
		return
	}
	var due []*service
	for s := range w.untidy {
		if w.due(s.ID, shortPeriod) {
			due = append(due, s)
		}
	}
	w.allow(mapped(w.fairly(due)[:min(len(due), 4*w.allowance)], w.retiredRules), w.allowance)
}

func (w *work) retiredRules(s *service) (steps []step) {
	b := w.book(s)
	retired := b.others[len(b.staged()):]
	if len(retired) > 0 && w.age(b.ingress.Date) < lingering {
		retired = retired[min(len(retired), maxLingering):]
	}
	for _, c := range retired {
		steps = append(steps, removals(c)...)
	}
	return slices.DeleteFunc(steps, func(s step) bool { return w.stations[s.sw].isolated })
}

// Summary counts the services of a version, by what the rules and links do for them. fabric.Status also knows of ports and backups.
type Summary struct {
	Services int
	// Broken ones do not deliver, or must leave a link. Moving ones deliver, and are on their way to another chain.
	Broken, Moving int
	// Exposed counts the switches that still have an entry that the plan forbids, and WrongGates all fabric.Fabric.WrongGates.
	Exposed, WrongGates int
	// Waiting ones were refused their bandwidth, and Overbooked counts the directions of links whose paths exceed the capacity.
	Waiting, Overbooked int
}

// Summary returns that of the last round.
func (d *Deriver) Summary() Summary {
	d.mu.Lock()
	defer d.mu.Unlock()
	if x := d.index; x != nil {
		return Summary{x.services.len(), len(x.broken), len(x.moving), len(x.unwanted), x.wrongGates, len(x.waiting), len(x.over)}
	}
	return Summary{}
}
