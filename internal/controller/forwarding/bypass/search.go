package bypass

import (
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// A way weighs, in order of importance: its flaws, its links' floors, and a number for each pair of switches. The last
// breaks ties alike from wherever a ring is looked at, so that its links agree on it.
const (
	tieBits, floorShift = 10, 18
	flawWeight          = 1 << 51
	// A link that shares a risk with one that has failed may well have failed too.
	unsteadyFlaws, riskFlaws = 1, 2
)

// These bound the links that a search looks at for the cheapest way, and then for the one with the fewest hops.
const looksByCost, looksByHops = 1 << 11, 1 << 16

func weightOf(l plan.Link) uint64 {
	return uint64(l.Floor)<<floorShift | hashOfHop(l.A, l.B)%(1<<tieBits)
}

func hashOfHop(from, to ident.Switch) uint64 { return mix(uint64(from)<<32 | uint64(to)) }

// mix is the finalizer of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// way is the result of a search.
type way struct {
	// arcs is nil if there is none.
	arcs  []arc
	flaws int
	// read has the switches on whose links that depends. It holds until the next search.
	read []ident.Switch
}

// flawsOf counts those of a hop in the bypass for an arc.
func (g *graph) flawsOf(hop, protected arc) (flaws int) {
	if g.grades[hop].unsteady {
		flaws = unsteadyFlaws
	}
	if g.shareRisk(hop, protected) {
		flaws += riskFlaws
	}
	return flaws
}

// scope says which links a search may take.
type scope uint8

const (
	// apart has the open ones that share no risk with the arc.
	apart scope = iota
	// anyOpen is for an arc that has failed.
	anyOpen
	// wired is apart, as if all were open.
	wired
)

// limits is all that narrows a search.
type limits struct {
	within  scope
	shunned []ident.Switch
	leeway  *lawful.Leeway
}

// cheapest finds that bypass for an arc. For a long-haul link that would take a look at the whole region round each
// end, so it gets the one with the fewest hops.
func (p *Planner) cheapest(protected arc, l limits) way {
	found := p.lightest(protected, l, 0, looksByCost)
	if p.sides[0].looks+p.sides[1].looks >= looksByCost {
		if other := p.lightest(protected, l, netfile.MaxCost<<floorShift, looksByHops); other.arcs != nil {
			found = other
		}
	}
	if l.leeway != nil && !l.leeway.Allows(linksOf(found.arcs)) {
		return way{}
	}
	return found
}

// lightest is Dijkstra's method from both ends. Each does as much work as the other, so a spur or a broken ring costs
// no more than its own size. It adds to p.read.
func (p *Planner) lightest(protected arc, l limits, perHop uint64, maxLooks int) way {
	within := l.within
	sides, best, meeting := &p.sides, uint64(math.MaxUint64), protected
	sides[0].start(p.near(protected))
	sides[1].start(p.far(protected))
	for len(sides[0].queue) > 0 && len(sides[1].queue) > 0 && sides[0].queue[0].weight+sides[1].queue[0].weight < best && sides[0].looks+sides[1].looks < maxLooks {
		var back arc
		if sides[1].looks <= sides[0].looks {
			back = 1
		}
		this, other := &sides[back], &sides[1-back]
		sw, from := this.settle()
		for _, link := range p.plan.LinksOf(sw) {
			out := p.arcFrom(sw, link)
			if this.looks++; !p.grades[out^back].open && within != wired || link == protected.link() {
				continue
			}
			flaws, to := p.flawsOf(out^back, protected), p.far(out)
			if flaws >= riskFlaws && within != anyOpen || from.hops == rule.MaxHops || slices.Contains(l.shunned, to) || !l.leeway.MayUse(link) {
				continue
			}
			if within == wired {
				flaws = 0
			}
			next := trail{from.weight + perHop + p.links[link].weight + uint64(flaws)*flawWeight, out, from.hops + 1, true}
			this.reach(to, next)
			if rest := other.trails[to]; rest.reached && int(next.hops)+int(rest.hops) <= rule.MaxHops && lighter(next.weight+rest.weight, out, best, meeting) {
				best, meeting = next.weight+rest.weight, out^back
			}
		}
	}
	for i := range sides {
		if meeting == protected && len(sides[i].queue) == 0 && len(sides[i].settled) < rule.MaxHops {
			p.read = append(p.read, sides[i].settled...) // Nothing beyond them could join the two ends.
			return way{}
		}
	}
	p.read = append(append(p.read, sides[0].settled...), sides[1].settled...)
	if meeting == protected {
		return way{}
	}
	return way{arcs: p.arcsThrough(meeting), flaws: int(best / flawWeight)}
}

// arcsThrough returns the way that the two sides have found to an arc.
func (g *graph) arcsThrough(meeting arc) []arc {
	arcs := []arc{meeting}
	for m := g.sides[0].trails[g.near(meeting)]; m.hops > 0; m = g.sides[0].trails[g.near(m.by)] {
		arcs = append(arcs, m.by)
	}
	slices.Reverse(arcs)
	for m := g.sides[1].trails[g.far(meeting)]; m.hops > 0; m = g.sides[1].trails[g.near(m.by)] {
		arcs = append(arcs, m.by.reverse())
	}
	if len(arcs) > rule.MaxHops { // A search that was cut short may have found a longer way to the meeting since.
		return nil
	}
	return arcs
}

// side is the half of a search that starts at one end.
type side struct {
	trails           []trail
	reached, settled []ident.Switch
	// queue is a binary heap, whose top is never out of date.
	queue []queued
	looks int
}

// trail is the lightest way to a switch so far.
type trail struct {
	weight  uint64
	by      arc
	hops    uint8
	reached bool
}

type queued struct {
	weight uint64
	sw     ident.Switch
}

// lighter prefers the first of equal parallel links.
func lighter(weight uint64, by arc, than uint64, other arc) bool {
	return weight < than || weight == than && by.link() < other.link()
}

func (s *side) start(sw ident.Switch) {
	for _, sw := range s.reached {
		s.trails[sw] = trail{}
	}
	*s = side{trails: s.trails, reached: s.reached[:0], settled: s.settled[:0], queue: s.queue[:0]}
	s.reach(sw, trail{reached: true})
}

func (s *side) reach(sw ident.Switch, m trail) {
	old := s.trails[sw]
	if !old.reached {
		s.reached = append(s.reached, sw)
	} else if !lighter(m.weight, m.by, old.weight, old.by) {
		return
	}
	if s.trails[sw] = m; old.reached && old.weight == m.weight {
		return
	}
	s.queue = append(s.queue, queued{m.weight, sw})
	for q, i := s.queue, len(s.queue)-1; i > 0 && q[i].weight < q[(i-1)/2].weight; i = (i - 1) / 2 {
		q[i], q[(i-1)/2] = q[(i-1)/2], q[i]
	}
}

func (s *side) settle() (ident.Switch, trail) {
	sw := s.queue[0].sw
	s.settled = append(s.settled, sw)
	for s.pop(); len(s.queue) > 0 && s.queue[0].weight != s.trails[s.queue[0].sw].weight; {
		s.pop()
	}
	return sw, s.trails[sw]
}

func (s *side) pop() {
	last := len(s.queue) - 1
	s.queue[0] = s.queue[last]
	s.queue = s.queue[:last]
	for q, i, child := s.queue, 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && q[child+1].weight < q[child].weight {
			child++
		}
		if q[i].weight <= q[child].weight {
			return
		}
		q[i], q[child] = q[child], q[i]
	}
}
