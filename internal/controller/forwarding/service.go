package forwarding

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// place is a rule's switch and match.
type place struct {
	sw ident.Switch
	rule.Match
}

func comparePlaces(a, b place) int {
	return cmp.Or(cmp.Compare(a.sw, b.sw), cmp.Compare(a.Label, b.Label),
		a.Prefix.Addr().Compare(b.Prefix.Addr()), cmp.Compare(a.Prefix.Bits(), b.Prefix.Bits()))
}

// rank returns what the labels that a rule gives must be below.
func (p place) rank() uint32 {
	if p.Label == 0 {
		return rule.TopRank
	}
	return p.Label.Rank()
}

// service is a service and its certified rules. It may be one that the plan no longer has.
type service struct {
	plan.Service
	planned bool
	// place is its index among the planned services, and flagged says that it is on the agenda.
	place   int
	flagged bool
	// stage is that of a packet as it comes to the first switch.
	stage rule.Stage
	rules map[place]rule.Action
	// doors counts the rules that take unlabelled packets.
	doors int

	// The rest is worked out by follow, which must run again while stale is set.
	stale bool
	// path holds the rules that a packet meets, and links[i] is the link that path[i] sends it over.
	path  []place
	links []uint32
	// arrives says that the path ends in delivery at the last switch, and evades that it may let a
	// packet past the plan's waypoint, as when the policy is newer than the path.
	arrives, evades bool
}

func (s *service) door() place { return place{s.From, rule.Match{Prefix: s.Prefix}} }

// follow finds the path. It goes on over links that are down, so that a detour can rejoin it.
func (s *service) follow(p *plan.Plan) {
	s.stale, s.path, s.links, s.arrives, s.evades = false, s.path[:0], s.links[:0], false, false
	for at, stage := s.door(), s.stage; s.planned; {
		action, ok := s.rules[at]
		if !ok {
			return
		}
		s.path, stage = append(s.path, at), stage.After(p.Switch(at.sw).Role)
		if action.Deliver {
			s.arrives, s.evades = at.sw == s.To && stage == rule.Cleared, stage != rule.Cleared
			return
		}
		next := action.Next
		s.evades = action.Port != "" && stage != rule.Cleared && next.Stage() != stage
		link, wired := p.LinkAt(at.sw, action.Port)
		if !wired || next.Service() != s.ID || next.IPv6() != s.Prefix.Addr().Is6() || next.Stage() != stage || next.Rank() >= at.rank() {
			return
		}
		l := p.Link(link)
		s.links, at = append(s.links, link), place{l.A + l.B - at.sw, rule.Match{Label: next}}
	}
}

// works reports whether packets get from path[from] to path[to]. To be delivered, they must get to
// one past the end.
func (s *service) works(table costs.Table, from, to int) bool {
	if to == len(s.path) {
		if to--; !s.arrives {
			return false
		}
	}
	return !slices.ContainsFunc(s.links[from:to], func(link uint32) bool { return table.At(link) == costs.Unusable })
}

// oldDoors reports whether packets can enter by a rule that the plan no longer asks for.
func (s *service) oldDoors() bool { return s.doors > min(len(s.path), 1) }

// spare returns the rules that are off the path, in order.
func (s *service) spare() []place {
	var spare []place
	for at := range s.rules {
		if !slices.Contains(s.path, at) {
			spare = append(spare, at)
		}
	}
	slices.SortFunc(spare, comparePlaces)
	return spare
}
