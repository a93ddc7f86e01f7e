package route

import (
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/costs"
)

// question asks for a path from src to dst, through a switch of each of some roles in order.
//
// A node is a switch in one copy of the network. The copies are numbered by the roles that have been
// passed, so nodes below the number of switches are the only ones without a policy.
type question struct {
	src, dst uint32
	via      []Role
}

func (q *question) policy() bool { return len(q.via) > 0 }

func (q *question) target(g *Graph) uint32 { return q.dst + uint32(len(q.via))*g.size() }

// turnsAt reports whether a route that comes to a node meets the next role of its policy there.
func (q *question) turnsAt(g *Graph, node uint32) bool {
	for _, role := range q.via {
		if node < g.size() {
			return g.switches[node].Role == role
		}
		node -= g.size()
	}
	return false
}

// unreached is more than any path weighs, and small enough that a few of them add up without overflow.
const unreached = 1 << 60

// The two halves of a search.
const forward, backward = 0, 1

// label is what a search knows of a node.
type label struct {
	// dist is the weight of the best path found from the source, and of that to the target.
	dist      [2]int64
	potential int64
	verdict   verdict
	touched   bool
}

var blank = label{dist: [2]int64{unreached, unreached}}

// key orders the nodes of one half. It is doubled, since each half takes half of the potential. The two
// keys of a node add up to twice the weight of the path through it, and twice keyBias, so the halves are
// Dijkstra's bidirectional search over reduced weights.
func (l *label) key(half int) int64 { return l.keyAt(half, l.dist[half]) }

func (l *label) keyAt(half int, dist int64) int64 {
	return 2*dist + int64(1-2*half)*l.potential + keyBias
}

// keyBias keeps keys positive.
const keyBias = 64 * costs.Penalty

// frontier holds the nodes that one half has reached, and has yet to expand.
type frontier struct {
	open queue
	// next is the one with the least key, once advance has run.
	next entry
	work int64
}

// search is the working memory of one route search, reused between searches.
type search struct {
	*Graph
	question
	metric *metric
	costs  costs.Table
	doubts doubts
	// usual says that many searches see the network as this one does, so that its work tells how the bounds serve.
	usual       bool
	guide       guide
	unguided    bool
	byLandmarks landmarkGuide
	byHubs      hubGuide

	labels  []label
	touched []uint32
	halves  [2]frontier
	// best is the weight of the lightest whole path found.
	best int64
	// firstKey is the source's, and lastStep the least that an arc into the destination weighs.
	firstKey, lastStep int64
	// Scratch.
	nearer, fresh []uint32
	pending       []uint32
	choices       []choice
}

func newSearch(g *Graph) *search {
	return &search{Graph: g, labels: slices.Repeat([]label{blank}, len(g.switches)*(1+g.mostRoles))}
}

// start forgets the search before.
func (s *search) start(q question, by guide) {
	for _, node := range s.touched {
		s.labels[node] = blank
	}
	s.question, s.touched, s.best = q, s.touched[:0], unreached
	s.guide, s.unguided = by, by == &s.byLandmarks && s.byLandmarks.direct == nil
	for half := range s.halves {
		s.halves[half].open.reset()
		s.halves[half].work = 0
	}
	s.reach(forward, q.src, 0)
}

func (s *search) work() int64 { return s.halves[forward].work + s.halves[backward].work }

// dive is meet with the forward half alone. It gives up, and returns false, after so much work.
func (s *search) dive(limit int64) bool {
	for s.advanceBoth(); s.apart(); s.advance(forward) {
		if s.expand(forward, diveArcs); s.work()+s.byHubs.work > limit {
			return false
		}
	}
	return true
}

func (s *search) advanceBoth() {
	s.reach(backward, s.target(s.Graph), 0)
	s.advance(forward)
	s.advance(backward)
	s.firstKey, s.lastStep = s.halves[forward].next.key, unreached
	for _, a := range s.metric.arcsOf(s.dst) {
		s.lastStep = min(s.lastStep, int64(a.bound()))
	}
}

// apart reports whether a lighter path than the best may yet be found.
func (s *search) apart() bool {
	f, b := s.halves[forward].next.key, s.halves[backward].next.key
	return f+b < s.bestKeys() && max(f, b) < exhausted
}

// meet expands both halves, with equal work, until the best path is the lightest. It leaves every node
// whose key is below that of its half's next expanded.
func (s *search) meet() {
	for s.advanceBoth(); s.apart(); {
		half := forward
		if s.workAfter(backward) < s.workAfter(forward) {
			half = backward
		}
		s.expand(half, allArcs)
		s.advance(half)
	}
}

// workAfter returns the most that a half will have done once it has expanded its next node. So two halves meet at a hub without expanding it.
func (s *search) workAfter(half int) int64 {
	v, _ := s.place(s.halves[half].next.node)
	return s.halves[half].work + reachWork*int64(s.firstArc[v+1]-s.firstArc[v])
}

// bestKeys returns what the two keys of a node on the best path add up to.
func (s *search) bestKeys() int64 { return 2*s.best + 2*keyBias }

