package follow

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var (
	aFlow = &pb.Difference{Kind: &pb.Difference_Flow{Flow: &pb.FlowDifference{Switch: strings.Repeat("s", 200)}}}
	aLink = &pb.Difference{Kind: &pb.Difference_Link{}}
)

// fed returns a follower at version 1, whose feeds have room for so many flows, and a way to add versions.
func fed(room int) (*Follower, func(...[]*pb.Difference)) {
	c := chain.New(2, 1)
	c.Commit()
	f := New(Config{Identity: transport.NewIdentity(c.Reader), Lineage: c.Lineage, Head: c.Head, Flows: true, FeedBytes: room * aFlow.SizeVT()})
	version := uint64(1)
	return f, func(each ...[]*pb.Difference) {
		var updates []news
		for _, differences := range each {
			version++
			updates = append(updates, news{update{version: version}, differences})
		}
		for _, feed := range f.feeds {
			feed.add(updates)
		}
	}
}

// watchTo returns the responses from version 1 up to another.
func watchTo(t *testing.T, f *Follower, last uint64, flows bool) (all []*pb.WatchResponse, _ error) {
	errDone := errors.New("done")
	err := f.Watch(t.Context(), 1, nil, flows, func(r *pb.WatchResponse) error {
		if all = append(all, r); r.AsOf.Version == last {
			return errDone
		}
		return nil
	})
	if errors.Is(err, errDone) {
		return all, nil
	}
	return all, err
}

func TestAHugeVersionEndsNoWatchThatKeepsUpOrWantsNoFlows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, add := fed(1000)
		link, flows := []*pb.Difference{aLink}, slices.Repeat([]*pb.Difference{aFlow}, 3000)
		add(link, flows, link)
		if _, err := watchTo(t, f, 4, true); err != nil {
			t.Errorf("a watch of flows that had kept up ended: %v", err)
		}
		time.Sleep(time.Minute)
		add(link)
		if _, err := watchTo(t, f, 5, true); err == nil {
			t.Error("the feed is still over its limit after a minute")
		}
		add(flows, flows, link)
		if all, err := watchTo(t, f, 8, false); err != nil || len(all) != 5 {
			t.Errorf("a watch without flows gave %v, %v", all, err)
		}
	})
}

func TestALargeVersionComesInPartsAndIsNamedByItsLast(t *testing.T) {
	const many = 30_000
	f, add := fed(2 * many)
	add(slices.Repeat([]*pb.Difference{aFlow}, many))
	all, err := watchTo(t, f, 2, true)
	if err != nil {
		t.Fatal(err)
	}
	total := 0
	for i, r := range all[1:] {
		last := i == len(all)-2
		if total += len(r.Differences); r.SizeVT() > 4<<20 || r.After != 1 || r.More == last || !last && (r.AsOf.Version != 1 || !r.AsOf.Stale) {
			t.Errorf("part %d has %d bytes, comes after %d, is of %v, and more is %v", i, r.SizeVT(), r.After, r.AsOf, r.More)
		}
	}
	if total != many {
		t.Errorf("%d differences came", total)
	}
}

func TestHugeVersionsInARowEndNoWatchOfFlows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, add := fed(1000)
		flows := slices.Repeat([]*pb.Difference{aFlow}, 3000)
		add(flows, flows, flows)
		if _, err := watchTo(t, f, 4, true); err != nil {
			t.Error(err)
		}
	})
}
