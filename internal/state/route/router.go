package route

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/internal/state/costs"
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
	// Further has the same for each of the policy's later roles. Each ends one more segment.
	Further []int
	// Unvouched has the index in Links of each link that neither end vouches for. No route has fewer.
	Unvouched []uint32
}

// Waypoints returns Waypoint and Further as one list, which is empty under no policy.
func (r Route) Waypoints() []int {
	if r.Waypoint == NoWaypoint {
		return nil
	}
	return append([]int{r.Waypoint}, r.Further...)
}

// Router answers route questions at one version. It is safe for concurrent use.
type Router struct {
	graph   *Graph
	costs   costs.Table
	version uint64
	// whole is the router that this one was made from by leaving out the links avoided, or itself. Those are in order.
	whole   *Router
	avoided []uint32
	// weights returns nil if the router searches.
	weights   func() *weights
	doubts    doubts
	admission atomic.Pointer[admission]
	// followed says that it is from a Hierarchy.
	followed bool
}

// At returns a Router for the given costs, which must cover every link of the graph.
func (g *Graph) At(c costs.Table) *Router { return g.AtVersion(c, 0) }

// AtVersion is At for a server that is asked about both the newest versions and old ones. The number
// keeps the old from disturbing the bounds of the new, and has no effect on any answer.
func (g *Graph) AtVersion(c costs.Table, version uint64) *Router {
	r := &Router{graph: g, costs: c, version: version}
	r.whole, r.weights = r, sync.OnceValue(func() *weights { return g.recent.of(r) })
	return r
}

// Avoiding returns a router for the same version, in which some switches and links are down.
func (r *Router) Avoiding(switches, links []uint32) *Router {
	if len(switches)+len(links) == 0 {
		return r
	}
	down := slices.Clone(links)
	for _, sw := range switches {
		down = append(down, r.graph.linksOf(sw)...)
	}
	a := r.without(down)
	a.weights = sync.OnceValue(func() *weights {
		if r.graph.thin() == nil {
			return nil
		}
		return r.weights().derive(a, down)
	})
	return a
}

// without returns a router in which some more links are down, and which has yet to be given weights.
func (r *Router) without(links []uint32) *Router {
	a := &Router{graph: r.graph, costs: r.costs, whole: r.whole, avoided: r.avoided, doubts: r.doubts}
	if len(links) > 0 {
		all := slices.Concat(r.avoided, links)
		slices.Sort(all)
		a.costs, a.avoided, a.doubts = r.costs.Avoiding(links), slices.Compact(all), r.doubts.with(r.graph, links)
	}
	return a
}

// Route returns the route from src to dst under the plan's policies, or false if there is none.
func (r *Router) Route(src, dst uint32) (Route, bool) {
	via, _ := r.graph.Policy(src, dst)
	return r.find(question{src, dst, via})
}

// Segment returns the cheapest path from a switch to a segment's target, with
// no regard to policies, or false if there is none. Every tail of a segment of
// a Route is the Segment from that switch.
func (r *Router) Segment(from, target uint32) (Route, bool) {
	return r.find(question{src: from, dst: target})
}

// EqualSteps returns every step from a switch that starts a lightest path to a segment's target, by rising link.
func (r *Router) EqualSteps(at, target uint32) (steps []Step) {
	if w := r.weights(); w != nil {
		return w.equalSteps(at, target, r.costs)
	}
	r.search(question{src: at, dst: target}, func(s *search) { steps = s.equalSteps() })
	return steps
}

func (r *Router) find(q question) (found Route, ok bool) {
	if w := r.weights(); w != nil {
		return w.find(q)
	}
	r.search(q, func(s *search) { found, ok = s.route(), true })
	return found, ok
}

// search calls then if the question has an answer.
func (r *Router) search(q question, then func(*search)) {
	s := r.begin()
	defer s.end()
	if s.run(q) {
		then(s)
	}
}

// lockMetric returns a metric that holds at the router's version, and has locked it for reading.
func (r *Router) lockMetric() *metric {
	for a := r.admission.Load(); ; a = nil {
		if a == nil {
			a = r.graph.metrics.choose(r.graph, r.costs, r.version)
			r.admission.Store(a)
		}
		if a.metric.mu.RLock(); a.era == a.metric.era {
			return a.metric
		}
		a.metric.mu.RUnlock()
	}
}

// begin returns a search that holds a metric still until its end.
func (r *Router) begin() *search {
	s := r.graph.idle.take(r.graph)
	s.metric, s.costs, s.doubts, s.usual = r.whole.lockMetric(), r.costs, r.doubts, r == r.whole || r.followed
	if m := s.metric; m.awaitsLandmarks() {
		m.mu.RUnlock()
		<-m.guided
		s.metric = r.whole.lockMetric()
	}
	return s
}

func (s *search) end() {
	s.byHubs.release()
	s.metric.mu.RUnlock()
	s.metric, s.costs = nil, costs.Table{}
	s.byLandmarks.aim(nil, s.question)
	s.idle.put(s)
}
