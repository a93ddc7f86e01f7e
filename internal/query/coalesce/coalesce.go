// Package coalesce lets many callers share one run of a job that must begin after each of them asked.
package coalesce

import (
	"context"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// window is how long callers gather for one run.
const window = 10 * time.Millisecond

// Group shares the runs of one job. Its zero value is ready for use.
type Group[T any] struct {
	once    sync.Once
	origin  time.Time
	flights singleflight.Group
}

// Do returns the result of a run of the job that began after the call.
func (g *Group[T]) Do(ctx context.Context, job func() (T, error)) (none T, _ error) {
	g.once.Do(func() { g.origin = time.Now() })
	start := time.Since(g.origin).Truncate(window) + window
	select {
	case result := <-g.flights.DoChan(strconv.FormatInt(int64(start), 10), func() (any, error) {
		time.Sleep(start - time.Since(g.origin))
		return job()
	}):
		return result.Val.(T), result.Err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}
