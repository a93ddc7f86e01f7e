package follow

import (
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
