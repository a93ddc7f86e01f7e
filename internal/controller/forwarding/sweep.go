package forwarding

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding/bypass"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// window is how long after its report a spare rule may be turned into, in block time. The old way of a path stays at least as long.
const window = int64(3 * time.Second / time.Microsecond)

func byDate(a, b entry) int { return cmp.Compare(a.date, b.date) }

// past returns a date, or 0 for one that is ahead because block time has been set back.
func (w *work) past(date int64) int64 {
	if date > w.now+window {
		return 0
	}
	return date
}

// fresh reports whether no sweep up to some time can have taken a rule of that date.
func (w *work) fresh(date, at int64) bool { return w.past(date)+window >= at }

// acknowledged reports whether a switch is done with all that was decided up to a time. If not, it is asked.
func (w *work) acknowledged(sw ident.Switch, barrier int64) bool {
	done := w.View.Acknowledged(sw) >= barrier
	if !done {
		w.out.Barrier(sw, max(barrier, w.now-w.now%(window/3))) // The later the time, the more services the answer serves.
	}
	return done
}

// brokenSince returns a time since which a path has had a link down or a rule missing, if the view shows one. No sweep has been decided since.
func (w *work) brokenSince(s *service) (since int64, dated bool) {
	since = w.now
	if last := s.last().rule; last != nil && last.Next == 0 && !last.Deliver {
		since, dated = 0, true
	}
	if emptied := w.switches[s.last().sw].tableDate; s.last().rule == nil && len(s.path) > 1 && emptied > s.path[len(s.path)-2].rule.date {
		since, dated = emptied, true
	}
	for _, h := range s.path {
		if h.wire == nil || !h.wire.planned || h.wire.state == sound {
			continue
		}
		if at, down := w.statedAt(h.wire.link); down {
			since, dated = min(since, at), true
		}
	}
	return min(max(since, w.past(s.laid)), w.now), dated
}

// sweepSome sweeps the services whose turn it is, as far as the round may. A look at one counts for a step. After a storm
// the paths are moved first, so only the rules that a move waits for are swept quickly.
func (w *work) sweepSome() {
	sweepOf := func(services *shelves, slowly bool) {
		left := bypass.MaySweep(w.plan, slowly, w.agenda.spare, w.agenda.used)
		services.from(uint16(w.Tick/tidyEvery*goldenShare), func(s *service) bool {
			before := w.out.steps
			w.sweep(s)
			left -= max(1, w.out.steps-before)
			return left > 0
		})
	}
	for phase := range w.phases(tidyEvery) {
		sweepOf(&w.agenda.unturned[phase], w.storm)
		sweepOf(&w.agenda.untidy[phase], w.storm || w.aftermath)
	}
}

// sweep removes a service's spare rules once no turn into them can be on its way.
func (w *work) sweep(s *service) {
	changed := max(w.past(s.laid), w.past(s.spareLaid))
	// A path that lacks a rule may be rejoined, and one that is cut short by a change of the plan may still carry packets.
	if !s.hasSpare() || !s.arrives || w.fresh(changed, w.now) {
		return
	}
	if _, dated := w.brokenSince(s); dated {
		return
	}
	for _, h := range s.path {
		if h.wire != nil {
			at, _ := w.statedAt(h.wire.link)
			changed = max(changed, w.past(at))
		}
	}
	if w.fresh(changed, w.now) {
		return
	}
	spare, done := slices.Collect(s.spare()), true
	oldest := w.past(slices.MinFunc(spare, func(a, b *entry) int { return byDate(*a, *b) }).date)
	for _, h := range s.path {
		direct := slices.ContainsFunc(spare, func(e *entry) bool { return w.couldTurn(h.place, e.place) })
		if (direct || !h.rule.Deliver && w.besideEmptied(h.sw, oldest)) && !w.acknowledged(h.sw, changed+window) {
			done = false
		}
	}
	for _, e := range spare { // A late turn of one would give it a new date, while its removal is on its way.
		if w.acknowledged(e.sw, changed+window) && done {
			w.out.remove(routine, s.ID, e.sw, s.match(e.place))
		}
	}
}

// besideEmptied reports whether a neighbour has lost its rules since some time. A late turn into one of those would be rejoined to the spare rules beyond.
func (x *index) besideEmptied(sw ident.Switch, since int64) bool {
	return slices.ContainsFunc(x.plan.LinksOf(sw), func(link uint32) bool { return x.switches[x.plan.Across(link, sw)].tableDate > since })
}

// couldTurn reports whether a decision could point the rule at one place to another.
func (x *index) couldTurn(from, to place) bool {
	if from.rank() <= to.rank() {
		return false
	}
	for range x.linksBetween(from.sw, to.sw) {
		return true
	}
	return from.sw == to.sw
}

func (x *index) linksBetween(a, b ident.Switch) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		if len(x.plan.LinksOf(a)) > len(x.plan.LinksOf(b)) {
			a, b = b, a
		}
		for _, link := range x.plan.LinksOf(a) {
			if x.plan.Across(link, a) == b && !yield(link) {
				return
			}
		}
	}
}
