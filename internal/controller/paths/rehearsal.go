package paths

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/room"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// busyTicks lie between a rehearsal's rounds while there is work, and idleTicks otherwise. No controller skips those.
	busyTicks, idleTicks = 1 << (Rare - 1), 1 << (Rarest - 1)
	// longestRehearsal is the block time after which a rehearsal gives up.
	longestRehearsal = int64(10 * time.Minute / time.Microsecond)
)

// Shortage is what comes of a change or a failure for want of room, once the controllers have done all that they will.
type Shortage struct {
	// Stopped has the services that lose their paths, and Waiting those that get none, or less than their bandwidth.
	// Half of a pair is Stopped whether the two lack room or routes.
	Stopped, Waiting []plan.Service
	// Overbooked has the links that have more than their capacity until then.
	Overbooked []uint32
}

// Rehearsal runs the controllers' rounds on paper, from a version on. Every switch that is heard obeys at once, and nothing else happens.
// It is for one goroutine.
type Rehearsal struct {
	deriver Deriver
	start   *view.View
	// graph is that of the layout of routed, which is the newest version to have had a router.
	graph  *route.Graph
	router *route.Router
	routed *view.View
}

// paper is what sets a rehearsal's deriver apart.
type paper struct {
	// since is when its event came, and many says that the network is large. It is harmless while no service is short of room.
	since          int64
	many, harmless bool
}

// overlooks reports whether a review passes over a service. On paper it does if that can bear on no room. A review stops nobody, so
// in a large network it also does unless somebody needs room, and the event has moved the service.
func (p *paper) overlooks(s *service) bool {
	return p != nil && (s.Bandwidth == 0 && !s.linked || p.many && !s.onBackup && (p.harmless || s.rerouted < p.since))
}

// NewRehearsal takes a version under rules 4 or later, with at least the switches' ports and entries.
func NewRehearsal(v *view.View) *Rehearsal {
	return &Rehearsal{deriver: Deriver{paper: &paper{many: v.NumServices() > several}}, start: v}
}

// Rest has the controllers finish what they have to do, and starts from there. It returns that version, and the services that lack room in it.
func (r *Rehearsal) Rest(ctx context.Context) (_ *view.View, lacking []plan.Service, err error) {
	if r.deriver.at(r.start).restless() {
		r.start, _, err = r.play(ctx, r.start, nil, func() bool { return len(r.deriver.index.lacking()) == 0 })
	}
	for _, s := range r.deriver.index.lacking() {
		lacking = append(lacking, s.Service)
	}
	return r.start, lacking, err
}

// Change returns the shortage that a later plan would add, if it came into force now.
func (r *Rehearsal) Change(ctx context.Context, next *plan.Plan) (Shortage, error) {
	sketch := r.start.Sketch(r.start.Time() + 1)
	sketch.Replan(next)
	if _, _, err := r.Rest(ctx); err != nil {
		return Shortage{}, err
	}
	return r.outcome(ctx, r.outset(), sketch.Finish(), nil)
}

// Failure is the loss of some links, and of the switches that are Dead.
type Failure struct {
	Links []uint32
	Dead  []ident.Switch
	// Lost reports whether it is known to leave a service no route.
	Lost func(*plan.Service) bool
}

// Fail returns the shortage that each failure would add by itself, on all cores. It must follow Rest.
func (r *Rehearsal) Fail(ctx context.Context, failures []Failure) ([]Shortage, error) {
	was, order, moved := r.outset(), []int(nil), r.deriver.index.atStake(failures)
	for i := range failures {
		if moved[i] > 0 {
			order = append(order, i)
		}
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(moved[b], moved[a]) })
	shortages, errs, idle := make([]Shortage, len(failures)), make([]error, len(order)), make(chan *Rehearsal, cores.Count())
	if _, err := r.routerAt(r.start); err != nil {
		return nil, err
	}
	for range cap(idle) - 1 {
		other := NewRehearsal(r.start)
		other.graph, other.router, other.routed = r.graph, r.router, r.routed
		idle <- other
	}
	idle <- r
	cores.Each(len(order), func(k int) {
		own := <-idle
		shortages[order[k]], errs[k] = own.fail(ctx, was, failures[order[k]])
		idle <- own
	})
	return shortages, cmp.Or(errs...)
}

