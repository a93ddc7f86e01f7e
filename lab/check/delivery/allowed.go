package delivery

import (
	"container/heap"
	"math"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// hasAllowedRoute is hasRoute, under a service's constraints and bandwidth. One of a diverse pair must also keep clear of its partner's packets,
// so this misses a route that there would be if the partner moved.
func (r *replay) hasAllowedRoute(s *service) bool { return r.allows(s, math.MaxUint64, 1) }

// allows is hasAllowedRoute for routes that cost less than a bound, and have room for the service so many times.
func (r *replay) allows(s *service, bound uint64, times netfile.Rate) bool {
	other := r.partner(s)
	if other != nil && !other.works {
		other = nil
	}
	if !r.hasRoute(s) || other == nil && s.Bandwidth == 0 && s.maxCost == 0 && s.ducts == "" && len(s.avoided.switches)+len(s.avoided.links) == 0 {
		return r.hasRoute(s)
	}
	allowed := func(step trail) bool {
		return r.breach(s.terms, &journey{trail: step}) == "" && (other == nil || r.sharedRisk(&service{terms: s.terms, trail: step}, other) == "")
	}
	if !allowed(trail{switches: []int{s.from}}) {
		return false
	}
	// A place is as in a search.
	switches, done := len(r.network.Switches), map[int]bool{}
	for q := (queue{{place: s.from}}); len(q) > 0; {
		v := q[0]
		if heap.Pop(&q); done[v.place] || v.cost >= bound || s.maxCost > 0 && v.cost > s.maxCost {
			continue
		}
		done[v.place] = true
		passed, sw := v.place/switches, v.place%switches
		if due := s.via.At(passed); due == "" && sw == s.to {
			return true
		} else if due != "" && due == r.network.Switches[sw].Role {
			heap.Push(&q, visit{v.place + switches, v.cost})
		}
		for _, link := range r.truth.LinksOf(sw) {
			if peer := r.across(sw, link); r.usable[link] && r.hasRoom(s, sw, link, times) && allowed(trail{[]int{peer}, []int{link}}) {
				heap.Push(&q, visit{passed*switches + peer, v.cost + uint64(r.truth.Cost(link))})
			}
		}
	}
	return false
}
