package forwarding

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/costs"
)

// leadsOutOfSight reports whether a path comes to a restored switch. Its packets may well arrive from there, and by any of the spare rules.
func (x *index) leadsOutOfSight(s *service) bool {
	return s.last().rule == nil && x.restored(s.last().sw)
}

// awaits reports whether a path is sound as far as it is known, and the rest may yet be reported.
func (w *work) awaits(s *service) bool {
	if unseen := w.leadsOutOfSight(s); !unseen || !s.entered() {
		return unseen
	}
	return carryAll(s.path) && !w.View.Overdue(s.last().sw) && !w.cutBehind(s)
}

// cutBehind reports whether a switch with a spare rule, where the path may come back into sight, has lost a link to a restored one.
func (w *work) cutBehind(s *service) bool {
	for e := range s.spare() {
		if slices.ContainsFunc(w.plan.LinksOf(e.sw), func(link uint32) bool {
			return w.View.Costs().At(link) == costs.Unusable && w.restored(w.plan.Across(link, e.sw))
		}) {
			return true
		}
	}
	return false
}
