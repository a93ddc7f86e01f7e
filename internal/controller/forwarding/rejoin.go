package forwarding

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding/bypass"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// A switch that boots has lost its rules, but the rest of each path is still there. The lost rules join the parts again, with no search.
// No sweep takes a rule that a path leads to. So only where the view leaves open which way the path went must a switch acknowledge the break.

// rejoinWork bounds the services that a round looks at.
const rejoinWork = 16384

// severed reports whether a path ends at a rule that its switch lacks, and may have others beyond it.
func (s *service) severed() bool { return s.last().rule == nil && len(s.rules) > 0 }

// rejoinAll gives the emptied switches their rules back, whether or not their links are up yet.
func (w *work) rejoinAll(share uint16) {
	left, j := rejoinWork, joint{work: w, clearings: map[ident.Switch][]*clearing{}}
	w.agenda.severed.from(share, len(w.switches))(func(s *service) bool {
		if _, lacks := w.lacksPort(s); lacks || w.entering.has(s) || w.incumbents[s] != nil || !j.rejoin(s) {
			w.unjoined.put(s, true)
		}
		left--
		return left > 0
	})
}

// joint is the rejoining of one path after another.
type joint struct {
	*work
	clearings map[ident.Switch][]*clearing

	s *service
	// No sweep has been decided since.
	since int64
	// lost has the rules to set, and doubtful those of the old ones that a sweep may be about to take.
	lost     []entry
	doubtful []*entry
	// beside has the rules that a lost one may have led to, and part those from one gap to the next.
	beside, part []*entry
}

// rejoin reports whether the path needs no other repair in this round.
func (j *joint) rejoin(s *service) bool {
	at := s.last().place
	j.s, j.since, j.lost, j.doubtful = s, min(max(j.switches[at.sw].tableDate, j.past(s.laid)), j.now), j.lost[:0], j.doubtful[:0]
	for more := true; more; {
		var ok bool
		if at, more, ok = j.bridge(at); !ok {
			return false
		}
	}
	if !j.allowed() {
		return false
	}
	sure := true
	for _, e := range j.doubtful {
		sure = (j.fresh(e.date, j.since) || j.acknowledged(e.sw, j.since)) && sure
	}
	// A switch may never answer. So in time a repair gets some of the rounds, and outside a storm it waits for no acknowledgement.
	// It could do no better for a first switch, and its drop might come after the rule.
	yields := j.now-j.since >= window && j.due(s.ID, tidyEvery)
	if sure && yields && s.entered() || !sure && (yields || !j.storm) {
		return false
	}
	if s.limits != nil { // Its constraints may be newer than the bypasses beyond the gap.
		for e := range s.spare() {
			j.out.exemptAhead(repair, s, end{e.sw, e.action().Port})
		}
	}
	for i := 0; sure && i < len(j.lost); i++ {
		j.out.set(repair, s, j.lost[i].place, j.lost[i].action(), nil)
	}
	return true
}

// allowed reports whether the service may take the path that the lost rules would give it. Nothing says that they are those it had.
// One of a pair is rejoined only beside its partner's working path, or both might be given the same link.
func (j *joint) allowed() bool {
	s := j.s
	if slices.ContainsFunc(s.path, func(h hop) bool { return h.wire != nil && h.wire.withheld }) {
		return false
	}
	if s.limits == nil {
		return true
	}
	r := j.taken(s)
	for at, more := s.last().place, true; more; {
		e := s.find(at)
		if i := slices.IndexFunc(j.lost, func(e entry) bool { return e.place == at }); i >= 0 {
			e = &j.lost[i]
		}
		if more = !e.Deliver; more && !e.Filter {
			link, _ := j.plan.LinkAt(e.sw, e.action().Port)
			r, at.sw = j.over(r, link), j.plan.Across(link, e.sw)
		}
		at.label = e.Next
	}
	other := s.partner()
	ok := j.terms(s).Oversteps(r) == lawful.None && (other == nil || j.fit(other) && !other.onBypass() && !j.share(s, r))
	if ok && other != nil {
		j.rejoined[s] = r
	}
	return ok
}

