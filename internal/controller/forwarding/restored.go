package forwarding

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// restored reports whether all that the view has of a switch came with a recovery, and so may be as old as a backup.
// The index holds none of its rules, and it is sent nothing.
func (x *index) restored(sw ident.Switch) bool {
	return x.recovery > 0 && view.Fenced(x.view.Position(sw).Boot) && !x.view.Plan().Switch(sw).Revoked
}

// recovering reports whether switches are still coming back from a recovery. The roll call ends the wait for the rest.
func (x *index) recovering() bool {
	for id := range x.switches {
		if sw := ident.Switch(id); x.restored(sw) && x.switches[sw].flows > 0 && !x.view.Absent(sw) {
			return true
		}
	}
	return false
}

// outOfSight returns the switch at which a service's packets may meet a rule that the view lacks, if any. They may well
// arrive from there, and by any of the spare rules. That is a restored switch or, since a survey follows its boot by a time
// that the view does not show, any with no rule for their label while switches are coming back.
func (w *work) outOfSight(s *service) (ident.Switch, bool) {
	for at := s.door(); ; {
		action, known := s.rules[at]
		if !known {
			return at.sw, w.restored(at.sw) || at.Label != 0 && w.surveying
		}
		link, wired := w.plan.LinkAt(at.sw, action.Port)
		if !wired || action.Next.Rank() >= at.rank() {
			return 0, false
		}
		at = place{w.plan.Link(link).From(at.sw).Peer, rule.Match{Label: action.Next}}
	}
}

// awaits reports whether a path is sound as far as it is known, and the rest may yet be reported.
func (w *work) awaits(s *service) bool {
	sw, unseen := w.outOfSight(s)
	if unseen = unseen && w.restored(sw); !unseen || len(s.path) == 0 {
		return unseen
	}
	for i := range s.links {
		if !w.carries(s, i) {
			return false
		}
	}
	return len(s.links) == len(s.path) && !w.View.Absent(sw)
}
