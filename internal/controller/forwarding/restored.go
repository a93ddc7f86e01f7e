package forwarding

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// restored reports whether a switch has yet to be surveyed after a recovery, so that its flows may be as old as a backup.
// The index holds none of its rules, and it is sent nothing.
func (x *index) restored(sw ident.Switch) bool {
	return x.recovery > 0 && x.view.Restored(sw) && !x.view.Plan().Switch(sw).Revoked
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
		if _, at, known = at.onward(w.plan, action); !known {
			return 0, false
		}
	}
}

func (w *work) leadsOutOfSight(s *service) bool {
	_, unseen := w.outOfSight(s)
	return unseen
}

// awaits reports whether a path is sound as far as it is known, and the rest may yet be reported.
func (w *work) awaits(s *service) bool {
	sw, unseen := w.outOfSight(s)
	if !unseen || len(s.path) == 0 {
		return unseen
	}
	return len(s.links) == len(s.path) && w.carriesAll(s, 0, len(s.links)) && !w.View.Overdue(sw)
}
