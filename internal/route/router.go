package route

import (
	"sync"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/internal/costs"
)

// NoWaypoint is the Waypoint of a route that no policy covers.
const NoWaypoint = -1

// Route is a path through the network.
type Route struct {
	Cost     uint64
	Switches []uint32 // from the source to the target
	Links    []uint32 // Links[i] joins Switches[i] and Switches[i+1]
	// Waypoint is the index in Switches of the switch that satisfies the policy.
	// The first segment ends there and the second begins.
	Waypoint int
	// Unvouched has the index in Links of each link that neither end vouches for. No route has fewer.
	Unvouched []uint32
}

// Router answers route questions at one version. It is safe for concurrent
// use. Keep one per version: it remembers which parts of a broken network
// cannot reach each other.
type Router struct {
	graph *Graph
	costs costs.Table

	findIslands sync.Once
	islands     atomic.Pointer[islands]
}

// At returns a Router for the given costs, which must cover every link of the
// graph. A usable link must not cost less than its floor.
func (g *Graph) At(c costs.Table) *Router { return &Router{graph: g, costs: c} }

// Route returns the route from src to dst under the plan's policies, or false
// if there is none.
func (r *Router) Route(src, dst uint32) (Route, bool) {
	if role, ok := r.graph.Policy(src, dst); ok {
		if len(r.graph.withRole[role]) == 0 {
			return Route{}, false
		}
		return r.find(question{src: src, dst: dst, via: role, policy: true})
	}
	return r.Segment(src, dst)
}

// Segment returns the cheapest path from a switch to a segment's target, with
// no regard to policies, or false if there is none. Every tail of a segment of
// a Route is the Segment from that switch.
func (r *Router) Segment(from, target uint32) (Route, bool) {
	return r.find(question{src: from, dst: target})
}

func (r *Router) find(q question) (Route, bool) {
	found, ok := r.search(q)
	found.Cost %= costs.Penalty
	for i, link := range found.Links {
		if r.costs.Unvouched(link) {
			found.Unvouched = append(found.Unvouched, uint32(i))
		}
	}
	return found, ok
}

// Avoiding returns a router for the same version, in which some switches and links are down.
func (r *Router) Avoiding(switches, links []uint32) *Router {
	table := r.costs.Edit()
	for _, link := range links {
		table.Set(link, costs.Unusable)
	}
	for _, sw := range switches {
		for _, a := range r.graph.arcsOf(sw) {
			table.Set(a.link, costs.Unusable)
		}
	}
	return r.graph.At(table.Table())
}

func (r *Router) search(q question) (Route, bool) {
	if found, ok := r.graph.memos.recall(q, r.costs); ok {
		return found, true
	}
	if known := r.islands.Load(); known != nil && known.separate(q) {
		return Route{}, false
	}
	s := r.graph.searches.Get().(*search)
	defer r.graph.searches.Put(s)
	if !s.run(r, q) {
		return Route{}, false
	}
	found := s.trace(r.graph, q)
	r.graph.memos.note(q, found, s.obstacles, r.costs)
	return found, true
}
