package route

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/costs"
)

// descent is the working memory of one question to a hierarchy, or of one derivation of its weights.
type descent struct {
	// The first layer has the ways to the target, and each next those through one more waypoint.
	layers []layer
	// stale has a bit for each rank whose shortcuts are to be weighed again.
	stale []uint64
	// Scratch for weigh.
	spans []span
	place []uint32
}

func (d *descent) spoil(v uint32) { d.stale[v/64] |= 1 << (v % 64) }

func (d *descent) spoiled(v uint32) bool { return d.stale[v/64]>>(v%64)&1 != 0 }

func (w *weights) take() (d *descent) {
	select {
	case d = <-w.idle:
	default:
		n := len(w.rank)
		d = &descent{layers: make([]layer, 1+w.graph.mostRoles), stale: make([]uint64, n/64+1), place: make([]uint32, n)}
		for i := range d.layers {
			d.layers[i].ways = slices.Repeat([]way{{dist: unreached}}, n)
		}
	}
	for i := range d.layers {
		d.layers[i].weights = w
	}
	return d
}

func (w *weights) put(d *descent) {
	for i := range d.layers {
		d.layers[i].clear()
	}
	select {
	case w.idle <- d:
	default:
	}
}

// way is a switch's distance, and the lowest link that starts a falling path so light, or noLink.
type way struct {
	dist int64
	link uint32
	// exact says that paths by higher ranks have been counted too.
	exact bool
}

const noLink = ^uint32(0)

func (w *way) offer(dist int64, link uint32) {
	if dist <= w.dist && (dist < w.dist || link < w.link) {
		w.dist, w.link = dist, link
	}
}

// layer has, by rank, the ways to some targets: at first those by paths that only fall, and then, as they are asked for, the true ones.
type layer struct {
	*weights
	ways    []way
	touched []uint32
}

func (l *layer) clear() {
	for _, v := range l.touched {
		l.ways[v] = way{dist: unreached}
	}
	l.weights, l.touched = nil, l.touched[:0]
}

// aim makes a switch the only target.
func (l *layer) aim(sw uint32) {
	l.ways[l.rank[sw]].dist = 0
	for up := l.rank[sw : sw+1]; len(up) > 0; up = l.heads(up[0]) {
		l.raise(up[0])
	}
}

// aimThrough makes the switches of a role the targets, each at its distance in a later layer.
func (l *layer) aimThrough(role Role, later *layer) {
	over := l.overWaypoints[role]
	later.touched = append(later.touched, over...)
	for _, v := range slices.Backward(over) {
		later.lower(v)
	}
	for _, w := range l.graph.waypoints[role] {
		l.ways[l.rank[w]].dist = later.ways[l.rank[w]].dist
	}
	for _, v := range over {
		l.raise(v)
	}
}

// raise passes a rank's distance up. The targets and their ancestors must all be raised, in order, before any way is asked for.
func (l *layer) raise(v uint32) {
	heads, all := l.heads(v), l.ways
	dist, spans := all[v].dist, l.spans(v)[:len(heads)]
	for i, u := range heads {
		all[u].offer(dist+spans[i].weight, spans[i].down)
	}
	l.touched = append(l.touched, v)
}

// from returns a switch's distance, or unreached.
func (l *layer) from(sw uint32) int64 {
	known := len(l.touched)
	for up := l.rank[sw : sw+1]; len(up) > 0 && !l.ways[up[0]].exact; up = l.heads(up[0]) {
		l.touched = append(l.touched, up[0])
	}
	for _, v := range slices.Backward(l.touched[known:]) {
		l.lower(v)
	}
	return l.ways[l.rank[sw]].dist
}

// lower makes a rank's way exact, given that those of its ancestors are.
func (l *layer) lower(v uint32) {
	heads, all := l.heads(v), l.ways
	falling, spans := all[v], l.spans(v)[:len(heads)]
	dist := falling.dist
	for i, u := range heads {
		dist = min(dist, all[u].dist+spans[i].weight)
	}
	if dist < falling.dist {
		falling.link = noLink
	}
	all[v] = way{dist, falling.link, true}
}

// firstLink returns the lowest link that starts a lightest path from a rank whose way is exact.
func (l *layer) firstLink(v uint32) uint32 {
	best, spans := l.ways[v], l.spans(v)
	for i, u := range l.heads(v) {
		best.offer(l.ways[u].dist+spans[i].weight, spans[i].up)
	}
	return best.link
}

// walk extends a route, each time by the lowest link that loses nothing, until it has arrived.
func (l *layer) walk(r *Route, arrived func(sw uint32) bool) {
	at := r.Switches[len(r.Links)]
	for left := l.from(at); !arrived(at); {
		link := l.firstLink(l.rank[at])
		at ^= l.bothEnds[link]
		rest := l.from(at)
		if left-rest >= costs.Penalty {
			r.Unvouched = append(r.Unvouched, uint32(len(r.Links)))
		}
		r.Switches, r.Links, left = append(r.Switches, at), append(r.Links, link), rest
	}
}

func (w *weights) find(q question) (Route, bool) {
	d := w.take()
	defer w.put(d)
	after := &d.layers[0]
	after.aim(q.dst)
	weight := after.from(q.src)
	for i := 1; i <= len(q.via) && weight < unreached; i++ {
		d.layers[i].aimThrough(q.via[len(q.via)-i], &d.layers[i-1])
		weight = d.layers[i].from(q.src)
	}
	if weight == unreached {
		return Route{}, false
	}
	const usualHops = 24
	found := Route{Cost: uint64(weight % costs.Penalty), Switches: append(make([]uint32, 0, usualHops), q.src), Links: make([]uint32, 0, usualHops), Waypoint: NoWaypoint}
	for i, role := range q.via {
		if d.layers[len(q.via)-i].walk(&found, func(sw uint32) bool { return w.graph.switches[sw].Role == role }); i == 0 {
			found.Waypoint = len(found.Links)
		} else {
			found.Further = append(found.Further, len(found.Links))
		}
	}
	after.walk(&found, func(sw uint32) bool { return sw == q.dst })
	return found, true
}

// equalSteps needs the table that the weights are of.
func (w *weights) equalSteps(at, target uint32, table costs.Table) (steps []Step) {
	d := w.take()
	defer w.put(d)
	l := &d.layers[0]
	l.aim(target)
	left := l.from(at)
	for _, link := range w.graph.linksOf(at) {
		if weight, next := int64(table.Weight(link)), at^w.bothEnds[link]; weight != 0 && weight+l.from(next) == left {
			steps = append(steps, Step{link, next})
		}
	}
	slices.SortFunc(steps, Step.compare)
	return steps
}
