package route

import (
	"math"
	"runtime"
	"slices"
)

// question asks for a path from src to dst; under a policy, through a switch with the role via.
type question struct {
	src, dst uint32
	via      Role
	policy   bool
}

// A node is a switch in one copy of the network. Nodes below len(switches)
// are the copy before the waypoint, which is the only one without a policy.
func (q question) targetNode(g *Graph) uint32 {
	if q.policy {
		return q.dst + uint32(len(g.switches))
	}
	return q.dst
}

func (q question) nodes(g *Graph) int {
	if q.policy {
		return 2 * len(g.switches)
	}
	return len(g.switches)
}

// turnsAt reports whether a route that comes to a node meets its policy there.
func (q question) turnsAt(g *Graph, node uint32) bool {
	return q.policy && int(node) < len(g.switches) && g.switches[node].Role == q.via
}

// label is what a search knows of a node.
type label struct {
	dist  uint64 // cost of the best path found from here to the target, or unreached
	link  uint32 // the lowest link that starts such a path
	bound uint32 // lower bound of the cost from the source to here
	round uint32 // the label is valid only in this round
}

// search is the working memory of one route search, reused between searches.
type search struct {
	labels   []label
	round    uint32
	open     queue
	estimate estimate
	// obstacles are the links that were dearer than their floor, where that mattered.
	obstacles []priced

	byLandmarks landmarkEstimate
	byHubs      *hubEstimate
	byTrunks    trunkEstimate
}

// estimate gives a lower bound of the cost from a search's source to a node.
// Along a link it changes by no more than the link's cost.
type estimate interface{ to(node uint32) uint32 }

const (
	unreached = math.MaxUint64
	// settle marks an entry whose node has been reached, and is yet to be expanded.
	settle = math.MaxUint32
)

// run labels every node that lies on a cheapest path, and reports whether there is a path.
func (s *search) run(r *Router, q question) bool {
	g := r.graph
	s.obstacles = s.obstacles[:0]
	s.start(g, q, s.aim(g, q))
	n := uint32(len(g.switches))
	cheapest := uint64(unreached)
	// Nodes that tie with the cheapest path are expanded too: one may offer a lower link.
	for expanded := uint32(0); len(s.open) > 0 && s.open[0].key <= cheapest; {
		next := s.open.pop()
		l := s.labels[next.node]
		dist := next.key - uint64(l.bound)
		switch {
		case dist > l.dist:
			continue
		case next.by != settle:
			s.cross(r, next, dist-uint64(g.bundles[next.by].floor))
			continue
		case next.node == q.src:
			cheapest = dist
			continue
		}
		if expanded++; expanded >= suspectAfter && r.hopeless(q, expanded) {
			return false
		}
		if expanded == misledAfter && s.startWithTrunks(r, q) {
			cheapest = unreached
			continue
		}
		v, base := next.node, uint32(0)
		if v >= n {
			v, base = v-n, n
			if g.switches[v].Role == q.via {
				s.reach(v, dist, 0)
			}
		}
		s.warm(g.bundlesOf(v), base)
		s.expand(g, v, base, dist)
	}
	return cheapest != unreached
}

func (s *search) start(g *Graph, q question, by estimate) {
	if s.round++; s.round == 0 {
		clear(s.labels)
		s.round = 1
	}
	s.open, s.estimate = s.open[:0], by
	s.reach(q.targetNode(g), 0, 0)
}

// startWithTrunks starts again if some trunks are not at their floor. The new bounds rest on those, so they
// are obstacles too.
func (s *search) startWithTrunks(r *Router, q question) bool {
	b, met := r.graph.backbone(), len(s.obstacles)
	if b == nil {
		return false
	}
	if s.obstacles = b.raised(s.obstacles, r.costs); len(s.obstacles) == met {
		return false
	}
	s.obstacles = slices.Delete(s.obstacles, 0, met)
	s.byTrunks.aim(r, q, s.estimate)
	s.start(r.graph, q, &s.byTrunks)
	return true
}

