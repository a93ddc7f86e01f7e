package route

import "slices"

const (
	// width is the number of landmarks on each island.
	width = 32
	// An island with less than this share of the switches has no landmarks.
	smallIsland = 64
	// Bounds that account for less than this share of the distances cost a search more than they save.
	weakBelow = 0.6
)

// landmarks gives each switch coordinates, none of which changes along an arc by more than the arc's
// bound. So the largest difference between two switches' coordinates is a lower bound of every path
// between them (Goldberg and Harrelson, 2005).
type landmarks struct {
	*envelope
	islands islands
	wear    wear
	// direct holds each switch's distances from the landmarks, in rows of width.
	direct []int32
	via    []crossing
	// weak says that they are of use only under a policy, as on a random graph.
	weak bool
}

// crossing holds the coordinates that bound the paths through a switch of one role.
type crossing struct {
	role Role
	// crossed is like direct, but by way of a waypoint. Nearest is the distance from any waypoint.
	crossed, nearest []int32
}

type row = [width]int32

func rowOf(rows []int32, v uint32) *row { return (*row)(rows[v*width:]) }

// findLandmarks places each landmark as far as can be from those before it on its island.
func findLandmarks(e *envelope) *landmarks {
	g := e.Graph
	n := int(g.size())
	l := &landmarks{envelope: e, islands: findIslands(e), direct: make([]int32, n*width)}
	start, probe := l.probe()
	for role, waypoints := range g.waypoints {
		nearest := e.newColumn()
		for _, w := range waypoints {
			l.offer(nearest, w, 0)
		}
		l.spread(nearest)
		l.via = append(l.via, crossing{role, make([]int32, n*width), nearest.values})
	}
	scratch := e.newColumn()
	keep := func(rows []int32, lane int) {
		for v, d := range scratch.values {
			rows[v*width+lane], scratch.values[v] = d, far
		}
	}
	apart := slices.Clone(probe.values)
	for lane := range width {
		l.offerFarthest(scratch, apart)
		l.spread(scratch)
		for v, d := range scratch.values {
			if lane == 0 || d < apart[v] {
				apart[v] = d
			}
		}
		keep(l.direct, lane)
		for _, c := range l.via {
			for _, w := range g.waypoints[c.role] {
				l.offer(scratch, w, rowOf(l.direct, w)[lane])
			}
			l.spread(scratch)
			keep(c.crossed, lane)
		}
	}
	l.weak = l.tightness(start, probe) < weakBelow
	l.open, l.lowered = queue{}, nil
	return l
}

// probe returns the distances from one switch of each island, and the first of those, once the envelope is coarse enough for them.
func (l *landmarks) probe() (start uint32, dist column) {
	for {
		dist = l.newColumn()
		start = l.offerFarthest(dist, dist.values)
		if l.spread(dist); !l.coarsen(dist) {
			return start, dist
		}
	}
}

// tightness returns the share of the distances from a switch that the bounds account for.
func (l *landmarks) tightness(from uint32, dist column) float64 {
	var switches []uint32
	for v, d := range dist.values {
		if d < far && l.islands.of(uint32(v)) == l.islands.of(from) {
			switches = append(switches, uint32(v))
		}
	}
	gaps, bounds, distances := make([][2]int32, len(switches)), 1.0, 1.0
	widenGaps(gaps, l.direct, switches, &[2]row{*rowOf(l.direct, from)})
	for i, v := range switches {
		bounds, distances = bounds+float64(gaps[i][0]), distances+float64(dist.values[v])
	}
	return bounds / distances
}

// offerFarthest starts a column at the switch of each island that lies most apart, and returns the first of them.
// A small island gets none, or else its return would put a landmark in every column at one spot.
func (l *landmarks) offerFarthest(c column, apart []int32) (first uint32) {
	is := &l.islands
	var islands, best []uint32
	for v := range l.size() {
		island := is.of(v)
		if is.size[island] < max(2, l.size()/smallIsland) {
			continue
		}
		if i := slices.Index(islands, island); i < 0 {
			islands, best = append(islands, island), append(best, v)
		} else if apart[v] > apart[best[i]] {
			best[i] = v
		}
	}
	for _, first = range slices.Backward(best) {
		l.offer(c, first, 0)
	}
	return first
}

// repair lowers the distances that some arcs now shorten.
func (l *landmarks) repair(all []shortcut) {
	var shortcuts []shortcut
	for _, s := range all {
		if s.least = coarse(s.least, l.shift); l.lower(s) {
			l.islands.join(s.ends[0], s.ends[1])
			shortcuts = append(shortcuts, s)
		}
	}
	take := func(c column) {
		for _, s := range shortcuts {
			l.offer(c, s.ends[0], *c.at(s.ends[1])+s.least)
			l.offer(c, s.ends[1], *c.at(s.ends[0])+s.least)
		}
		l.spread(c)
	}
	if len(shortcuts) == 0 {
		return
	}
	var lowered []uint32
	for lane := range width {
		direct := column{l.direct[lane:], width}
		take(direct)
		lowered = append(lowered[:0], l.lowered...)
		for _, c := range l.via {
			crossed := column{c.crossed[lane:], width}
			for _, v := range lowered {
				if l.switches[v].Role == c.role {
					l.offer(crossed, v, *direct.at(v))
				}
			}
			take(crossed)
		}
	}
	for _, c := range l.via {
		take(column{c.nearest, 1})
	}
}
