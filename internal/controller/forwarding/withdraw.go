package forwarding

import (
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// withdraw stops a path that evades its policy at every hop, so any one switch that listens is enough.
// The spare rules go too, since a switch may have turned into them and not have said so.
func (w *work) withdraw(s *service) {
	for _, at := range slices.SortedFunc(maps.Keys(s.rules), comparePlaces) {
		if at == s.door() {
			w.out.set(urgent, s.ID, at, rule.Action{})
		} else if at.Label != 0 {
			w.out.remove(urgent, s.ID, at)
		}
	}
}

// removeOutlaws takes away the spare rules that could carry a packet round a waypoint, and reports whether there
// may be any. They cannot wait for the sweep: a switch that no longer listens may be sending packets into them.
func (w *work) removeOutlaws(s *service) bool {
	if len(s.rules) == len(s.path) {
		return false
	}
	suspect := s.oldDoors()
	for at, action := range s.rules {
		suspect = suspect || at.Label != 0 && !w.lawful(s, at, action) && !slices.Contains(s.path, at)
	}
	if !suspect {
		return false
	}
	// Nothing is laid for a door until it is in, so until then every label is an old one.
	doorless := len(s.path) == 0 && !w.restored(s.From)
	for _, at := range s.spare() {
		if at.Label != 0 && (doorless || !w.lawful(s, at, s.rules[at])) {
			w.out.remove(urgent, s.ID, at)
		}
	}
	return true
}

// lawful reports whether a label's rule fits its stage, and its label the policy that now holds.
func (w *work) lawful(s *service, at place, action rule.Action) bool {
	return w.vouches(s, at.Label) && (action.Next == 0 && !action.Deliver || w.keepsStage(s, at, action))
}

// shutDoor takes away a way in that the plan has dropped. While a service lacks its own door for some of
// the same addresses, the old one drops them, or they would fall to a flow that knows of no policy.
func (w *work) shutDoor(service uint32, at place, action rule.Action) {
	switch {
	case w.doors[at] != nil: // It has passed to another service, whose own door replaces it.
		w.out.set(urgent, w.doors[at].ID, at, rule.Action{})
	case !slices.ContainsFunc(w.doorless[at.sw], at.Prefix.Overlaps):
		w.out.remove(urgent, service, at)
	case action != rule.Action{}:
		w.out.set(urgent, service, at, rule.Action{})
	default:
		w.waiting = append(w.waiting, oldDoor{service, at})
	}
}

func (w *work) shutOldDoors(s *service) {
	for _, at := range s.spare() {
		if at.Label == 0 {
			w.shutDoor(s.ID, at, s.rules[at])
		}
	}
}

// clearStrays takes away the rules of services that the plan lacks, at every hop, since their doors may never shut.
func (w *work) clearStrays() {
	for _, at := range slices.SortedFunc(maps.Keys(w.strays), comparePlaces) {
		if r := w.strays[at]; at.Label == 0 {
			w.shutDoor(r.service, at, r.action)
		} else {
			w.out.remove(urgent, r.service, at)
		}
	}
}

// thin removes some of the rules of a switch that is over its limit, once a cycle. An honest one may hold
// those of an earlier cluster. The doors come first.
func (w *work) thin(sw ident.Switch) {
	if !w.thins(sw) {
		return
	}
	read, removed := 0, 0
	for key, value := range w.tree.Scan(ownKeys(sw)) {
		if read++; read > w.limit() || removed == maxFlows {
			return
		}
		if f := ours(key, value); f.GetCookie()&rule.CookieMask == rule.Cookie {
			if match, ok := rule.MatchOf(f); ok && w.doors[place{sw, match}] == nil {
				w.out.remove(routine, uint32(f.Cookie), place{sw, match})
				removed++
			}
		}
	}
}