func (r *Rehearsal) fail(ctx context.Context, was outset, f Failure) (Shortage, error) {
	sketch := r.start.Sketch(r.start.Time() + 1)
	for _, id := range f.Links {
		l := r.start.Plan().Link(id)
		for _, sw := range [...]ident.Switch{l.A, l.B} {
			if !slices.Contains(f.Dead, sw) {
				sketch.Down(sw, l.From(sw).Port)
			}
		}
	}
	return r.outcome(ctx, was, sketch.Finish(), f.Dead)
}

// outset is how the services stand before a change or a failure.
type outset struct {
	// lacked has the states of those that lack room.
	lacked map[serviceName]room.State
	// halved has the halves of pairs that do not deliver.
	halved set[serviceName]
	// hadPath is safe for concurrent use.
	hadPath func(serviceName) bool
}

type serviceName struct {
	owner ident.Application
	name  string
}

// outset must follow Rest.
func (r *Rehearsal) outset() outset {
	lacked, start := map[serviceName]room.State{}, r.start
	for _, s := range r.deriver.at(start).lacking() {
		lacked[serviceName{s.Owner, s.Name}] = s.state
	}
	var halved set[serviceName]
	for _, s := range r.deriver.index.brokenHalves() {
		halved.put(serviceName{s.Owner, s.Name}, true)
	}
	var mu sync.Mutex
	f := fabric.New(start)
	return outset{lacked, halved, func(n serviceName) bool {
		mu.Lock()
		defer mu.Unlock()
		s, known := start.Service(n.owner, n.name)
		return known && s.ID != 0 && f.Terms(&s).Current() != nil
	}}
}

// outcome plays a version to its end, and compares that with an outset.
func (r *Rehearsal) outcome(ctx context.Context, was outset, v *view.View, dead []ident.Switch) (Shortage, error) {
	_, overbooked, err := r.play(ctx, v, dead, func() bool {
		short := r.shortage(was)
		return len(short.Stopped)+len(short.Waiting) == 0
	})
	if err != nil {
		return Shortage{}, err
	}
	short := r.shortage(was)
	short.Overbooked = overbooked
	return short, nil
}

// shortage returns those that lack room at the index's version, and did not at an outset.
func (r *Rehearsal) shortage(was outset) (short Shortage) {
	for _, s := range r.deriver.index.lacking() {
		switch name := (serviceName{s.Owner, s.Name}); {
		case was.lacked[name] == s.state:
		case s.state == room.Waiting && was.hadPath(name):
			if !s.paired {
				short.Stopped = append(short.Stopped, s.Service)
			}
		case was.lacked[name] == room.Unsold:
			short.Waiting = append(short.Waiting, s.Service)
		}
	}
	for _, s := range r.deriver.index.brokenHalves() {
		if name := (serviceName{s.Owner, s.Name}); !was.halved.has(name) && was.hadPath(name) {
			short.Stopped = append(short.Stopped, s.Service)
		}
	}
	return short
}

// brokenHalves returns the halves of pairs with a bandwidth that do not deliver. One that finds no path beside the other is refused at no link.
func (x *index) brokenHalves() (halves []*service) {
	for _, n := range x.broken {
		if s, other := n.service, x.partner(n.service); s.paired && !s.Back && !s.works && (s.Bandwidth != 0 || other != nil && other.Bandwidth != 0) {
			halves = append(halves, s)
		}
	}
	return halves
}

// lacking returns the services that were refused their bandwidth at some link, by rank.
func (x *index) lacking() []*service {
	return slices.DeleteFunc(slices.SortedFunc(maps.Keys(x.waiting), byRank), func(s *service) bool { return s.refused.Hop == 0 })
}

// restless reports whether any room may change hands though nothing happens.
func (x *index) restless() bool {
	return len(x.over)+len(x.admitted)+len(x.queued)+len(x.waiting)+len(x.overbooking)+len(x.torn)+len(x.moving)+len(x.broken) > 0 ||
		slices.ContainsFunc(x.loads, func(l load) bool { return l.detours+l.excess > 0 })
}

