// Package census tells readers how the services stand at a version. Package fabric does the judging.
package census

import (
	"context"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// Readers must leave the cores to commits. So a census waits restFactor times as long as the last took, up to maxRest.
	restFactor = 3
	maxRest    = 500 * time.Millisecond
)

// WatchRest is how long Watch waits after a count that took so long. So it takes about a tenth of the time, even in a storm.
func WatchRest(took time.Duration) time.Duration {
	return min(max(9*took, 200*time.Millisecond), 10*time.Second)
}

// Census answers one question at a time, from an index that it moves to the question's version.
type Census struct {
	turn  chan struct{}
	index *index
}

// New returns a Census.
func New() *Census { return &Census{turn: make(chan struct{}, 1)} }

// Watch keeps the index near the newest fresh version until ctx ends, and tells each count to counted, unless that is nil.
func (c *Census) Watch(ctx context.Context, ring interface{ FreshView() *view.View }, counted func(Counts)) {
	for took := time.Duration(0); elapsed.Pause(ctx, WatchRest(took)); {
		began := time.Now()
		if v := ring.FreshView(); v != nil {
			if counts, err := c.Count(ctx, v); err == nil && counted != nil {
				counted(counts)
			}
		}
		took = time.Since(began)
	}
}

// Count counts all the services of a version.
func (c *Census) Count(ctx context.Context, v *view.View) (counts Counts, err error) {
	faults := map[string]int{}
	for _, name := range lookup.FaultNames {
		faults[name] = 0
	}
	err = c.at(ctx, v, func(x *index) {
		counts = x.counts
		x.countFaults(faults)
	})
	counts.Version, counts.Faults = v.Version(), faults
	return counts, err
}

// Take answers a question. The answer is a pure function of that and the version.
func (c *Census) Take(ctx context.Context, v *view.View, q *pb.ServicesQuestion) (*pb.ServicesInfo, error) {
	info := new(pb.ServicesInfo)
	err := c.at(ctx, v, func(x *index) { info = x.answer(q) })
	return info, err
}

// at lends the index of a version, unless the cluster has never had a service.
func (c *Census) at(ctx context.Context, v *view.View, use func(*index)) error {
	if !v.HadServices() {
		return nil
	}
	select {
	case c.turn <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	began := time.Now()
	defer func() { time.AfterFunc(min(restFactor*time.Since(began), maxRest), func() { <-c.turn }) }()
	if c.index != nil && c.index.reaches(v) {
		c.index.advance(v)
	} else {
		c.index = nil // It is large.
		c.index = newIndex(v)
	}
	use(c.index)
	return nil
}
