package forwarding

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// restored reports whether a switch has yet to be surveyed after a recovery, so that its flows may be as old as a backup.
// The index holds none of its rules, and it is sent nothing.
func (x *index) restored(sw ident.Switch) bool {
	return x.recovery > 0 && (x.view.Position(sw).Restored() || x.switches[sw].unsurveyed > 0) && !x.view.Plan().Switch(sw).Revoked
}

// outOfSight returns the restored switch that a service's packets come to, if any. They may well arrive from there,
// and by any of the spare rules.
func (w *work) outOfSight(s *service) (ident.Switch, bool) {
	if w.recovery == 0 {
		return 0, false
	}
	for at := s.door(); ; {
		action, known := s.rules[at]
		if !known {
			return at.sw, w.restored(at.sw)
		}
		link, wired := w.plan.LinkAt(at.sw, action.Port)
		if !wired || action.Next.Rank() >= at.rank() {
			return 0, false
		}
		at = place{w.plan.Link(link).From(at.sw).Peer, rule.Match{Label: action.Next}}
	}
}

// presumed returns the path that a service's packets are taken to follow, and whether it may evade their policy. On a restored
// switch it goes by the backup's rule. What such a switch really does is unknown, and a change of the plan may have taken
// the waypoint's role from it. So after one, a path that is out of sight evades unless it is seen to come to a switch with the role.
func (w *work) presumed(s *service) (path []place, evades bool) {
	if _, unseen := w.outOfSight(s); s.evades || !unseen {
		return s.path, s.evades
	}
	guess, owed := *s, s.leaves
	guess.path, guess.links = nil, nil
	guess.walk(w.plan, func(at place) (rule.Action, bool) {
		action, ok := s.rules[at]
		if ok || w.restored(at.sw) {
			owed = owed.After(w.plan.Switch(at.sw).Role)
		}
		if w.restored(at.sw) {
			return w.backedUp(s.ID, at)
		}
		return action, ok
	})
	return guess.path, guess.evades || owed != rule.Cleared && w.replanned || s.oldDoors() && unbound(guess.path)
}

// backedUp returns a service's rule as the view has it for a restored switch.
func (x *index) backedUp(service uint32, at place) (rule.Action, bool) {
	want := rule.Rule{Service: service, Match: at.Match}.Flow()
	key := fact.AppendFlowKey(nil, at.sw, want)
	value, _ := x.tree.Get(key)
	if f := ours(key, value); f.GetCookie() == want.Cookie {
		return actionOf(f), true
	}
	return rule.Action{}, false
}

// awaits reports whether a path is sound as far as it is known, and the rest may yet be reported.
func (w *work) awaits(s *service) bool {
	sw, unseen := w.outOfSight(s)
	if !unseen || len(s.path) == 0 {
		return unseen
	}
	for i := range s.links {
		if !w.carries(s, i) {
			return false
		}
	}
	return len(s.links) == len(s.path) && !w.View.Absent(sw)
}
