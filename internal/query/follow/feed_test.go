package follow

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestATrimmedFeedRefusesALateWatcher(t *testing.T) {
	const maxFeed = 128 << 20
	b, quarter := newFeed(maxFeed, true), make([]*pb.Difference, maxFeed/differenceSize/4)
	b.restart(update{version: 10})
	for version := uint64(11); version <= 20; version++ {
		b.add([]update{{version: version, differences: quarter}})
	}
	if _, _, err := b.from(16, nil); err == nil {
		t.Error("a watcher at version 16 was served, though the changes of 17 are gone")
	}
	updates, _, err := b.from(17, nil)
	if err != nil || len(updates) != 4 || updates[1].version != 18 || len(updates[1].differences) != len(quarter) {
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
		b.add([]update{{version: version + 1, differences: []*pb.Difference{d}}})
	}
	if held := len(b.updates) * 2 * long; held > limit || held < limit/4 {
		t.Errorf("a feed of %d bytes holds %d of text", limit, held)
	}
}
