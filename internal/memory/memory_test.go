package memory

import (
	"math"
	"runtime"
	"testing"
)

const mib = 1 << 20

func TestRoomFollowsTheLiveHeap(t *testing.T) {
	within := size{400, budget}
	for h, want := range map[heap]size{
		{}:                                     within,
		{live: 340 * mib, overhead: 65 * mib}:  within,
		{live: 520 * mib, overhead: 65 * mib}:  within,
		{live: 540 * mib, overhead: 65 * mib}:  {33, math.MaxInt64},
		{live: 340 * mib, overhead: 400 * mib}: {33, math.MaxInt64},
		{overhead: 1000 * mib}:                 {33, math.MaxInt64},
		{live: 1400 * mib}:                     {50, math.MaxInt64},
		{live: 3500 * mib}:                     {80, math.MaxInt64},
	} {
		if got := sizeFor(h); got != want {
			t.Errorf("%+v gets %+v; want %+v", h, got, want)
		}
	}
}

// play gives a timer a heap with 600 MiB of room, and returns what has been allocated when it is first due.
func play(each func(h *heap) (allocatedMiB uint64)) (dueAtMiB uint64) {
	var timer collectionTimer
	for h := (heap{live: 300 * mib, goal: 900 * mib}); h.allocated < 600*mib; {
		h.allocated += each(&h) * mib
		if h.objects = h.live + h.allocated; timer.due(h) {
			return h.allocated / mib
		}
	}
	return 0
}

func TestCollectionsStartEarlyAndNotInABurst(t *testing.T) {
	for name, c := range map[string]struct {
		each func(*heap) uint64
		want uint64
	}{
		"steady": {func(*heap) uint64 { return 4 }, 480},
		"a burst crosses the mark": {func(h *heap) uint64 {
			if h.allocated >= 476*mib && h.allocated < 510*mib {
				return 20
			}
			return 4
		}, 520},
		"the rate is high": {func(*heap) uint64 { return 40 }, 400},
		"the runtime has begun": {func(h *heap) uint64 {
			h.pauses = h.allocated / (450 * mib)
			return 4
		}, 0},
		"the dead are not yet swept": {func(h *heap) uint64 {
			h.collections = h.allocated / (400 * mib)
			return 4
		}, 0},
	} {
		if got := play(c.each); got != c.want {
			t.Errorf("%s: due at %d MiB; want %d", name, got, c.want)
		}
	}
}

func TestTheRuntimeShowsItsCollections(t *testing.T) {
	before := readHeap()
	runtime.GC()
	h := readHeap()
	if h.collections <= before.collections || h.pauses < before.pauses+2 || h.live == 0 || h.goal < h.live || h.overhead >= h.mapped {
		t.Errorf("from %+v to %+v", before, h)
	}
}
