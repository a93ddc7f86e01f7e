package console

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// The controllers are asked at most this often, however many people watch, and not when nobody does.
	sampleEvery = 400 * time.Millisecond
	// A point covers the commits of latencyWindow, and the plot latencySpan.
	latencyWindow, latencySpan = 5 * time.Second, 2 * time.Minute
	maxBuckets                 = 64
)

// sample is what the controllers said at one time, by name.
type sample struct {
	at       time.Time
	statuses map[string]*pb.ServerStatus
}

// latencyPoint is in milliseconds.
type latencyPoint struct {
	At  int64   `json:"at"`
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
}

// sample returns a recent sample, and the latency so far.
func (c *console) sample(ctx context.Context) (sample, []latencyPoint) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := len(c.samples); n == 0 || time.Since(c.samples[n-1].at) >= sampleEvery {
		s := sample{statuses: c.Controllers(context.WithoutCancel(ctx))}
		s.at = time.Now()
		c.samples = slices.DeleteFunc(append(c.samples, s), func(old sample) bool { return s.at.Sub(old.at) > latencyWindow })
		if point, ok := latencyBetween(c.samples[0], s); ok {
			c.latency = append(c.latency, point)
		}
		c.latency = slices.DeleteFunc(c.latency, func(p latencyPoint) bool { return s.at.Sub(time.UnixMilli(p.At)) > latencySpan })
	}
	return c.samples[len(c.samples)-1], append([]latencyPoint{}, c.latency...)
}

// latencyBetween takes the median of the controllers' figures, which a minority cannot choose.
func latencyBetween(before, after sample) (latencyPoint, bool) {
	var p50, p99 []float64
	for name, status := range after.statuses {
		old := before.statuses[name].GetCommitLatency()
		median, ok := quantile(0.5, old, status.CommitLatency)
		if tail, tailOK := quantile(0.99, old, status.CommitLatency); ok && tailOK {
			p50, p99 = append(p50, median), append(p99, tail)
		}
	}
	if len(p50) == 0 {
		return latencyPoint{}, false
	}
	slices.Sort(p50)
	slices.Sort(p99)
	return latencyPoint{after.at.UnixMilli(), p50[len(p50)/2], p99[len(p99)/2]}, true
}

// quantile interpolates among the times that two readings of a histogram differ by, in milliseconds.
// It fails if there are none, or the readings make no sense.
func quantile(q float64, before, after []*pb.LatencyBucket) (float64, bool) {
	if len(after) == 0 || len(after) != len(before) || len(after) > maxBuckets {
		return 0, false
	}
	gained := func(i int) float64 { return float64(after[i].Count) - float64(before[i].Count) }
	rank := q * gained(len(after)-1)
	var bound, below float64
	for i := 0; i < len(after) && rank > 0; i++ {
		if gained(i) >= rank {
			if !math.IsInf(after[i].Seconds, 1) {
				bound += (after[i].Seconds - bound) * (rank - below) / (gained(i) - below)
			}
			return 1000 * bound, bound >= 0 && bound <= time.Hour.Seconds()
		}
		bound, below = after[i].Seconds, gained(i)
	}
	return 0, false
}