// aim returns the best estimate that the graph has so far.
func (s *search) aim(g *Graph, q question) estimate {
	landmarks, waypoints := g.plain, []uint32(nil)
	if q.policy {
		landmarks, waypoints = g.via[q.via], g.withRole[q.via]
	}
	h := g.hubs.Load()
	if h == nil || len(waypoints) > maxHubWaypoints {
		s.byLandmarks.aim(landmarks(), q.src)
		return &s.byLandmarks
	}
	if s.byHubs == nil {
		s.byHubs = newHubEstimate(*h)
	}
	s.byHubs.aim(q.src, waypoints)
	return s.byHubs
}

// warm reads what expand is about to need. Expand would wait for each cache miss in turn, as its
// branches depend on them; here they overlap.
func (s *search) warm(bundles []bundle, base uint32) {
	if s.byHubs == nil {
		return
	}
	const hubsPerLine = 8
	var sum uint32
	for _, b := range bundles {
		sum += s.labels[base+b.to].round + uint32(len(s.byHubs.hubs[b.to]))
	}
	for _, b := range bundles {
		if list := s.byHubs.hubs[b.to]; s.labels[base+b.to].round != s.round {
			for i := 0; i < len(list); i += hubsPerLine {
				sum += list[i].rank
			}
		}
	}
	runtime.KeepAlive(sum)
}

// expand queues the bundles of a node at cost dist from the target, each at its floor.
func (s *search) expand(g *Graph, v, base uint32, dist uint64) {
	for i, b := range g.bundlesOf(v) {
		if l, least := s.label(base+b.to), dist+uint64(b.floor); least <= l.dist {
			s.open.push(entry{least + uint64(l.bound), base + b.to, g.first[v] + uint32(i)})
		}
	}
}

// cross takes the best usable link of a queued bundle, whose near end is at cost dist from the target.
func (s *search) cross(r *Router, e entry, dist uint64) {
	best := priced{}
	beats := func(link uint32, cost uint64) bool {
		return best.cost == 0 || cost < best.cost || cost == best.cost && link < best.link
	}
	for _, a := range r.graph.arcsIn(e.by, e.by+1) {
		if !beats(a.link, uint64(a.floor)) {
			break
		}
		p := priced{a.link, r.costs.Weight(a.link)}
		if p.cost != uint64(a.floor) {
			s.obstacles = append(s.obstacles, p)
		}
		if p.cost != 0 && beats(p.link, p.cost) {
			best = p
		}
	}
	if best.cost != 0 {
		s.reach(e.node, dist+best.cost, best.link)
	}
}

func (s *search) label(node uint32) *label {
	l := &s.labels[node]
	if l.round != s.round {
		*l = label{dist: unreached, bound: s.estimate.to(node), round: s.round}
	}
	return l
}

func (s *search) reach(node uint32, dist uint64, link uint32) {
	if l := s.label(node); dist < l.dist {
		l.dist, l.link = dist, link
		s.open.push(entry{dist + uint64(l.bound), node, settle})
	} else if dist == l.dist {
		l.link = min(l.link, link)
	}
}

// trace follows the labels of a finished search from the source.
func (s *search) trace(g *Graph, q question) Route {
	const usualHops = 16
	route := Route{
		Cost:     s.labels[q.src].dist,
		Switches: append(make([]uint32, 0, usualHops), q.src),
		Links:    make([]uint32, 0, usualHops),
		Waypoint: NoWaypoint,
	}
	target := q.targetNode(g)
	for v, base := q.src, uint32(0); base+v != target; {
		if q.policy && base == 0 && g.switches[v].Role == q.via {
			route.Waypoint, base = len(route.Links), uint32(len(g.switches))
			continue
		}
		link := s.labels[base+v].link
		v = g.across(link, v)
		route.Links, route.Switches = append(route.Links, link), append(route.Switches, v)
	}
	return route
}
