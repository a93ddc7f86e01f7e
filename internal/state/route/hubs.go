package route

import (
	"cmp"
	"slices"
)

// hubs holds the exact distance over an envelope between any two switches, as pruned hub labels (Akiba,
// Iwata and Yoshida, 2013 and 2014): each switch lists its distance to a few hubs, and some lightest path
// between two switches passes a hub that both list.
type hubs struct {
	*envelope
	// order lists the switches by rank, the most central first, and rank is its inverse.
	order, rank []uint32
	// lists holds each switch's hubs, in order of rank.
	lists  [][]hub
	listed int
	// tooLong says that the labels were abandoned, and pending that they are behind. Either makes them useless.
	tooLong bool
	pending []shortcut
	// begun says that the first pending shortcut has been taken in part.
	begun bool
	// work counts what building and repairs have cost, and built what building did.
	work, built int64
	wear        wear

	// Scratch.
	fromRoot hubDistances
	dist     column
	both     [2][]hub
}

type hub struct {
	rank uint32
	dist int32
}

// A network with little hierarchy, such as a mesh, needs longer lists than this on average. They would
// be slow to build, and no faster than landmarks.
const maxMeanHubs = 100

// hubDistances is one switch's distance to each hub, by rank, or far.
type hubDistances []int32

// to returns the distance to the switch that has the given list.
func (d hubDistances) to(list []hub) int32 {
	least := int32(far)
	for _, h := range list {
		least = min(least, d[h.rank]+h.dist)
	}
	return least
}

// lower takes in the hubs of a switch that lies at the given distance.
func (d hubDistances) lower(list []hub, dist int32) {
	for _, h := range list {
		d[h.rank] = min(d[h.rank], dist+h.dist)
	}
}

func (d hubDistances) forget(list []hub) {
	for _, h := range list {
		d[h.rank] = far
	}
}

func findHubs(e *envelope) *hubs {
	n := len(e.switches)
	(&landmarks{envelope: e, islands: findIslands(e)}).probe()
	h := &hubs{envelope: e, order: byTransit(e), rank: make([]uint32, n), lists: make([][]hub, n), fromRoot: e.newColumn().values, dist: e.newColumn()}
	for rank, v := range h.order {
		h.rank[v] = uint32(rank)
	}
	var rested int64
	for rank, root := range h.order {
		if h.grow(uint32(rank), root, 0); h.tooLong {
			return h
		}
		if h.GiveWay != nil && h.work > rested+repairAtOnce {
			rested = h.work
			h.GiveWay()
		}
	}
	h.pack()
	h.built, h.open, h.lowered = h.work, queue{}, nil
	return h
}

// pack lays the lists out in the order of their switches, each with a little room to grow.
func (h *hubs) pack() {
	const slack = 2
	room := make([]hub, h.listed+slack*len(h.lists))
	for v, list := range h.lists {
		size := len(list) + slack
		h.lists[v], room = append(room[:0:size], list...), room[size:]
	}
}

// grow lists a hub at a switch that lies so far from it, and at all the switches beyond for which no
// higher hub does as well.
func (h *hubs) grow(rank, start uint32, dist int32) {
	root := h.order[rank]
	h.fromRoot.lower(h.lists[root], 0)
	h.offer(h.dist, start, dist)
	h.lowered = h.lowered[:0]
	for next, ok := h.open.pop(); ok; next, ok = h.open.pop() {
		v, dist := next.node, int32(next.key)
		if dist != *h.dist.at(v) {
			continue
		}
		list := h.lists[v]
		h.lowered, h.work = append(h.lowered, v), h.work+int64(reachWork+len(list))
		if h.rank[v] < rank || h.fromRoot.to(list) <= dist {
			continue
		}
		h.put(v, hub{rank, dist})
		neighbours, least := h.around(v)
		h.work += int64(len(neighbours))
		for i, to := range neighbours {
			if d := dist + least[i]; d < h.dist.values[to] {
				h.offer(h.dist, to, d)
			}
		}
	}
	for _, v := range h.lowered {
		h.dist.values[v] = far
	}
	h.open.reset()
	h.fromRoot.forget(h.lists[root])
	h.tooLong = h.listed > maxMeanHubs*len(h.lists)
}

// put keeps a switch's list in order of rank.
func (h *hubs) put(v uint32, entry hub) {
	list := h.lists[v]
	i := len(list)
	for i > 0 && list[i-1].rank >= entry.rank {
		i--
	}
	if i < len(list) && list[i].rank == entry.rank {
		list[i] = entry
		return
	}
	h.lists[v] = slices.Insert(list, i, entry)
	h.listed++
}

// repair takes in shortcuts one by one, and reports whether it got through them with about so much work.
// If not, the next call goes on.
func (h *hubs) repair(shortcuts []shortcut, work int64) bool {
	limit := h.work + work
	for h.pending = append(h.pending, shortcuts...); len(h.pending) > 0; h.pending, h.begun = h.pending[1:], false {
		s := h.pending[0]
		s.least = coarse(s.least, h.shift)
		if h.begun = h.begun || h.lower(s) && h.between(s.ends[0], s.ends[1]) > s.least; h.begun && !h.extend(s, limit) {
			return false
		}
	}
	return true
}

// extend lets each hub of either end of a shortcut reach further by way of the other, the higher hubs first.
func (h *hubs) extend(s shortcut, limit int64) bool {
	for side, v := range s.ends {
		h.both[side] = append(append(h.both[side][:0], h.lists[v]...), hub{rank: h.size()})
	}
	for a, b := h.both[0], h.both[1]; len(a) > 1 || len(b) > 1; {
		rank, dists := min(a[0].rank, b[0].rank), [2]int32{far, far}
		if a[0].rank == rank {
			dists[0], a = a[0].dist, a[1:]
		}
		if b[0].rank == rank {
			dists[1], b = b[0].dist, b[1:]
		}
		for side, dist := range dists {
			if dist+s.least >= dists[1-side] {
				continue
			}
			if h.grow(rank, s.ends[1-side], dist+s.least); h.tooLong || h.work > limit {
				return false
			}
		}
	}
	return true
}

func (h *hubs) between(a, b uint32) int32 {
	h.fromRoot.lower(h.lists[a], 0)
	defer h.fromRoot.forget(h.lists[a])
	return h.fromRoot.to(h.lists[b])
}

// byTransit orders the switches by how many of a sample of lightest paths cross them, most first.
func byTransit(e *envelope) []uint32 {
	const samples = 32
	n := len(e.switches)
	transit, behind, order := make([]int, n), make([]int, n), make([]uint32, n)
	for i := range min(samples, n) {
		dist := e.newColumn()
		e.offer(dist, uint32(i*n/min(samples, n)), 0)
		e.spread(dist)
		clear(behind)
		for _, v := range slices.Backward(e.lowered) {
			// The cap keeps the switches next to a sample's start from looking central.
			transit[v] += min(behind[v], 1+n/20)
			neighbours, least := e.around(v)
			for i, up := range neighbours {
				if dist.values[up]+least[i] == dist.values[v] {
					behind[up] += behind[v] + 1
					break
				}
			}
		}
	}
	for v := range order {
		order[v] = uint32(v)
	}
	degree := func(v uint32) int { return int(e.firstArc[v+1] - e.firstArc[v]) }
	slices.SortFunc(order, func(a, b uint32) int { return cmp.Or(transit[b]-transit[a], degree(b)-degree(a), cmp.Compare(a, b)) })
	return order
}
