package forwarding

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// A switch that boots has lost its rules, but the rest of each path is still there. One rule joins the two parts again, with no
// search and no acknowledgement, if the view shows where the lost one led: no sweep takes a rule that a path leads to.

const (
	// rejoinWork bounds the services that a round looks at.
	rejoinWork = 16384
	// maxEmptied bounds the search among emptied switches.
	maxEmptied = 64
)

// emptiedSince reports whether a switch's table may have been emptied after a time.
func (x *index) emptiedSince(sw ident.Switch, at int64) bool {
	since := x.switches[sw].tableDate
	return since == 0 || since > at
}

// severed reports whether a path ends at a rule that its switch lacks, and has others beyond it or needs none.
func (s *service) severed() bool { return s.last().rule == nil && len(s.rules) > 0 }

// rejoinAll gives the emptied switches their rules back, whether or not their links are up yet.
func (w *work) rejoinAll(share uint16) {
	left := rejoinWork
	w.agenda.severed.from(share, func(s *service) bool {
		if action, ok := w.lostAction(s); ok {
			w.finished.put(s, true)
			w.out.set(repair, s, s.last().place, action, nil)
		}
		left--
		return left > 0
	})
}

// lostAction returns what the rule at the end of a severed path should do, if that is certain.
func (w *work) lostAction(s *service) (rule.Action, bool) {
	lost := entry{place: s.last().place}
	if _, lacks := w.lacksPort(s); lacks || w.switches[lost.sw].tableDate == 0 || w.deaf(lost.sw) || w.entering.has(s) || w.incumbents[s] != nil {
		return rule.Action{}, false
	}
	if lost.setAction(s.exit().Action()); w.keepsStage(s, &lost) {
		return lost.action(), true
	}
	var next *entry
	var link uint32
	for e := range s.spare() {
		if w.couldFollow(s, e) && (next == nil || e.rank() < next.rank()) {
			if l, joined := w.bestLink(lost.sw, e.sw); joined {
				next, link = e, l
			}
		}
	}
	if next == nil || !w.mustFollow(s, next) || !s.entered() && !w.mayEnter(s, next) {
		return rule.Action{}, false
	}
	return rule.Action{Port: w.plan.Link(link).From(lost.sw).Port, Next: next.label}, true
}

// couldFollow reports whether a rule is further on than the lost one, and in the same part of the way.
func (w *work) couldFollow(s *service, e *entry) bool {
	lost := entry{place: s.last().place, Next: e.label}
	return e.rank() < lost.rank() && w.keepsStage(s, &lost) && e.label.Service() == s.ID && e.label.IPv6() == s.Prefix.Addr().Is6()
}

// bestLink returns the cheapest link between two switches that is not withheld. One that is down goes by its floor, and comes last.
func (w *work) bestLink(from, to ident.Switch) (best uint32, found bool) {
	var least uint64
	for link := range w.linksBetween(from, to) {
		cost := uint64(w.View.Costs().At(link))
		if cost == uint64(costs.Unusable) {
			cost = 1<<32 + uint64(w.plan.Link(link).Floor)
		}
		if (!found || cost < least) && !w.withholds(link) {
			best, least, found = link, cost, true
		}
	}
	return best, found
}

func (w *work) withholds(link uint32) bool {
	return w.View.Costs().At(link) == costs.Unusable && w.withheld(link)
}

// mustFollow reports whether the lost rule led to another, if only by way of more that are lost. It might instead have led
// through emptied switches to any rule beside those, and then the other may be of an old way that is being swept.
func (w *work) mustFollow(s *service, next *entry) bool {
	lost, sweepable := s.last().place, w.past(next.date)+window
	emptied := append(make([]ident.Switch, 0, maxEmptied), lost.sw)
	for i := 0; i < len(emptied); i++ {
		for _, link := range w.plan.LinksOf(emptied[i]) {
			sw := w.plan.Across(link, emptied[i])
			if slices.Contains(emptied, sw) {
				continue
			}
			for e := range s.rulesAt(sw) {
				if !e.used && w.couldFollow(s, e) && !w.leadsTo(s, e, next) {
					return false
				}
			}
			if !w.emptiedSince(sw, sweepable) {
				continue
			}
			if len(emptied) == maxEmptied || w.endsStage(s, next.label, sw) {
				return false
			}
			emptied = append(emptied, sw)
		}
	}
	return true
}

// endsStage reports whether the part of the way that a label is in could end at a switch.
func (w *work) endsStage(s *service, l rule.Label, sw ident.Switch) bool {
	if l.Stage() == rule.Awaiting {
		return s.role == "" || w.plan.Switch(sw).Role == s.role.At(l.Leg(s.role.Len()))
	}
	return sw == s.To
}

// after returns the rule that another sends its packets to over a link, or nil, and whether that link is withheld.
func (w *work) after(s *service, e *entry) (next *entry, withheld bool) {
	to := place{e.sw, e.Next}
	if e.Next == 0 || to.rank() >= e.rank() {
		return nil, false
	}
	if !e.Filter {
		link, planned := w.plan.LinkAt(e.sw, e.action().Port)
		if !planned || w.withholds(link) {
			return nil, true
		}
		to.sw = w.plan.Across(link, e.sw)
	}
	return s.find(to), false
}

func (w *work) leadsTo(s *service, from, to *entry) bool {
	for from != nil && from.rank() > to.rank() {
		from, _ = w.after(s, from)
	}
	return from == to
}

// mayEnter reports whether a lost ingress rule is sure not to have been a drop that is still needed: the
// last switch has been given a rule, and the way crosses no link that is withheld.
func (w *work) mayEnter(s *service, first *entry) bool {
	withheld := false
	for e := first; e != nil; {
		e, withheld = w.after(s, e)
	}
	return !withheld && slices.ContainsFunc(s.rules, func(e entry) bool { return e.sw == s.To })
}
