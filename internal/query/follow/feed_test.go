package follow

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestATrimmedFeedRefusesALateWatcher(t *testing.T) {
	quarter := slices.Repeat([]*pb.Difference{aFlow}, 1000)
	b := newFeed(4*news{differences: quarter}.encoded(true).size()-1, true)
	b.restart(update{version: 10})
	for version := uint64(11); version <= 20; version++ {
		b.add([]news{{update{version: version}, quarter}})
	}
	if _, _, err := b.from(16, nil); err == nil {
		t.Error("a watcher at version 16 was served, though the changes of 17 are gone")
	}
	updates, _, err := b.from(17, nil)
	if err != nil || len(updates) != 4 || updates[1].version != 18 || len(slices.Concat(updates[1].parts...)) != (&pb.WatchResponse{Differences: quarter}).SizeVT() {
		t.Errorf("a watcher at version 17 got %d updates, %v", len(updates), err)
	}
	if updates, _, err := b.from(21, nil); err != nil || len(updates) != 0 {
		t.Errorf("a watcher that is ahead got %d updates, %v", len(updates), err)
	}
}

func TestLongDifferencesCountByTheirLength(t *testing.T) {
	const limit, long = 1 << 20, 4000
	b, flow := newFeed(limit, true), &pb.FlowInfo{Actions: []string{strings.Repeat("x", long)}}
	b.restart(update{})
	for version := range uint64(2000) {
		d := &pb.Difference{Kind: &pb.Difference_Flow{Flow: &pb.FlowDifference{Before: flow, After: flow}}}
		b.add([]news{{update{version: version + 1}, []*pb.Difference{d}}})
	}
	if held := len(b.updates) * 2 * long; held > limit || held < limit/4 {
		t.Errorf("a feed of %d bytes holds %d of text", limit, held)
	}
}

func TestAFeedTakesNoMoreMemoryThanItsLimitAndHoldsMuchInIt(t *testing.T) {
	const limit, each = 8 << 20, 10
	live := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	for _, perVersion := range []int{0, each} {
		before, b := live(), newFeed(limit, true)
		b.restart(update{})
		for version := range uint64(limit / updateSize * 3 / (1 + perVersion)) {
			n := news{update: update{version: version + 1}}
			for i := range perVersion {
				flow := &pb.FlowInfo{Prefix: fmt.Sprintf("10.0.%d.0/24", i), Actions: []string{"push_mpls:1000", "output:eth1"}}
				n.differences = append(n.differences, &pb.Difference{Kind: &pb.Difference_Flow{Flow: &pb.FlowDifference{Switch: "r01-p01-edge1", Before: flow, After: flow}}})
			}
			b.add([]news{n})
		}
		if took, held := live()-before, len(b.updates)*perVersion; took > limit*5/4 || perVersion > 0 && held < limit/160 {
			t.Errorf("a feed of %d bytes takes %d, for %d differences", limit, took, held)
		}
	}
}
