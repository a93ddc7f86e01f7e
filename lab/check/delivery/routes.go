package delivery

import (
	"container/heap"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// countOffRoute counts the services that work, and have a route that is cheaper than their way, or are lines with two paths.
func (r *replay) countOffRoute() int {
	atlas, byEnds := r.newAtlas(), map[[2]terminal][]*service{}
	for _, s := range r.services {
		if len(s.waypoints) > 0 {
			byEnds[s.terminals()] = append(byEnds[s.terminals()], s)
		}
	}
	var off atomic.Int64
	var wg sync.WaitGroup
	for share := range slices.Chunk(r.services, len(r.services)/runtime.GOMAXPROCS(0)+1) {
		wg.Go(func() {
			search := search{fibres: r.fibres, atlas: atlas}
			for _, s := range share {
				if cost, lit := r.costOf(s.path); s.works && r.hasRoute(s) && (!lit || search.beats(s.terms, cost, nil) && !search.follows(s, cost, byEnds) && r.fitsCheaper(s, cost) || s.isParted()) {
					off.Add(1)
				}
			}
		})
	}
	wg.Wait()
	return int(off.Load())
}

// terminal is where a service meets its customer.
type terminal struct {
	sw int
	circuit
}

func (t *terms) terminals() [2]terminal { return [2]terminal{{t.from, t.in}, {t.to, t.out.circuit}} }

// follows reports whether a service that has a reverse takes the cheapest way by the waypoints of another between its ends,
// which has them for a reason: they are on its route, or it has constraints.
func (s *search) follows(own *service, cost uint64, byEnds map[[2]terminal][]*service) bool {
	ends := own.terminals()
	back := byEnds[[2]terminal{ends[1], ends[0]}]
	within := func(a, b *service) bool {
		return !slices.ContainsFunc(a.waypoints, func(sw int) bool { return !slices.Contains(b.waypoints, sw) })
	}
	leads := func(o *service) bool {
		if o == own || !within(own, o) && !within(o, own) {
			return false
		}
		paid, lit := s.costOf(o.path)
		return o.Constraints != netfile.Constraints{} || within(own, o) && lit && !s.beats(o.terms, paid, nil)
	}
	return len(own.waypoints) > 0 && len(back) > 0 && !s.beats(own.terms, cost, own.waypoints) && (slices.ContainsFunc(back, leads) || slices.ContainsFunc(byEnds[ends], leads))
}

// costOf returns the most that a packet pays for a path. That is not lit if it needs a backup.
func (f *fibres) costOf(path []turn) (cost uint64, lit bool) {
	for _, t := range path {
		var dearest uint32
		for _, link := range t.members {
			if f.truth.Up(link) {
				dearest = max(dearest, f.truth.Cost(link))
			}
		}
		if dearest == 0 {
			return 0, false
		}
		cost += uint64(dearest)
	}
	return cost, true
}

// road is a usable link from one end, or the cheapest way through switches that are set aside.
type road struct {
	to   int
	cost uint64
}

// atlas is the network, with the switches of few neighbours set aside one by one. Their neighbours are joined in their stead, so
// rings and spurs shrink to nothing. One that is set aside has roads only to those that were left then.
type atlas struct {
	roads [][]road
	aside []bool
}

// maxNeighbours is the most that a switch which is set aside may have.
const maxNeighbours = 8

func (r *replay) newAtlas() *atlas {
	switches := r.network.Switches
	a := &atlas{make([][]road, len(switches)), make([]bool, len(switches))}
	for sw := range switches {
		for _, link := range r.truth.LinksOf(sw) {
			if r.usable[link] {
				a.join(sw, road{r.across(sw, link), uint64(r.truth.Cost(link))})
			}
		}
	}
	named := map[netfile.Role]bool{}
	for _, via := range r.policies {
		for _, role := range via.List() {
			named[role] = true
		}
	}
	for most := 1; most <= maxNeighbours; {
		more := false
		for sw := range switches {
			if !a.aside[sw] && len(a.roads[sw]) <= most && !named[switches[sw].Role] {
				a.setAside(sw)
				more = true
			}
		}
		if !more {
			most++
		}
	}
	return a
}

func (a *atlas) join(from int, r road) {
	if i := slices.IndexFunc(a.roads[from], func(old road) bool { return old.to == r.to }); i >= 0 {
		a.roads[from][i].cost = min(a.roads[from][i].cost, r.cost)
	} else if from != r.to {
		a.roads[from] = append(a.roads[from], r)
	}
}

func (a *atlas) setAside(sw int) {
	a.aside[sw] = true
	for _, in := range a.roads[sw] {
		a.roads[in.to] = slices.DeleteFunc(a.roads[in.to], func(r road) bool { return r.to == sw })
		for _, out := range a.roads[sw] {
			a.join(in.to, road{out.to, in.cost + out.cost})
		}
	}
}

// search climbs from both ends to the switches that are not set aside, and is Dijkstra's among those.
// A place is a switch, and how many of the policy's roles lie before it.
type search struct {
	*fibres
	*atlas
	sides [2]side
}

type side struct {
	// reach has 1 more than the cost to each place, or 0. Those that are not 0 are in seen.
	reach []uint64
	seen  []int
	// climb has the visits to switches that are set aside, and queue the others.
	climb []visit
	queue queue
}

type visit struct {
	place int
	cost  uint64
}

// queue is a heap, the cheapest first.
type queue []visit

func (q *queue) Len() int           { return len(*q) }
func (q *queue) Less(i, j int) bool { return (*q)[i].cost < (*q)[j].cost }
func (q *queue) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *queue) Push(v any)         { *q = append(*q, v.(visit)) }

