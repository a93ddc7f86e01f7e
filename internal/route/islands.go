package route

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/costs"
)

// A search that starts in the main body of the network would cover all of it
// before it gave up on a source that is cut off. The checks here stop it early.

// A search that has expanded this many nodes may be looking for a source that is cut off.
const suspectAfter = 64

// small is the most switches on an island that marooned finds.
const small = 32

// hopeless reports whether a search that has expanded so many nodes will find nothing. Labelling the
// islands costs as much as expanding a sixth of the switches, but in a split network many searches gain.
func (r *Router) hopeless(q question, expanded uint32) bool {
	g := r.graph
	n := uint32(len(g.switches))
	if expanded == suspectAfter && r.marooned(q) {
		return true
	}
	if expanded == suspectAfter+n/6 || expanded == suspectAfter+n/32 && g.wasSplit.Load() {
		return r.allIslands().separate(q)
	}
	return false
}

// marooned reports whether the source lies on a small island without the target.
func (r *Router) marooned(q question) bool {
	seen := append(make([]uint32, 0, small), q.src)
	for i := 0; i < len(seen); i++ {
		for _, a := range r.graph.arcsOf(seen[i]) {
			if r.costs.At(a.link) == costs.Unusable || slices.Contains(seen, a.to) {
				continue
			}
			if len(seen) == small {
				return false
			}
			seen = append(seen, a.to)
		}
	}
	return !slices.Contains(seen, q.dst)
}

// islands are the connected parts of the usable network.
type islands struct {
	of    []uint32 // by switch, counted from 1
	roles map[islandRole]bool
}

type islandRole struct {
	island uint32
	role   Role
}

// separate reports whether no path can answer q.
func (is *islands) separate(q question) bool {
	island := is.of[q.src]
	return island != is.of[q.dst] || q.policy && !is.roles[islandRole{island, q.via}]
}

func (r *Router) allIslands() *islands {
	r.findIslands.Do(func() {
		g := r.graph
		is := &islands{of: make([]uint32, len(g.switches)), roles: map[islandRole]bool{}}
		members, large := make([]uint32, 0, len(g.switches)), 0
		for start := range uint32(len(g.switches)) {
			if is.of[start] != 0 {
				continue
			}
			var noted [256]bool
			island := r.flood(is.of, append(members, start), start+1)
			if len(island) > small {
				large++
			}
			for _, v := range island {
				if role := g.switches[v].Role; !noted[role] {
					noted[role], is.roles[islandRole{start + 1, role}] = true, true
				}
			}
		}
		r.islands.Store(is)
		g.wasSplit.Store(large > 1)
	})
	return r.islands.Load()
}

// flood marks all that members[0] can reach as one island, and returns them.
func (r *Router) flood(of, members []uint32, island uint32) []uint32 {
	of[members[0]] = island
	for i := 0; i < len(members); i++ {
		for _, a := range r.graph.arcsOf(members[i]) {
			if of[a.to] == 0 && r.costs.At(a.link) != costs.Unusable {
				of[a.to], members = island, append(members, a.to)
			}
		}
	}
	return members
}