// bridge works out the rules for the gap that begins at a place, and returns where the next one does.
func (j *joint) bridge(at place) (next place, more, ok bool) {
	s := j.s
	if j.switches[at.sw].tableDate == 0 || j.deaf(at.sw) {
		return at, false, false
	}
	filtered := place{at.sw, at.label.Waypoint().Label(s.ID, at.label.IPv6(), rule.Filtering, at.rank()-1, 0)}
	if filter := (entry{place: at, Next: filtered.label, Filter: true}); at.label != 0 && s.role != "" && j.keepsStage(s, &filter) && s.find(filtered) == nil {
		filter.setAction(rule.Action{Next: filtered.label, Filter: true})
		j.lost, at = append(j.lost, filter), filtered
	}
	if last := (entry{place: at}); at.sw == s.To {
		if last.setAction(s.exit().Action()); j.keepsStage(s, &last) {
			j.lost = append(j.lost, last)
			// Else a neighbour could draw a new service to itself, by reporting a rule.
			return at, false, s.entered() || j.emptiedSince(s.To, j.oldest())
		}
	}
	c := j.clearingAt(at.sw, j.oldest()+window)
	first := j.cheapest(at, c)
	if first == nil || !j.span(at, first, c) {
		return at, false, false
	}
	if next, more, ok = j.follow(first); !ok {
		return at, false, false
	}
	certain := j.certain(c)
	j.doubtful = append(j.doubtful, j.part[:certain]...)
	return next, more, !more || certain < len(j.part) // An old way that is half swept has gaps too.
}

func (j *joint) oldest() int64 {
	oldest := j.now
	for e := range j.s.spare() {
		oldest = min(oldest, j.past(e.date))
	}
	return oldest
}

// couldFollow reports whether a rule is further on than a lost one, and in the same part of the way.
func (j *joint) couldFollow(at place, e *entry) bool {
	s := j.s
	return e.rank() < at.rank() && e.label.Service() == s.ID && e.label.IPv6() == s.Prefix.Addr().Is6() && j.keepsStage(s, &entry{place: at, Next: e.label})
}

// cheapest returns the rule beside a clearing that a lost one is to lead to, or nil. Among several it goes by the links' floors, so
// a switch that reports a false rule draws no more traffic than a route would give it.
func (j *joint) cheapest(at place, c *clearing) *entry {
	j.beside = j.beside[:0]
	for e := range j.s.spare() {
		if _, near := c.near[e.sw]; near && j.couldFollow(at, e) {
			j.beside = append(j.beside, e)
		}
	}
	var best *entry
	for _, e := range j.beside {
		hops := c.near[e.sw].hops
		if hops == 0 || hops > 1 && slices.ContainsFunc(j.beside, func(before *entry) bool { return before.Next == e.label }) {
			continue
		}
		if best == nil || c.near[e.sw].floor+j.floorFrom(e) < c.near[best.sw].floor+j.floorFrom(best) {
			best = e
		}
	}
	return best
}

func (j *joint) floorFrom(first *entry) (floor uint64) {
	j.follow(first)
	for _, e := range j.part {
		if link, planned := j.plan.LinkAt(e.sw, e.action().Port); planned {
			floor += uint64(j.plan.Link(link).Floor)
		}
	}
	return floor
}

