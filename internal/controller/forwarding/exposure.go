package forwarding

import "github.com/cairn-sdn/cairn/internal/signed/ident"

// surveyedSwitches is how many have their gates counted in a round.
const surveyedSwitches = 128

// Exposure is what the plan forbids and the switches' reported flows still do. It lasts only where no agent listens.
type Exposure struct {
	// Services counts those whose packets are delivered round their waypoint.
	Services int
	// Gates counts those at a port that has no link in the plan, or one to a revoked switch. It may be some rounds old.
	Gates int
}

// Exposure returns that of the last round.
func (d *Deriver) Exposure() Exposure { return d.exposure.Exposure }

type exposure struct {
	Exposure
	// gates has each switch's share, and next is the switch whose turn it is.
	gates []int
	next  int
}

// survey needs the services that are due, among which are all that evade their policy.
func (e *exposure) survey(x *index, due []*service) {
	e.Services = 0
	for _, s := range due {
		if s.evades && s.role != "" && x.leaks(s) {
			e.Services++
		}
	}
	if len(e.gates) != len(x.switches) {
		e.gates, e.Gates = make([]int, len(x.switches)), 0
	}
	for range min(surveyedSwitches, len(e.gates)) {
		e.next = (e.next + 1) % len(e.gates)
		wrong := x.wrongGates(ident.Switch(e.next))
		e.Gates, e.gates[e.next] = e.Gates+wrong-e.gates[e.next], wrong
	}
}

// leaks reports whether a service's rules lead from its door to a delivery. A link that is down in the view may still carry packets.
func (x *index) leaks(s *service) bool {
	for at := s.door(); ; {
		action, ok := s.rules[at]
		if !ok || action.Deliver {
			return ok
		}
		link, far, ok := at.onward(x.plan, action)
		if !ok || link != noLink && x.shut(at.sw, link) {
			return false
		}
		at = far
	}
}

func (x *index) wrongGates(sw ident.Switch) (wrong int) {
	for port := range x.switches[sw].Gates() {
		if link, planned := x.plan.LinkAt(sw, port); !planned || x.plan.Switch(x.plan.Link(link).From(sw).Peer).Revoked {
			wrong++
		}
	}
	return wrong
}
