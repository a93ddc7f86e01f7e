package follow

import (
	"context"
	"errors"
	"fmt"
	"iter"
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
	// partBytes keeps a response well below the 4 MiB that gRPC's clients take by default.
	partBytes = 1 << 20
)

// GapError means that a watch cannot go on from its version, ever.
type GapError struct{ error }

// DeniedError means that no change will come, as the controllers refuse the follower.
type DeniedError struct{ error }

// ErrNotReached means that a follower that is stale has yet to reach a watch's version.
var ErrNotReached = errors.New("the version has not been reached")

// Watch calls send with every change after a version, whose root may be empty, until send fails or ctx
// ends.
func (f *Follower) Watch(ctx context.Context, after uint64, root []byte, flows bool, send func(*pb.WatchResponse) error) error {
	w := watcher{ring: f.Ring, send: send, began: time.Now(), told: update{version: after}}
	feed := f.feeds[0]
	if flows {
		feed = f.feeds[len(f.feeds)-1]
	}
	for seen := after; ; {
		if progress := f.Progress(); progress.Denied {
			return DeniedError{errors.New(progress.Why)}
		}
		updates, changed, err := feed.from(seen, root)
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
		case time.Since(w.began) > AwaitVersion:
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
	began time.Time
	// told is the update of the last response, without its differences, and sent its time.
	told update
	sent time.Time
}

// tell sends the updates after the first, leaving out those with nothing in them unless a heartbeat is due.
func (w *watcher) tell(updates []update) error {
	updates[0].parts = nil
	for i, u := range updates {
		due := w.sent.IsZero() || i == len(updates)-1 && time.Since(w.sent) >= heartbeat
		if len(u.parts) == 0 && !due {
			continue
		}
		for p := range max(len(u.parts), 1) {
			var part pb.WatchResponse
			if p < len(u.parts) {
				_ = part.UnmarshalVT(u.parts[p]) // The feed has encoded it.
			}
			if err := w.send(w.response(u, part.Differences, p < len(u.parts)-1)); err != nil {
				return err
			}
		}
		u.parts = nil
		w.told, w.sent = u, time.Now()
	}
	return nil
}

// response names a version only with its last part. A watcher that resumes from what it was last told then misses nothing.
func (w *watcher) response(u update, part []*pb.Difference, more bool) *pb.WatchResponse {
	if more {
		u = w.told
	}
	r := &pb.WatchResponse{After: w.told.version, Root: u.root[:], Differences: part, More: more, AsOf: &pb.AsOf{
		Epoch: u.epoch, Version: u.version, Stale: true, Age: durationpb.New(w.ring.Age(u.version, u.time)), Time: timestamppb.New(time.UnixMicro(u.time)),
	}}
	if fresh, _ := w.ring.Fresh(); fresh && !more && elapsed.Between(u.until, time.Now()) < 0 {
		r.AsOf.Stale, r.FreshUntil = false, durationpb.New(u.until.Sub(w.began))
	}
	return r
}

// Parts yields differences in parts that each fit a response. There is one part at least.
func Parts(differences iter.Seq[*pb.Difference]) iter.Seq[[]*pb.Difference] {
	return func(yield func([]*pb.Difference) bool) {
		var part []*pb.Difference
		size := 0
		for d := range differences {
			if size >= partBytes {
				if !yield(part) {
					return
				}
				part, size = nil, 0
			}
			part, size = append(part, d), size+d.SizeVT()
		}
		yield(part)
	}
}
