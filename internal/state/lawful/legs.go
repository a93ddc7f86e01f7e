package lawful

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

// WaypointsOf returns the switches at which a route meets its policy.
func WaypointsOf(r route.Route) (switches []ident.Switch) {
	for _, i := range r.Waypoints() {
		switches = append(switches, ident.Switch(r.Switches[i]))
	}
	return switches
}

// Legs joins those that a search finds from each of a route's stops to the next.
func Legs(from ident.Switch, waypoints []ident.Switch, to ident.Switch, search func(from, to uint32) (route.Route, bool)) (route.Route, bool) {
	r, ends := route.Route{Switches: []uint32{uint32(from)}}, []int(nil)
	for _, target := range append(slices.Clip(waypoints), to) {
		leg, ok := search(r.Switches[len(r.Links)], uint32(target))
		if !ok {
			return route.Route{}, false
		}
		r.Cost, r.Switches, r.Links = r.Cost+leg.Cost, append(r.Switches, leg.Switches[1:]...), append(r.Links, leg.Links...)
		ends = append(ends, len(r.Links))
	}
	r.Waypoint, r.Further = ends[0], ends[1:len(waypoints)]
	return r, true
}