// Pop returns nil, to spare an allocation. Read the first visit before.
func (q *queue) Pop() any {
	*q = (*q)[:len(*q)-1]
	return nil
}

// beats reports whether some route between a service's ends, through its roles, costs less than a bound. Its waypoints are among some, unless those are nil.
func (s *search) beats(t *terms, bound uint64, among []int) (found bool) {
	switches, roles := len(s.roads), t.via.List()
	for i := range s.sides {
		side := &s.sides[i]
		for _, place := range side.seen {
			side.reach[place] = 0
		}
		side.seen, side.climb, side.queue = side.seen[:0], side.climb[:0], side.queue[:0]
		side.reach = append(side.reach, make([]uint64, max(0, switches*(len(roles)+1)-len(side.reach)))...)
	}
	offer := func(i, passed, sw int, cost uint64) {
		side, place := &s.sides[i], passed*switches+sw
		if known := side.reach[place]; cost >= bound || known != 0 && known-1 <= cost {
			return
		}
		if side.reach[place], side.seen = cost+1, append(side.seen, place); s.aside[sw] {
			side.climb = append(side.climb, visit{place, cost})
		} else {
			side.queue = append(side.queue, visit{place, cost})
			heap.Fix(&side.queue, len(side.queue)-1)
		}
		rest := s.sides[1-i].reach[place]
		found = found || rest != 0 && cost+rest-1 < bound
	}
	leave := func(i int, v visit) {
		if s.sides[i].reach[v.place] != v.cost+1 {
			return
		}
		passed, sw := v.place/switches, v.place%switches
		if next := passed - i; next >= 0 && next < len(roles) && s.network.Switches[sw].Role == roles[next] && (among == nil || slices.Contains(among, sw)) {
			offer(i, passed+1-2*i, sw, v.cost)
		}
		for _, road := range s.roads[sw] {
			offer(i, passed, road.to, v.cost+road.cost)
		}
	}
	for i, sw := range [...]int{t.from, t.to} {
		offer(i, i*len(roles), sw, 0)
		for k := 0; k < len(s.sides[i].climb); k++ {
			leave(i, s.sides[i].climb[k])
		}
	}
	for a, b := &s.sides[0].queue, &s.sides[1].queue; !found && len(*a) > 0 && len(*b) > 0 && (*a)[0].cost+(*b)[0].cost < bound; {
		i := 0
		if len(*b) < len(*a) {
			i = 1
		}
		v := s.sides[i].queue[0]
		heap.Pop(&s.sides[i].queue)
		leave(i, v)
	}
	return found
}
