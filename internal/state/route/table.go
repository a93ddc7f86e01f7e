package route

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/costs"
)

// Entry is what a switch does with the packets for one destination.
type Entry struct {
	// Reachable says that the destination can be reached, policies aside. Transit is then the way on for
	// a packet whose segment ends there, unless that is this switch.
	Reachable bool
	Transit   Step
	// Found says that a packet that starts at this switch has a route. Hop is then its first hop.
	Found bool
	Hop   Hop
	Cost  uint64
	// Waypoints has the switches of a policy of several roles, in order.
	Waypoints []uint32
}

// Table returns a switch's entry for every destination, by id.
func (r *Router) Table(sw uint32) []Entry {
	g := r.graph
	plain, byRoles := r.treeFrom(question{src: sw}), map[string][]branch{}
	table := make([]Entry, len(g.switches))
	for dst := range uint32(len(table)) {
		e, b := &table[dst], plain[dst]
		if e.Reachable = b.reached; b.reached {
			e.Transit = b.first
		}
		hop := Hop{Target: dst}
		if roles, covered := g.Policy(sw, dst); covered {
			if byRoles[string(roles)] == nil {
				byRoles[string(roles)] = r.treeFrom(question{src: sw, via: roles})[len(roles)*len(table):]
			}
			if b = byRoles[string(roles)][dst]; len(roles) > 1 {
				e.Waypoints = b.waypoints
			}
			hop = aim(b.waypoints, 0, sw, dst)
		}
		if b.reached {
			hop.Arrived, hop.Step, hop.Unvouched = b.weight == 0, b.first, b.weight >= costs.Penalty
			e.Found, e.Hop, e.Cost = true, hop, uint64(b.weight%costs.Penalty)
		}
	}
	return table
}

// branch describes the route from the root of a tree to one node.
type branch struct {
	weight    int64
	first     Step
	waypoints []uint32
	reached   bool
}

// treeFrom finds the routes from a question's source to every node. The rule for ties picks the path
// whose links come first in dictionary order, which is the one by which a depth-first walk of the
// lightest paths, lowest link first, comes to a node.
func (r *Router) treeFrom(q question) []branch {
	s := r.begin()
	defer s.end()
	s.goAlone()
	s.byLandmarks.aim(nil, q)
	s.start(q, &s.byLandmarks)
	s.flood()
	tree := make([]branch, len(s.labels))
	s.grow(tree, q.src, branch{reached: true})
	return tree
}

func (s *search) grow(tree []branch, node uint32, b branch) {
	if tree[node].reached || b.weight != s.labels[node].dist[forward] {
		return
	}
	v, base := s.place(node)
	if tree[node] = b; s.turnsAt(s.Graph, node) {
		b.waypoints = append(slices.Clip(b.waypoints), v)
		s.grow(tree, node+s.size(), b)
		return
	}
	mine := len(s.choices)
	for i, a := range s.metric.arcsOf(v) {
		if dist := s.labels[base+a.to].dist[forward]; b.weight+int64(a.bound()) <= dist {
			if c := s.along(s.firstArc[v]+uint32(i), b.weight); c.dist == dist && dist < unreached {
				s.choices = append(s.choices, c)
			}
		}
	}
	slices.SortFunc(s.choices[mine:], func(a, b choice) int { return a.compare(b.Step) })
	for _, c := range s.choices[mine:] {
		next := b
		if next.weight = c.dist; b.weight == 0 {
			next.first = c.Step
		}
		s.grow(tree, base+c.Next, next)
	}
	s.choices = s.choices[:mine]
}

func (s Step) compare(o Step) int { return cmp.Compare(s.Link, o.Link) }

// goAlone moves a long search to a copy of its metric's arcs, so that it keeps no newer version waiting.
func (s *search) goAlone() {
	own := &metric{graph: s.Graph, arcs: slices.Clone(s.metric.arcs)}
	own.mu.RLock()
	s.metric.mu.RUnlock()
	s.metric = own
}
