package route

import "slices"

// guide gives nodes their potentials, which along an arc change by no more than twice its weight.
type guide interface {
	// potentials takes some switches in one copy of the network, and that copy's labels.
	potentials(labels []label, switches []uint32, afterWaypoint bool)
}

// hubGuide bounds the distance to one search's target by hub labels. The bound is so near the truth that
// the forward half does all the work, and takes the whole potential.
type hubGuide struct {
	hubs *hubs
	// plain is for a node with no waypoint ahead of it.
	plain, crossed hubDistances
	question
	work int64
}

func (g *hubGuide) aim(h *hubs, q question) {
	if g.plain == nil {
		g.plain, g.crossed = h.newColumn().values, h.newColumn().values
	}
	g.hubs, g.question, g.work = h, q, 0
	g.plain.lower(h.lists[q.dst], 0)
	for _, w := range g.waypoints() {
		list := h.lists[w]
		g.crossed.lower(list, g.plain.to(list))
		g.work += int64(3 * len(list))
	}
}

func (g *hubGuide) waypoints() []uint32 {
	if !g.policy {
		return nil
	}
	return g.hubs.waypoints[g.via]
}

// release must come before the labels change.
func (g *hubGuide) release() {
	if g.hubs == nil {
		return
	}
	g.plain.forget(g.hubs.lists[g.dst])
	for _, w := range g.waypoints() {
		g.crossed.forget(g.hubs.lists[w])
	}
	g.hubs = nil
}

func (g *hubGuide) potentials(labels []label, switches []uint32, after bool) {
	toHubs := g.plain
	if g.policy && !after {
		toHubs = g.crossed
	}
	for _, v := range switches {
		prefetchHubs(g.hubs.lists[v])
	}
	read := 0
	for _, v := range switches {
		list := g.hubs.lists[v]
		labels[v].potential, read = 2*g.hubs.weight(toHubs.to(list)), read+len(list)
	}
	g.work += int64(read)
}

// landmarkGuide holds what one search needs in order to bound any node's distance to its two ends.
type landmarkGuide struct {
	over   *envelope
	direct []int32
	crossing
	// ends has, for a node before the waypoint and for one after it, the rows to compare with its direct
	// and its crossed row: the source's, and then the target's.
	ends             [2][2][2]row
	fromSrc, fromDst int32
	gaps             [][2]int32 // scratch
}

func (c *landmarkGuide) aim(l *landmarks, q question) {
	c.over, c.direct, c.crossing = nil, nil, crossing{}
	if l == nil || l.weak && !q.policy {
		return
	}
	c.over, c.direct = l.envelope, l.direct
	src, dst := rowOf(l.direct, q.src), rowOf(l.direct, q.dst)
	if !q.policy {
		c.ends[0][0] = [2]row{*src, *dst}
		return
	}
	c.crossing = l.via[slices.IndexFunc(l.via, func(c crossing) bool { return c.role == q.via })]
	crossedSrc, crossedDst := rowOf(c.crossed, q.src), rowOf(c.crossed, q.dst)
	c.ends = [2][2][2]row{{{*src, *crossedDst}, {*crossedSrc, *dst}}, {{*crossedSrc, *dst}, {*src, *crossedDst}}}
	c.fromSrc, c.fromDst = c.nearest[q.src], c.nearest[q.dst]
}

// potentials sets the potential of some switches in one copy of the network: the bound to the target,
// less the bound from the source. Taking many at once lets their cache misses overlap.
func (c *landmarkGuide) potentials(labels []label, switches []uint32, after bool) {
	if c.direct == nil {
		return
	}
	c.gaps = slices.Grow(c.gaps[:0], len(switches))[:len(switches)]
	gaps, ends := c.gaps, &c.ends[0]
	if c.crossed == nil {
		clear(gaps)
	} else {
		sign := int32(-1)
		if after {
			sign, ends = 1, &c.ends[1]
		}
		// The distance from the nearest waypoint is one more coordinate: negative before it, and positive after.
		for i, v := range switches {
			x := sign * c.nearest[v]
			gaps[i] = [2]int32{max(x+c.fromSrc, -x-c.fromSrc), max(x-c.fromDst, c.fromDst-x)}
		}
		widenGaps(gaps, c.crossed, switches, &ends[1])
	}
	widenGaps(gaps, c.direct, switches, &ends[0])
	for i, v := range switches {
		labels[v].potential = c.over.weight(gaps[i][1]) - c.over.weight(gaps[i][0])
	}
}

// widenGapsPlainly raises each switch's gaps to the largest difference between its row and each of two others.
func widenGapsPlainly(gaps [][2]int32, rows []int32, switches []uint32, ends *[2]row) {
	for i, v := range switches {
		first, second := gaps[i][0], gaps[i][1]
		for lane, x := range rowOf(rows, v) {
			first, second = max(first, x-ends[0][lane], ends[0][lane]-x), max(second, x-ends[1][lane], ends[1][lane]-x)
		}
		gaps[i] = [2]int32{first, second}
	}
}
