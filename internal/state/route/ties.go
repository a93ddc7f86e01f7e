package route

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/costs"
)

// The search stops as soon as it knows the route's weight, and may by then have seen only one of many
// equal paths. The rule wants the one whose links come first in dictionary order. So a depth-first walk
// from the source tries the lowest link first, and takes only steps that the search has not ruled out.
// Where the bounds are exact it never turns back, and it never enters a node twice.

// verdict says whether a node lies on a lightest path.
type verdict uint8

const (
	unknown verdict = iota
	// promising nodes lie on a lightest path from the source to where the forward half stopped, at a
	// place from which the target may be near enough.
	promising
	onPath
	offPath
)

// choice is a step that may lie on a lightest path, and the weight of the path up to its end.
type choice struct {
	Step
	dist int64
}

// mayLead reports whether a path that comes to a node at that weight could be a lightest one.
func (s *search) mayLead(l *label, dist int64) bool {
	return dist <= l.dist[forward] && l.keyAt(forward, dist)+min(l.key(backward), s.halves[backward].next.key) <= s.bestKeys()
}

// behind reports whether the forward half has certainly expanded a node.
func (s *search) behind(l *label) bool { return l.key(forward) < s.halves[forward].next.key }

// markPromising spares the walk most of the nodes that the forward half has expanded.
func (s *search) markPromising() {
	if s.halves[forward].next.key == s.firstKey {
		return
	}
	pending := s.pending[:0]
	for _, node := range s.touched {
		l := &s.labels[node]
		if dist := l.dist[forward]; dist+l.dist[backward] == s.best || dist < unreached && !s.behind(l) && s.mayLead(l, dist) {
			l.verdict, pending = promising, append(pending, node)
		}
	}
	mark := func(node uint32) {
		if l := &s.labels[node]; l.verdict == unknown {
			l.verdict, pending = promising, append(pending, node)
		}
	}
	for len(pending) > 0 {
		node := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		dist := s.labels[node].dist[forward]
		v, base := s.place(node)
		if before := node - s.size(); base > 0 && s.turnsAt(s.Graph, before) && s.labels[before].dist[forward] == dist {
			mark(before)
		}
		for i, a := range s.metric.arcsOf(v) {
			if before := s.labels[base+a.to].dist[forward]; before+int64(a.bound()) <= dist && before+s.weigh(s.firstArc[v]+uint32(i), a) == dist {
				mark(base + a.to)
			}
		}
	}
	s.pending = pending
}

// consider returns the step along an arc, unless the search has ruled it out for a path that has come
// to the arc's node at that weight.
func (s *search) consider(i, base uint32, dist int64) (c choice, ok bool) {
	a := s.metric.arcs[i]
	next, least := &s.labels[base+a.to], dist+int64(a.bound())
	if least > next.dist[forward] || least+s.lastStep > s.best && a.to != s.dst {
		return c, false
	}
	if s.label(base + a.to); next.verdict == offPath || next.verdict == unknown && s.behind(next) || !s.mayLead(next, least) {
		return c, false
	}
	c = s.along(i, dist)
	return c, c.dist < unreached && s.mayLead(next, c.dist)
}

// along returns the step along an arc's lightest link, for a path that has that weight so far.
func (s *search) along(i uint32, dist int64) choice {
	a, links := s.metric.arcs[i], s.linksIn(i, i+1)
	if len(links) == 1 {
		return choice{Step{links[0], a.to}, dist + s.weigh(i, a)}
	}
	weight, link := s.lightest(i, s.costs)
	return choice{Step{link, a.to}, dist + weight}
}

// walkOn tries the steps from a node by rising link, and returns the first that leads on. It looks at no
// more arcs than it must, as each may cost a bound.
func (s *search) walkOn(node uint32, dist int64, found *Route) (Step, bool) {
	v, base := s.place(node)
	mine, end := len(s.choices), s.firstArc[v+1]
	// Keys never fall along a path. So once the forward key is too high, only what the backward half has reached can lead on.
	mayStray := s.labels[node].keyAt(forward, dist)+s.halves[backward].next.key <= s.bestKeys()
	for i := s.firstArc[v]; i < end; i++ {
		if a := s.metric.arcs[i]; mayStray || dist+int64(a.bound())+s.labels[base+a.to].dist[backward] <= s.best {
			if c, ok := s.consider(i, base, dist); ok {
				s.choices = append(s.choices, c)
				slices.SortFunc(s.choices[mine:], func(a, b choice) int { return b.compare(a.Step) })
			}
		}
		// An arc's lightest link need not be its lowest, so a step may have to wait for later arcs.
		for last := len(s.choices) - 1; last >= mine && (i+1 == end || s.choices[last].Link < s.lowestLink(i+1)); last-- {
			c := s.choices[last]
			if s.choices = s.choices[:last]; s.walk(base+c.Next, c.dist, found) {
				s.choices = s.choices[:mine]
				return c.Step, true
			}
		}
	}
	return Step{}, false
}

// walk reports whether a lightest path leads on from a node, which it has come to at that weight. It
// appends the rule's path from there to found, last step first, as far as a node that it has walked before.
func (s *search) walk(node uint32, dist int64, found *Route) bool {
	l := s.label(node)
	if l.verdict >= onPath {
		return l.verdict == onPath
	}
	if node == s.target(s.Graph) {
		return dist == s.best
	}
	leads := false
	if s.turnsAt(s.Graph, node) {
		if leads = s.mayLead(s.label(node+s.size()), dist) && s.walk(node+s.size(), dist, found); leads && node < s.size() {
			found.Waypoint = len(found.Links)
		} else if leads {
			found.Further = slices.Insert(found.Further, 0, len(found.Links))
		}
	} else if step, ok := s.walkOn(node, dist, found); ok {
		leads, found.Links, found.Switches = true, append(found.Links, step.Link), append(found.Switches, step.Next)
	}
	if l.verdict = offPath; leads {
		l.verdict = onPath
	}
	return leads
}

// route returns the rule's route, once meet has found that there is one.
func (s *search) route() Route {
	const usualHops = 24
	both := make([]uint32, 2*usualHops)
	found := Route{Cost: uint64(s.best % costs.Penalty), Switches: both[:0:usualHops], Links: both[usualHops:usualHops], Waypoint: NoWaypoint}
	s.markPromising()
	s.walk(s.src, 0, &found)
	found.Switches = append(found.Switches, s.src)
	slices.Reverse(found.Switches)
	slices.Reverse(found.Links)
	if s.policy() {
		found.Waypoint = len(found.Links) - found.Waypoint
	}
	for i, left := range found.Further {
		found.Further[i] = len(found.Links) - left
	}
	for i, link := range found.Links {
		if s.best >= costs.Penalty && s.costs.Unvouched(link) {
			found.Unvouched = append(found.Unvouched, uint32(i))
		}
	}
	return found
}

// equalSteps returns every step from the source that starts a lightest path, once meet has found one.
func (s *search) equalSteps() (steps []Step) {
	s.markPromising()
	for arc := s.firstArc[s.src]; arc < s.firstArc[s.src+1]; arc++ {
		c, ok := s.consider(arc, 0, 0)
		if !ok || !s.walk(c.Next, c.dist, new(Route)) {
			continue
		}
		for _, link := range s.linksIn(arc, arc+1) {
			if int64(s.costs.Weight(link)) == c.dist {
				steps = append(steps, Step{link, c.Next})
			}
		}
	}
	slices.SortFunc(steps, Step.compare)
	return steps
}
