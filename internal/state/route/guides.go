package route

import "slices"

// guide gives nodes their potentials, which along an arc change by no more than twice its weight.
type guide interface {
	// potentials takes some switches in the copy of the network that is past so many waypoints, and that copy's labels.
	potentials(labels []label, switches []uint32, passed int)
}

// hubGuide bounds the distance to one search's target by hub labels. The bound is so near the truth that
// the forward half does all the work, and takes the whole potential.
type hubGuide struct {
	hubs *hubs
	// ahead is by the number of waypoints that a node has ahead of it.
	ahead []hubDistances
	question
	work int64
}

func (g *hubGuide) aim(h *hubs, q question) {
	for len(g.ahead) <= len(q.via) {
		g.ahead = append(g.ahead, h.newColumn().values)
	}
	g.hubs, g.question, g.work = h, q, 0
	g.ahead[0].lower(h.lists[q.dst], 0)
	for later := range q.via {
		for _, w := range g.waypoints(later) {
			list := h.lists[w]
			g.ahead[later+1].lower(list, g.ahead[later].to(list))
			g.work += int64(3 * len(list))
		}
	}
}

// waypoints returns the switches of the role that has so many after it.
func (g *hubGuide) waypoints(later int) []uint32 { return g.hubs.waypoints[g.via[len(g.via)-1-later]] }

// release must come before the labels change.
func (g *hubGuide) release() {
	if g.hubs == nil {
		return
	}
	g.ahead[0].forget(g.hubs.lists[g.dst])
	for later := range g.via {
		for _, w := range g.waypoints(later) {
			g.ahead[later+1].forget(g.hubs.lists[w])
		}
	}
	g.hubs = nil
}

func (g *hubGuide) potentials(labels []label, switches []uint32, passed int) {
	toHubs := g.ahead[len(g.via)-passed]
	for _, v := range switches {
		prefetchHubs(g.hubs.lists[v])
	}
	read := 0
	for _, v := range switches {
		list := g.hubs.lists[v]
		bound := toHubs.to(list)
		if read += len(list); len(g.via) > 1 { // That is a sum of more distances than weight allows.
			labels[v].potential = 2 * int64(bound) << g.hubs.shift
		} else {
			labels[v].potential = 2 * g.hubs.weight(bound)
		}
	}
	g.work += int64(read)
}

// landmarkGuide holds what one search needs in order to bound any node's distance to its two ends.
// Of a policy's roles it knows only the first.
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
	if l == nil || l.weak && !q.policy() {
		return
	}
	c.over, c.direct = l.envelope, l.direct
	src, dst := rowOf(l.direct, q.src), rowOf(l.direct, q.dst)
	if !q.policy() {
		c.ends[0][0] = [2]row{*src, *dst}
		return
	}
	c.crossing = l.via[slices.IndexFunc(l.via, func(c crossing) bool { return c.role == q.via[0] })]
	crossedSrc, crossedDst := rowOf(c.crossed, q.src), rowOf(c.crossed, q.dst)
	c.ends = [2][2][2]row{{{*src, *crossedDst}, {*crossedSrc, *dst}}, {{*crossedSrc, *dst}, {*src, *crossedDst}}}
	c.fromSrc, c.fromDst = c.nearest[q.src], c.nearest[q.dst]
}

// potentials sets the potential of some switches in one copy of the network: the bound to the target,
// less the bound from the source. Taking many at once lets their cache misses overlap.
func (c *landmarkGuide) potentials(labels []label, switches []uint32, passed int) {
	if c.direct == nil {
		return
	}
	c.gaps = slices.Grow(c.gaps[:0], len(switches))[:len(switches)]
	gaps, ends := c.gaps, &c.ends[0]
	if c.crossed == nil {
		clear(gaps)
	} else {
		sign := int32(-1)
		if passed > 0 {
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
