package route

import (
	"math"
	"slices"
)

// Step is a link, and the switch that it leads to.
type Step struct{ Link, Next uint32 }

// Hop is where a switch sends a packet.
type Hop struct {
	// Arrived says that the packet goes no further. Otherwise it takes the Step.
	Arrived bool
	Step
	// Target ends the segment that the packet leaves in: its waypoint or its destination.
	Target uint32
	// PastWaypoint says that a policy covers the packet, and that it has met it.
	PastWaypoint bool
	// Passed counts the waypoints that it has been through as it leaves.
	Passed int
	// Unvouched says that the rest of the way has a link that neither end vouches for.
	Unvouched bool
}

// AllPassed is no fewer waypoints than any route has.
const AllPassed = math.MaxInt32

// aim returns the segment that a packet leaves a switch in, if it came there past so many of its waypoints.
func aim(waypoints []uint32, passed int, at, dst uint32) Hop {
	for passed < len(waypoints) && waypoints[passed] == at {
		passed++
	}
	if passed < len(waypoints) {
		return Hop{Target: waypoints[passed], Passed: passed}
	}
	return Hop{Target: dst, Passed: len(waypoints), PastWaypoint: true}
}

// Roles returns the number of those that the routes from src to dst must pass.
func (r *Router) Roles(src, dst uint32) int {
	roles, _ := r.graph.Policy(src, dst)
	return len(roles)
}

// NextHop returns where the switch at must send a packet from src to dst that has been through so
// many of its waypoints, or false if there is no route. Following next hops from src walks the Route.
func (r *Router) NextHop(src, dst, at uint32, passed int) (Hop, bool) {
	roles := r.Roles(src, dst)
	hop := Hop{Target: dst, Passed: roles, PastWaypoint: roles > 0}
	if passed < roles {
		whole, ok := r.Route(src, dst)
		if !ok {
			return Hop{}, false
		}
		places, waypoints := whole.Waypoints(), make([]uint32, roles)
		for i, place := range places {
			waypoints[i] = whole.Switches[place]
		}
		if hop = aim(waypoints, passed, at, dst); !hop.PastWaypoint {
			hop.Unvouched = slices.ContainsFunc(whole.Unvouched, func(i uint32) bool { return int(i) >= places[hop.Passed] })
		}
	}
	rest, ok := r.Segment(at, hop.Target)
	if !ok {
		return Hop{}, false
	}
	hop.Unvouched = hop.Unvouched || len(rest.Unvouched) > 0
	if hop.Arrived = len(rest.Links) == 0; !hop.Arrived {
		hop.Link, hop.Next = rest.Links[0], rest.Switches[1]
	}
	return hop, true
}
