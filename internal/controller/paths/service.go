package paths

import (
	"maps"
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/mem/prefetch"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// service is a planned one, and what the view's rules and links do for it.
type service struct {
	// What a change of a link needs comes first, in one cache line.
	turns []turnID
	idle  idleness
	id    serviceID
	// slot is its place among the broken, from 1.
	slot int32
	// works says that the rules deliver its packets, and withheld that the plan wants them off a link.
	works, withheld, onBackup bool
	// touched says that its verdict and turns are to be worked out again, and judged that it has yet to be enlisted by the new ones.
	touched, judged bool
	paired, removed bool
	// linked says that others depend on it: it has a partner, a twin or a reverse.
	linked bool
	verdict

	plan.Service
	held held
	// duplex is nil unless it has a reverse, and nextOfTenant is another with the same tenant, or 0.
	duplex       *duplex
	nextOfTenant serviceID
}

type serviceID uint32

// idleness has, for each kind of search, an era in which seeing to a service came to nothing.
type idleness struct{ hasty, thorough uint64 }

// verdict is what a service's rules come to, whatever the links' states.
type verdict struct {
	// barred says that its ends allow it no path. whole says that it has a lawful chain with all its rules, and that no waypoint loses its packets.
	barred, whole bool
	// unfinished says that its chain is not as it would be made now, or that another is laid beside it. retired says that it has chains to remove.
	unfinished, retired bool
	// misclassed says that its chain still takes the backups of a former class, or is policed at a former rate.
	misclassed bool
	// eldest is the least serial of the chains by whose tags an egress takes its packets.
	eldest uint64
	// costed says that its constraints bound its cost.
	costed bool
	// begun says that one of a pair has a next step that takes no search.
	begun bool
	// astray says that the two directions of a line have different paths.
	astray bool
	// unsure says that the verdict depends on more than its rules and turns: the cost of a path that is not followed, or a partner's egress.
	unsure bool
	roles  netfile.RoleSet
	booking
	// class is that of its chain, if the chain is fresh, and spare what one backup may add to its cost.
	class segment.Class
	spare uint64
	// rerouted is the date of its chain, unless that is the first, as it was laid.
	rerouted int64
	// condemned has the rules, and the backups of its class, that its terms forbid.
	condemned []fabric.Place
	// waypoints are those of its chain, if it has a reverse.
	waypoints []ident.Switch
}

// agenda has the services by what they need.
type agenda struct {
	// broken has those that do not deliver, or must leave a link.
	broken                             []need
	moving, untidy, unsure, misclassed set[*service]
	// stranded has those with a stale chain that do not deliver.
	stranded set[*service]
	toJudge  []*service
	// shaken has those for which what follows from their passages is to be worked out again.
	shaken marks[serviceID]
}

// need is a broken service. It repeats all that each round asks of every one, since a disaster leaves a hundred thousand.
type need struct {
	service          *service
	owner            ident.Application
	from, to         ident.Switch
	roles            netfile.RoleSet
	withheld, unlaid bool
	// asks says that it needs no repair, but admission.
	asks bool
}

func (a *agenda) setBroken(s *service, is bool) {
	if last := len(a.broken) - 1; s.slot != 0 {
		moved := a.broken[last]
		a.broken[s.slot-1], moved.service.slot = moved, s.slot
		a.broken[last], a.broken, s.slot = need{}, a.broken[:last], 0
	}
	if is {
		a.broken = append(a.broken, need{s, s.Owner, s.From, s.To, s.roles, s.withheld, s.held == "" || s.paired && len(s.turns) == 0 && !s.begun, s.state.Asks() && !s.state.Entered()})
		s.slot = int32(len(a.broken))
	}
}

func (x *index) touch(s *service) {
	if s != nil && s.id != 0 && !s.touched {
		s.touched, x.toJudge = true, append(x.toJudge, s)
	}
}

// settle works out again all that the news has put in doubt.
func (x *index) settle() {
	x.regroup()
	switches := slices.Collect(maps.Keys(x.reclaimed))
	for i, read := range mapped(switches, x.readClaims) {
		x.reclaim(switches[i], read)
	}
	for i := 0; i < len(x.toJudge); i++ { // It grows.
		s := x.toJudge[i]
		if x.touch(x.twin(s)); s.paired {
			other, _ := x.View().Service(s.Owner, s.DiverseFrom())
			x.touch(x.serviceAt(fabric.OriginOf(&other)))
		}
	}
	for some := range slices.Chunk(x.toJudge, 4096) {
		for i, j := range mapped(some, x.trace) {
			x.record(some[i], j)
		}
	}
	x.dropEmptied()
	for some := range slices.Chunk(x.shaken.take(), 32) {
		for _, id := range some {
			prefetch.Value(&x.services.at(id).turns)
		}
		for _, id := range some {
			prefetch.First(x.services.at(id).turns)
		}
		for _, id := range some {
			x.enlist(x.services.at(id))
		}
	}
	x.lead()
	for _, s := range x.toJudge {
		if s.removed {
			x.services.release(s.id)
		}
	}
	x.reclaimed, x.toJudge = nil, nil
}

type judgement struct {
	verdict
	crossings []fabric.Crossing
	// turns has those of the crossings, or 0 where there is none yet.
	turns []turnID
}

// trace is judge with the turns, since it is the looking up that takes the time, and many can do that at once.
func (x *index) trace(s *service) judgement {
	j := x.judge(s)
	j.turns = make([]turnID, len(j.crossings))
	for _, c := range j.crossings {
		prefetch.Value(&x.stations[c.Switch].turns)
	}
	for _, c := range j.crossings {
		prefetch.First(x.stations[c.Switch].turns)
	}
	for i, c := range j.crossings {
		j.turns[i] = x.turnOf(c)
	}
	return j
}

func (x *index) judge(s *service) (j judgement) {
	if s.removed {
		return judgement{verdict: verdict{barred: true, eldest: math.MaxUint64}}
	}
	b := x.book(s)
	j.condemned, j.roles, j.barred, j.class = b.condemned, netfile.SetOf(b.Roles...), b.Breach != lawful.None, segment.Unprotected
	j.unfinished, j.retired = len(b.staged()) > 0, b.ingress != nil && len(b.others) > len(b.staged())
	j.begun = s.paired && (len(b.staged()) > 0 || b.current == nil && (b.ingress == nil || !b.entered.Parked()))
	j.eldest = b.eldest()
	j.costed = b.Limits != nil && b.Limits.MaxCost > 0
	j.unsure = b.entered != nil && !b.entered.Parked() && (j.costed || s.paired)
	if x.limited && s.Bandwidth != 0 {
		x.judgeBooking(b, &j.verdict)
	}
	c := b.current
	if c == nil {
		return j
	}
	j.misclassed, j.astray = len(x.corrections(b)) > 0, x.strays(s, c)
	j.whole, j.unfinished, j.crossings = true, j.unfinished || !b.suits(c), make([]fabric.Crossing, 0, 24)
	for i, stop := range c.Stops {
		ok := c.Rules[i] != nil
		if ok && i < len(c.Stops)-1 {
			if j.crossings, ok = x.AppendLeg(j.crossings, c, i); !ok && b.Limits != nil {
				j.crossings = x.appendStump(j.crossings, stop.Switch, c.Rules[i].Send)
			}
		}
		if stop.Filter && s.duplex != nil {
			j.waypoints = append(j.waypoints, stop.Switch)
		}
		if c.Serial > segment.FirstSerial(c.Renewals()) || c.Rules[i] != nil && c.Date()-c.Rules[i].Date > grace {
			j.rerouted = c.Date()
		}
		j.whole = j.whole && ok && (!stop.Filter || !x.stations[stop.Switch].unfiltering)
	}
	if x.limited && s.Bandwidth != 0 && slices.ContainsFunc(j.crossings, func(c fabric.Crossing) bool { return x.spreads(c.Switch, c.Hop) }) {
		j.spread, j.unfinished = true, true
	}
	if j.unsure = j.unsure && !j.whole; b.Fresh(c) {
		j.class = b.Class(c)
	}
	if b.Limits != nil && c.Terms == b.Digest { // One of former constraints takes no backups at all.
		j.spare = spareOf(b.Terms, x.Reach(c).Cost, len(c.Stops)-1)
		for i, r := range c.Rules {
			if r != nil && r.Send != nil {
				j.condemned = append(j.condemned, x.unlawfulBackups(b, c, j.spare, c.Stops[i].Switch, r.Send)...)
			}
		}
	}
	return j
}

// appendStump appends the crossings of a leg that has lost a link to the plan. Its packets still come that far, and take the backups on the way.
func (x *index) appendStump(crossings []fabric.Crossing, from ident.Switch, send *segment.Send) []fabric.Crossing {
	crossings, _, _ = x.AppendCrossings(crossings, from, send.Class, send.Hops[:len(x.Switches(from, send.Hops))])
	return crossings
}

func (x *index) record(s *service, j judgement) {
	for _, at := range s.condemned {
		x.condemn(at, -1)
	}
	for _, at := range j.condemned {
		x.condemn(at, +1)
	}
	x.charge(s, -1)
	s.verdict, s.touched, s.judged = j.verdict, false, true
	x.unprotect(s)
	x.retrace(s, j.crossings, j.turns)
	x.charge(s, +1)
	x.unprotect(s)
	x.shaken.add(s.id)
}

// unprotect has the backups along a path looked at again, if they depend on its service.
func (x *index) unprotect(s *service) {
	for i := 0; s.Constraints != "" && i < len(s.turns); i++ {
		x.stations[x.turns.at(s.turns[i]).Switch].protected = 0
	}
}

// enlist follows a path's passages, and puts its service where it belongs.
func (x *index) enlist(s *service) {
	if s.id == 0 { // A turn's users may have gone.
		return
	}
	was := [...]bool{s.works, s.withheld, s.onBackup}
	s.works, s.withheld, s.onBackup, s.idle = s.whole, false, false, idleness{}
	drained, ride := false, fabric.Ride{}
	for i := 0; i < len(s.turns); i += x.passages[s.turns[i]].Hops() {
		if ride != (fabric.Ride{}) && x.turns.at(s.turns[i-1]).Next == 0 { // A leg starts.
			ride = fabric.Ride{}
		}
		p := ride.Take(x.passages[s.turns[i]])
		s.works, s.onBackup = s.works && p.Carries(), s.onBackup || p.Way != fabric.Direct
		drained, s.withheld = drained || p.Withheld, s.withheld || p.Withheld && !p.Carries()
	}
	// A drain stops no path that is down already. That may only seem so, as while the agent at an end is dead.
	s.withheld = s.withheld || drained && s.works
	if !s.judged && !s.linked && was == [...]bool{s.works, s.withheld, s.onBackup} {
		return
	}
	s.judged, s.linked = false, s.paired || s.Line || s.duplex != nil
	x.setBroken(s, !s.barred && (!s.works || s.withheld))
	x.setMoving(s)
	x.untidy.put(s, s.retired)
	x.misclassed.put(s, s.misclassed)
	x.unsure.put(s, s.unsure)
	x.stranded.put(s, !s.works && s.eldest < x.FirstSerial())
	x.enqueue(s)
	if s.duplex != nil {
		x.unled.put(s.duplex, true)
	}
	if partner := x.partner(s); partner != nil {
		partner.idle = idleness{}
	}
	if twin := x.twin(s); twin != nil {
		twin.idle = idleness{}
		x.setMoving(twin)
	}
}

func (x *index) setMoving(s *service) {
	// A path with a bound on its cost takes no second backup, so it leaves the first at once.
	x.moving.put(s, !s.barred && s.slot == 0 && (s.unfinished || s.onBackup && s.costed || x.rejoins(s)))
}