// play decides rounds until all is done, and leaves the index there. It returns that version, and the links that were overbooked when services were stopped.
// It ends early if all that matter are served, and nothing is left but to make paths cheaper.
func (r *Rehearsal) play(ctx context.Context, v *view.View, dead []ident.Switch, served func() bool) (_ *view.View, overbooked []uint32, _ error) {
	tick, x := Tick.Microseconds(), r.deriver.at(v)
	pass := int64(shortPeriod) * tick
	if x.services.len() > many {
		pass = int64(longPeriod) * tick
	}
	var decided map[ident.Switch]*pb.RuleChange
	p := r.deriver.paper
	p.since = v.Time()
	for stirred := p.since; ctx.Err() == nil; {
		step, quiet := int64(idleTicks)*tick, v.Time()-stirred
		switch p.harmless = len(x.over) == 0 && served(); {
		case v.Time()-p.since > longestRehearsal:
			return nil, nil, errors.New("on paper, the controllers are still moving services after 10 minutes")
		case len(decided) > 0 || v.Time() == p.since:
			step = busyTicks * tick
		case quiet > overbooking+atOnce || quiet > max(pass, x.ridingLeft()) && len(x.over) == 0 || p.harmless && len(x.riders) == 0:
			slices.Sort(overbooked)
			return v, slices.Compact(overbooked), nil
		case quiet > pass:
			step *= 4
		}
		now := (v.Time()/step + 1) * step
		sketch, over := v.Sketch(now), slices.Collect(maps.Keys(x.over))
		for sw, change := range decided {
			if taken := x.obeying(sw, change); len(taken) > 0 && !slices.Contains(dead, sw) {
				sketch.Report(sw, taken)
				stirred = now
				if slices.ContainsFunc(taken, stops) {
					overbooked = appendLinks(overbooked, over)
				}
			}
		}
		round, _ := RoundAt(sketch.Finish(), v.Time())
		router, err := r.routerAt(round.View)
		if err != nil {
			return nil, nil, err
		}
		v, decided = round.View, r.deriver.Derive(round, router)
		x = r.deriver.index
		maps.DeleteFunc(decided, func(sw ident.Switch, _ *pb.RuleChange) bool { return slices.Contains(dead, sw) || x.Absent(sw) })
	}
	return nil, nil, context.Cause(ctx)
}

// ridingLeft returns how long the paths that are on backups may wait before they are reviewed.
func (x *index) ridingLeft() int64 {
	if x.StatedPorts(recoverySeconds) > calmPorts {
		return riding + int64(longPeriod)*Tick.Microseconds()
	}
	return 0
}

// stops reports whether a step has a service wait for room.
func stops(s segment.Step) bool {
	item, _ := s.Item()
	rule, is := item.(segment.Rule)
	return is && rule.Parked() && rule.Refused.Hop != 0
}

func appendLinks(links []uint32, lanes []fabric.Lane) []uint32 {
	for _, lane := range lanes {
		links = append(links, lane.Link())
	}
	return links
}

// obeying returns the steps of a decision that its switch would take. A full table takes no further rule.
func (x *index) obeying(sw ident.Switch, change *pb.RuleChange) []segment.Step {
	steps, _ := segment.Steps(change) // The deriver made them.
	table := segment.Decided{}
	for _, s := range steps {
		if e, _, has := x.Entry(fabric.Place{Switch: sw, Key: s.Key}); has {
			table[s.Key] = e.Value
		}
	}
	taken, _ := table.Apply(change)
	return slices.DeleteFunc(taken, func(s segment.Step) bool {
		return s.Expect == 0 && segment.KindOf(s.Key) >= segment.KindIngress && x.Has(sw, segment.TableFull, "")
	})
}

// routerAt keeps a router for as long as the costs stay.
func (r *Rehearsal) routerAt(v *view.View) (_ *route.Router, err error) {
	same := r.routed != nil && r.routed.Plan().Layout() == v.Plan().Layout()
	if !same {
		if r.graph, err = route.New(v.Plan().Topology()); err != nil {
			return nil, err
		}
	}
	if !same || len(slices.Collect(costs.Diff(r.routed.Costs(), v.Costs()))) > 0 {
		r.routed, r.router = v, r.graph.At(v.Costs())
	}
	return r.router, nil
}