// span adds the rules that lead from a place through a clearing to one that is left.
func (j *joint) span(at place, to *entry, c *clearing) bool {
	s, next := j.s, to.place
	_, top := next.label.Waypoint().Band(next.label.Leg(s.role.Len()), max(1, s.role.Len()))
	fall := min(rankGap, (max(min(top, at.rank()), next.rank())-next.rank())/uint32(c.near[to.sw].hops))
	for next != at {
		e := entry{place: at}
		e.sw = c.near[next.sw].before
		link, ok := j.bestLink(s, e.sw, next.sw)
		if !ok {
			return false
		}
		action := rule.Action{Port: j.plan.Link(link).From(e.sw).Port, Next: next.label}
		if e.setAction(action); e.sw != at.sw {
			e.label = to.label.Waypoint().Label(s.ID, to.label.IPv6(), to.label.Stage(), next.rank()+fall, saltOf(action))
			if fall == 0 || j.deaf(e.sw) || s.find(e.place) != nil || !j.keepsStage(s, &e) {
				return false
			}
		}
		j.lost, next = append(j.lost, e), e.place
	}
	return true
}

// bestLink returns the cheapest link between two switches that a service may use. One that is down goes by its floor, and comes last.
func (x *index) bestLink(s *service, from, to ident.Switch) (best uint32, found bool) {
	var least uint64
	for link := range x.linksBetween(from, to) {
		cost := uint64(x.view.Costs().At(link))
		if cost == uint64(costs.Unusable) {
			cost = 1<<32 + uint64(x.plan.Link(link).Floor)
		}
		if (!found || cost < least) && !x.withholds(link) && x.terms(s).MayUse(link) {
			best, least, found = link, cost, true
		}
	}
	return best, found
}

func (x *index) withholds(link uint32) bool {
	return x.view.Costs().At(link) == costs.Unusable && x.withheld(link)
}

// follow finds the part that begins with a rule. That must deliver or come to a gap, and cross no link that is withheld.
func (j *joint) follow(e *entry) (next place, more, ok bool) {
	for j.part = j.part[:0]; e != nil; e = j.s.find(next) {
		if j.part = append(j.part, e); e.Deliver {
			return next, false, true
		}
		if next, ok = j.after(e); !ok {
			return next, false, false
		}
	}
	return next, true, true
}

// after returns where a rule sends its packets, if it may.
func (x *index) after(e *entry) (place, bool) {
	to := place{e.sw, e.Next}
	if e.Next == 0 || to.rank() >= e.rank() || e.Filter {
		return to, e.Next != 0 && to.rank() < e.rank()
	}
	link, planned := x.plan.LinkAt(e.sw, e.action().Port)
	if !planned || x.withholds(link) || x.mayLoseBypass(e.sw, link) {
		return to, false
	}
	return place{x.plan.Across(link, e.sw), e.Next}, true
}

// mayLoseBypass reports whether a link has a bypass, and has been down for so long that this may soon be swept. A path beyond a gap does not keep it.
func (x *index) mayLoseBypass(from ident.Switch, link uint32) bool {
	if x.view.Costs().At(link) != costs.Unusable || x.bypasses.State(from, link) != bypass.Delivers {
		return false
	}
	at, _ := x.statedAt(link)
	return x.view.Time()-at > bypass.Linger/2
}

// certain returns from where on the part is sure to have been on the path. The lost rule may have led through the clearing to any rule
// beside that, or to the end of its stage. So that is where all those ways have met.
func (j *joint) certain(c *clearing) (from int) {
	s, label := j.s, j.part[0].label
	ends := func(sw ident.Switch) bool { return sw == s.To }
	if label.Stage() == rule.Awaiting {
		ends = func(sw ident.Switch) bool {
			return s.role == "" || j.plan.Switch(sw).Role == s.role.At(label.Leg(s.role.Len()))
		}
	}
	if c.vast || slices.ContainsFunc(c.emptied[1:], ends) {
		return len(j.part)
	}
	for _, e := range j.beside {
		for !slices.Contains(j.part, e) {
			next, ok := j.after(e)
			if e = s.find(next); !ok || e == nil {
				return len(j.part)
			}
		}
		from = max(from, slices.Index(j.part, e))
	}
	return from
}
