package forwarding

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// maxShunnings bounds the searches for a route without deaf switches.
const maxShunnings = 4

// deaf reports whether a switch can be given no rules, and a service might do without it.
func (w *work) deaf(s *service, sw ident.Switch) bool {
	return sw != s.From && sw != s.To && (w.View.Absent(sw) || w.restored(sw) || w.switches[sw].ReportsOnly() || w.crowded(sw))
}

// routeFor returns the route that a service should take, without some switches. A deaf switch installs nothing, so a path
// that has to move goes round such switches where it can, or else it would wait for them for ever.
func (w *work) routeFor(s *service, without []uint32) (route.Route, bool) {
	best, ok := w.openRoute(s, without)
	shunned := slices.Clone(without)
	for r, tries := best, 0; ok && tries <= maxShunnings; tries++ {
		known := len(shunned)
		for _, sw := range r.Switches {
			if w.deaf(s, ident.Switch(sw)) {
				shunned = append(shunned, sw)
			}
		}
		if len(shunned) == known || s.arrives && s.crosses(r.Links) {
			return r, true
		}
		var found bool
		if r, found = w.openRoute(s, shunned); !found || len(r.Unvouched) > len(best.Unvouched) {
			break
		}
	}
	return best, ok
}

// openRoute returns a route that comes to no shut gate, and to none of the shunned switches.
func (w *work) openRoute(s *service, shunned []uint32) (route.Route, bool) {
	by := func(router *route.Router) (route.Route, bool) {
		if len(shunned) > 0 {
			router = router.Avoiding(shunned, nil)
		}
		r, ok := router.Route(uint32(s.From), uint32(s.To))
		return r, ok && (s.role == "" || w.waypointOn(s, r.Switches) != rule.NoWaypoint)
	}
	if r, ok := by(w.router); !ok || !w.barred(r) {
		return r, ok
	}
	return by(w.gated())
}
