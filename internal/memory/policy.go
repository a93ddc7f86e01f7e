package memory

import "math"

// Go's fixed 100% collects a small heap needlessly often, and doubles one that should stay within a gibibyte.
const (
	// budget is for all the runtime's memory. The rest of a gibibyte is for the program's code.
	budget       = 940 << 20
	minGCPercent = 33
	maxGCPercent = 400
	// gapPercent is what the gaps between objects may add to them.
	gapPercent = 25
)

// size holds the arguments of debug.SetGCPercent and debug.SetMemoryLimit.
type size struct {
	percent int
	limit   int64
}

// sizeFor lets the heap fill the budget, as long as that leaves it room. A heap that has outgrown the
// budget belongs to a larger network. It may come to double, so that an update's share of collecting
// stays about the same.
func sizeFor(h heap) size {
	least := h.live * (100 + minGCPercent) / 100
	if h.overhead+least*(100+gapPercent)/100 <= budget {
		return size{maxGCPercent, budget}
	}
	return size{max(100-int(100*budget/max(least, 1)), minGCPercent), math.MaxInt64}
}

func (s size) differs(o size) bool {
	return s.limit != o.limit || 10*max(s.percent-o.percent, o.percent-s.percent) > o.percent
}

// reserveShare is the part of the room between collections that is kept for bursts.
const reserveShare = 5

// runtimePercent is the least of that room that is used before the runtime starts a collection.
const runtimePercent = 70

// collectionTimer starts collections a little early, in a quiet moment. The runtime would start one when
// the room runs out, which a burst is the likeliest to bring about. And it leaves only the room that
// the recent rate needs, so the burst would then have to wait for the collector.
type collectionTimer struct {
	// collected is the heap as it was first seen after the last collection.
	collected heap
	allocated uint64
	// usual is the mean of what is allocated from one call to the next.
	usual uint64
}

// due is called at regular times, and reports whether to collect now.
func (t *collectionTimer) due(h heap) bool {
	recent := h.allocated - t.allocated
	quiet := recent <= t.usual*3/2
	t.allocated, t.usual = h.allocated, (15*t.usual+recent)/16
	if h.collections != t.collected.collections {
		t.collected = h
	}
	if h.pauses != t.collected.pauses || h.goal <= h.live { // One is under way.
		return false
	}
	room, used := h.goal-h.live, h.allocated-t.collected.allocated
	reserve := room / reserveShare
	// A steady high rate has no quiet moments, but the runtime must still not be first: it would collect
	// with the spare threads, and take the cores from commits.
	if 8*t.usual >= reserve {
		return used+recent >= room*runtimePercent/100
	}
	// The objects include dead ones until those are swept, which is long before half the room is used.
	full := h.objects >= h.goal-reserve && used >= room/2
	// A moment that would use the reserve at once is no quiet one, whatever is usual.
	return full && quiet && 4*recent < reserve
}
