package route

import "slices"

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
	// Unvouched says that the rest of the way has a link that neither end vouches for.
	Unvouched bool
}

// NextHop returns where the switch at must send a packet from src to dst, or
// false if there is no route. Past says that the packet has been through its
// waypoint. Following next hops from src walks the Route.
func (r *Router) NextHop(src, dst, at uint32, past bool) (Hop, bool) {
	hop := Hop{Target: dst}
	if _, covered := r.graph.Policy(src, dst); covered {
		if hop.PastWaypoint = true; !past {
			whole, ok := r.Route(src, dst)
			if !ok {
				return Hop{}, false
			}
			if waypoint := whole.Switches[whole.Waypoint]; at != waypoint {
				hop.Target, hop.PastWaypoint = waypoint, false
				hop.Unvouched = slices.ContainsFunc(whole.Unvouched, func(i uint32) bool { return int(i) >= whole.Waypoint })
			}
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
