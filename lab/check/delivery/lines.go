package delivery

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// Each direction of an Ethernet line is followed and counted as a service. The line has one row among the paths.

// add returns the service of a row, or a line's way there.
func (r *replay) add(row netfile.Service, planned bool) *service {
	var back *service
	if row.Line {
		opposite := row
		opposite.From, opposite.FromPort, opposite.FromVLAN = row.To, row.ToPort, row.ToVLAN
		opposite.To, opposite.ToPort, opposite.ToVLAN = row.From, row.FromPort, row.FromVLAN
		back = r.addService(opposite, planned)
	}
	s := r.addService(row, planned)
	s.back = back
	return s
}

// directions returns none for nil.
func (s *service) directions() []*service {
	switch {
	case s == nil:
		return nil
	case s.back == nil:
		return []*service{s}
	}
	return []*service{s, s.back}
}

// oneWayFor returns the roles that a line passes, given the policy of that direction and that of the opposite one.
func oneWayFor(own, opposite netfile.Role) netfile.Role {
	longer, shorter := own, opposite.Reversed()
	if shorter.Len() > longer.Len() {
		longer, shorter = shorter, longer
	}
	if !slices.Equal(shorter.List(), slices.DeleteFunc(longer.List(), func(role netfile.Role) bool { return !slices.Contains(shorter.List(), role) })) {
		return "waypoint that suits both directions"
	}
	return longer
}

// isParted reports whether both directions of a line work, by different switches.
func (s *service) isParted() bool {
	if s.back == nil || !s.works || !s.back.works {
		return false
	}
	back := slices.Clone(s.back.path)
	slices.Reverse(back)
	return !slices.EqualFunc(s.path, back, func(a, b turn) bool { return a.from == b.peer && a.peer == b.from })
}

// list gives a service that has been followed to the end its row.
func (r *replay) list(s *service, switches []int) {
	if r.named[s.Name] != s && s.Line {
		return
	}
	row, followed := Path{s.Name, r.names(switches)}, s.followed
	for _, way := range s.directions() {
		if followed = max(followed, way.followed); !way.works {
			row.Path = ""
		}
	}
	r.Paths, r.Followed = append(r.Paths, row), append(r.Followed, followed)
}
