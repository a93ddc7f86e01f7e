package forwarding

import (
	"cmp"
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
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

// noLink stands for the way through a switch's filter, from one of its rules to the next.
const noLink = math.MaxUint32

// onward returns the link that a rule sends packets over and the place that they come to, if it is planned and the rank falls.
func (p place) onward(planned *plan.Plan, action rule.Action) (link uint32, far place, ok bool) {
	link, far = noLink, place{p.sw, rule.Match{Label: action.Next}}
	if !action.Filter {
		if link, ok = planned.LinkAt(p.sw, action.Port); !ok {
			return 0, place{}, false
		}
		far.sw = planned.Link(link).From(p.sw).Peer
	}
	return link, far, action.Next.Rank() < p.rank()
}

// service is a planned service and its certified rules.
type service struct {
	plan.Service
	// role is the one that its policy asks for, or empty.
	role plan.Role
	// place is its index among the planned services, and flagged says that it is on the agenda.
	place   int
	flagged bool
	rules   map[place]rule.Action
	// doors counts the rules that take unlabelled packets.
	doors int

	// The rest is worked out by walk, which must run again while stale is set.
	stale bool
	// path holds the rules that a packet meets, and links[i] is the link that path[i] sends it over.
	path  []place
	links []uint32
	// arrives says that the path ends in delivery at the last switch, and evades that it may let a
	// packet past the plan's waypoint, as when the policy is newer than the path.
	arrives, evades bool
}

func (s *service) door() place { return place{s.From, rule.Match{Prefix: s.Prefix}} }

// stage returns that of a packet as it comes to the first switch.
func (s *service) stage() rule.Stage {
	if s.role == "" {
		return rule.Cleared
	}
	return rule.Awaiting
}

func (s *service) put(at place, action rule.Action) {
	if s.rules[at], s.stale = action, true; at.Label == 0 {
		s.doors++
	}
}

func (s *service) delete(at place) {
	delete(s.rules, at)
	if s.stale = true; at.Label == 0 {
		s.doors--
	}
}

// walk finds the path, and judges it. It goes on over links that are down, so that a detour can rejoin the path.
func (s *service) walk(x *index) {
	s.stale, s.path, s.links, s.arrives, s.evades = false, s.path[:0], s.links[:0], false, false
	for at := s.door(); ; {
		action, ok := s.rules[at]
		if !ok {
			return
		}
		s.path = append(s.path, at)
		next, kept := action.Next, x.keepsStage(s, at, action)
		if action.Deliver {
			s.arrives, s.evades = kept, !kept
			return
		}
		// A path that still has a filter which its policy no longer asks for works until it is laid again.
		s.evades = next != 0 && (!x.vouches(s, next) || !kept && s.role != "")
		link, far, ok := at.onward(x.plan, action)
		if !ok || !kept || s.evades || next.Service() != s.ID || next.IPv6() != s.Prefix.Addr().Is6() {
			return
		}
		s.links, at = append(s.links, link), far
	}
}

// crosses reports whether the path is over those links.
func (s *service) crosses(links []uint32) bool {
	for _, link := range s.links {
		if link == noLink {
			continue
		}
		if len(links) == 0 || links[0] != link {
			return false
		}
		links = links[1:]
	}
	return len(links) == 0
}

// drops reports whether the first switch is known to drop the service's packets.
func (s *service) drops() bool {
	action, ok := s.rules[s.door()]
	return ok && action == rule.Action{}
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
