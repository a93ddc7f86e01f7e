// Package trees counts the rules of two ways to forward services: a path for each, and a shared tree for each destination.
//
// In the second, a service is one rule at its first switch, which pushes a label for its last switch, and over that one for its
// waypoint if it has any. Each switch has a rule for each such target that some service's packets pass it for.
package trees

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/route"
)

// entry is a rule of a tree.
type entry struct{ sw, target uint32 }

type hop struct {
	link uint32
	// users counts the services that pass.
	users int
}

// local is the link of a target's own rule, which pops its label.
const local = ^uint32(0)

// Forest has the trees of some routes, which must all be of one version. Its zero value is not usable.
type Forest map[entry]hop

// segments calls visit for each rule of the trees that a route's packets meet.
func segments(r route.Route, visit func(entry, uint32)) {
	targets, from := []int{len(r.Links)}, 0
	if r.Waypoint > 0 && r.Waypoint < len(r.Links) {
		targets = []int{r.Waypoint, len(r.Links)}
	}
	for _, to := range targets {
		if len(r.Switches) == 0 {
			return
		}
		for ; from < to; from++ {
			visit(entry{r.Switches[from], r.Switches[to]}, r.Links[from])
		}
		visit(entry{r.Switches[to], r.Switches[to]}, local)
	}
}

// Move replaces some routes, and counts the rules that are set or removed.
func (f Forest) Move(old, next []route.Route) (changes int) {
	before := map[entry]hop{}
	for i, routes := range [][]route.Route{old, next} {
		for _, r := range routes {
			segments(r, func(e entry, link uint32) {
				if _, seen := before[e]; !seen {
					before[e] = f[e]
				}
				if f[e] = (hop{link, f[e].users + 2*i - 1}); f[e].users == 0 {
					delete(f, e)
				}
			})
		}
	}
	for e, was := range before {
		if is := f[e]; is.link != was.link || (is.users == 0) != (was.users == 0) {
			changes++
		}
	}
	for i := range old {
		if waypoint(old[i]) != waypoint(next[i]) {
			changes++
		}
	}
	return changes
}

func waypoint(r route.Route) uint32 {
	if r.Waypoint < 0 || r.Waypoint >= len(r.Switches) {
		return local
	}
	return r.Switches[r.Waypoint]
}

// PathChanges counts the rules that are set or removed to move one service's own path. What the two routes
// start and end with stays, unless the waypoint changes.
func PathChanges(old, next route.Route) int {
	a, b := old.Links, next.Links
	if slices.Equal(a, b) {
		return 0
	}
	if waypoint(old) != waypoint(next) {
		return len(a) + len(b) + 3
	}
	for len(a) > 1 && len(b) > 1 && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for len(a) > 1 && len(b) > 1 && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	return len(a) + len(b) - 1
}
