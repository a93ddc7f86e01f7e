// Package census tells readers how the services stand at a version. Package fabric does the judging.
package census

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// Readers must leave the cores to commits. So a census waits restFactor times as long as the last took, up to maxRest.
	restFactor = 3
	maxRest    = 500 * time.Millisecond
	// kept is how long Watch goes on after the last question. Prometheus must scrape more often than that.
	kept = 5 * time.Minute
)

// WatchRest is how long Watch waits after a count that took so long. So it takes about a tenth of the time, even in a storm.
func WatchRest(took time.Duration) time.Duration {
	return min(max(9*took, 200*time.Millisecond), 10*time.Second)
}

// Census answers one question at a time, from an index that it moves to the question's version.
type Census struct {
	turn  chan struct{}
	index *index
	// asked wakes Watch, and watched is its last count, or nil.
	asked   chan struct{}
	watched atomic.Pointer[Counts]
}

// New returns a Census.
func New() *Census { return &Census{turn: make(chan struct{}, 1), asked: make(chan struct{}, 1)} }

// Ring gives the newest version, or nil if that is not known to be current.
type Ring interface{ FreshView() *view.View }

// Watch keeps the index near the newest fresh version while anybody asks, and frees it in between. It returns when ctx ends.
func (c *Census) Watch(ctx context.Context, ring Ring) {
	for {
		select {
		case <-c.asked:
		case <-ctx.Done():
			return
		}
		for until, rest := time.Now().Add(kept), time.Duration(0); time.Now().Before(until) && elapsed.Pause(ctx, rest); {
			began := time.Now()
			if v := ring.FreshView(); v != nil {
				if counts, err := c.Count(ctx, v); err == nil {
					c.watched.Store(&counts)
				}
			}
			select {
			case <-c.asked:
				until = time.Now().Add(kept)
			default:
			}
			rest = WatchRest(time.Since(began))
		}
		c.watched.Store(nil)
		select {
		case c.turn <- struct{}{}:
			c.index = nil
			<-c.turn
		case <-ctx.Done():
		}
	}
}

// Watched returns the last count of Watch, and has that go on. It is nil until there is one.
func (c *Census) Watched() *Counts {
	wake.Signal(c.asked)
	return c.watched.Load()
}

// Count counts all the services of a version.
func (c *Census) Count(ctx context.Context, v *view.View) (counts Counts, err error) {
	err = c.at(ctx, v, func(x *index) {
		counts = x.counts
		counts.Overbooked = x.countOverbooked()
	})
	counts.Version, counts.Faults = v.Version(), lookup.CountFaults(v)
	return counts, err
}

// Take answers a question. The answer is a pure function of that and the version.
func (c *Census) Take(ctx context.Context, v *view.View, q *pb.ServicesQuestion) (*pb.ServicesInfo, error) {
	wake.Signal(c.asked)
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
		c.index.advance(v, v.ServiceChanges(c.index.View().Tree()))
	} else {
		c.index = nil // It is large.
		c.index = newIndex(v, v.Services(), v.NumServices())
	}
	use(c.index)
	return nil
}