// exhausted is the next key of a half that has no node left.
const exhausted = 2 * unreached

// advance takes a half's next node from its queue.
func (s *search) advance(half int) {
	half &= 1
	f := &s.halves[half]
	for next, ok := f.open.pop(); ok; next, ok = f.open.pop() {
		if f.next = next; next.key == s.labels[next.node].key(half) {
			v, _ := s.place(next.node)
			prefetchArcs(s.metric.arcsOf(v))
			return
		}
	}
	f.next.key = exhausted
}

// A dive follows a node's arcs a few at a time, since the first to keep the key is nearly always right.
const diveArcs, allArcs = 8, math.MaxInt32

// expand follows some arcs of a half's next node, and queues the node again if it has more.
func (s *search) expand(half int, some uint32) {
	half &= 1
	f, n := &s.halves[half], s.size()
	node := f.next.node
	dist := s.labels[node].dist[half]
	v, base := s.place(node)
	if half == forward && s.turnsAt(s.Graph, node) {
		s.reach(forward, node+n, dist)
		return
	}
	if half == backward && base > 0 && s.turnsAt(s.Graph, node-n) {
		s.reach(backward, node-n, dist)
	}
	first, end := s.firstArc[v]+f.next.done, s.firstArc[v+1]
	// Each turn takes more, so that a node with no such arc needs few.
	if some += f.next.done; end-first > some+some/2 {
		end = first + some
		f.open.push(entry{f.next.key, node, f.next.done + some})
	}
	arcs, labels := s.metric.arcs[first:end], s.labels[base:]
	s.nearer = slices.Grow(s.nearer[:0], len(arcs))
	nearer := findNearer(s.nearer[:len(arcs)], arcs, labels, half, dist)
	if s.unguided && s.best < unreached {
		nearer = s.keepHopeful(nearer, arcs, labels, half, dist)
	}
	f.work += int64(len(arcs) + reachWork*len(nearer))
	fresh := s.fresh[:0]
	for _, i := range nearer {
		if to := arcs[i].to; !labels[to].touched {
			labels[to].touched, fresh, s.touched = true, append(fresh, to), append(s.touched, base+to)
		}
	}
	s.fresh = fresh
	s.guide.potentials(labels, fresh, int(base/n))
	// Of equal keys the last goes first, and that should be the lowest link.
	for _, i := range slices.Backward(nearer) {
		a := arcs[i]
		if l, d := &labels[a.to], dist+s.weigh(first+i, a); d < l.dist[half] {
			l.dist[half], s.best = d, min(s.best, d+l.dist[1-half])
			f.open.push(entry{key: l.keyAt(half, d), node: base + a.to})
		}
	}
}

// keepHopeful leaves out the arcs by which no path can be as light as the best. Without potentials, the
// other half's next key tells how far it has been.
func (s *search) keepHopeful(nearer []uint32, arcs []arc, labels []label, half int, dist int64) []uint32 {
	other, kept := (1-half)&1, 0
	radius, spare := (s.halves[other].next.key-keyBias)/2, s.best-dist
	for _, i := range nearer {
		nearer[kept] = i
		kept += 1 - int(uint64(spare-int64(arcs[i].bound())-min(radius, labels[arcs[i].to].dist[other]))>>63)
	}
	return nearer[:kept]
}

// findNearer lists, in room, the arcs that may bring their neighbours nearer. It has no branch to mispredict.
func findNearer(room []uint32, arcs []arc, labels []label, half int, dist int64) []uint32 {
	found := 0
	for i, a := range arcs {
		room[found] = uint32(i)
		found += int(uint64(dist+int64(a.bound())-labels[a.to].dist[half&1]) >> 63)
	}
	return room[:found]
}

// place returns a node's switch, and the first node of its copy of the network.
func (s *search) place(node uint32) (v, base uint32) {
	for n := s.size(); node-base >= n; {
		base += n
	}
	return node - base, base
}

// weigh returns an arc's weight at the search's version, or unreached.
func (s *search) weigh(i uint32, a arc) int64 {
	if a.least&inexact == 0 && !s.doubts.has(i) {
		return int64(a.least)
	}
	weight, _ := s.lightest(i, s.costs)
	return weight
}

func (s *search) label(node uint32) *label {
	l := &s.labels[node]
	if !l.touched {
		v, base := s.place(node)
		l.touched, s.touched, s.fresh = true, append(s.touched, node), append(s.fresh[:0], v)
		s.guide.potentials(s.labels[base:], s.fresh, int(base/s.size()))
	}
	return l
}

func (s *search) reach(half int, node uint32, dist int64) {
	half &= 1
	if dist >= s.labels[node].dist[half] {
		return
	}
	l := s.label(node)
	l.dist[half], s.best = dist, min(s.best, dist+l.dist[1-half])
	s.halves[half].open.push(entry{key: l.key(half), node: node})
}

// flood finds the distance from the source to every node.
func (s *search) flood() {
	for s.advance(forward); s.halves[forward].next.key < exhausted; s.advance(forward) {
		s.expand(forward, allArcs)
	}
}
