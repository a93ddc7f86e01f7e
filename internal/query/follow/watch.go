package follow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// heartbeat is how often a watcher is told something when nothing changes.
	heartbeat = 250 * time.Millisecond
	// AwaitVersion is how long a reader waits for a version that the follower has not reached.
	AwaitVersion = 5 * time.Second
)

// GapError means that a watch cannot go on from its version, ever.
type GapError struct{ error }

// ErrNotReached means that a follower that is stale has yet to reach a watch's version.
var ErrNotReached = errors.New("the version has not been reached")

// Watch calls send with every change after a version, whose root may be empty, until send fails or ctx
// ends. All watchers share the differences.
func (f *Follower) Watch(ctx context.Context, after uint64, root []byte, flows bool, send func(*pb.WatchResponse) error) error {
	w := watcher{ring: f.Ring, send: send, flows: flows, told: after}
	began, seen := time.Now(), after
	for {
		updates, changed, err := f.feed.from(seen, root)
		switch {
		case err != nil:
			return GapError{err}
		case len(updates) > 0:
			if err := w.tell(updates); err != nil {
				return err
			}
			last := updates[len(updates)-1]
			if seen, root = last.version, last.root[:]; len(updates) == maxBatch {
				continue
			}
		case time.Since(began) > AwaitVersion:
			if fresh, _ := f.Ring.Fresh(); fresh {
				return GapError{fmt.Errorf("the cluster has not reached version %d", seen)}
			}
			return fmt.Errorf("version %d: %w", seen, ErrNotReached)
		}
		select {
		case <-changed:
		case <-time.After(heartbeat):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

type watcher struct {
	ring  *versions.Ring
	send  func(*pb.WatchResponse) error
	flows bool
	// told is the version of the last response, and sent its time.
	told uint64
	sent time.Time
}

// tell sends the updates after the first, leaving out those with nothing in them unless a heartbeat is due.
func (w *watcher) tell(updates []update) error {
	updates[0].differences = nil
	for i, u := range updates {
		if !w.flows {
			u.differences = slices.DeleteFunc(slices.Clone(u.differences), func(d *pb.Difference) bool { return d.GetFlow() != nil })
		}
		due := w.sent.IsZero() || i == len(updates)-1 && time.Since(w.sent) >= heartbeat
		if len(u.differences) == 0 && !due {
			continue
		}
		fresh, age := w.ring.Fresh()
		asOf := &pb.AsOf{
			Version: u.version, Stale: !fresh || elapsed.Between(u.until, time.Now()) >= 0,
			Age: durationpb.New(age), Time: timestamppb.New(time.UnixMicro(u.time)),
		}
		if err := w.send(&pb.WatchResponse{After: w.told, AsOf: asOf, Root: u.root[:], Differences: u.differences}); err != nil {
			return err
		}
		w.told, w.sent = u.version, time.Now()
	}
	return nil
}
