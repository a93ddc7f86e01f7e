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
	// Top is the longest time that the histograms tell apart. A figure that reaches it may be any longer.
	Top float64 `json:"top"`
}

// latency is what the samples show of the time that commits take.
type latency struct {
	Points []latencyPoint `json:"points"`
	// Window is for how many milliseconds, up to the newest sample, more than f controllers have been heard. If it
	// is 0, nothing is known. Otherwise there is a point at that sample, unless nothing has committed.
	Window int64 `json:"window"`
}

// sample returns a recent sample, and the latency so far.
func (c *console) sample(ctx context.Context, f int) (sample, latency) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := len(c.samples); n == 0 || time.Since(c.samples[n-1].at) >= sampleEvery {
		s := sample{statuses: c.Controllers(context.WithoutCancel(ctx))}
		s.at = time.Now()
		c.samples = slices.DeleteFunc(append(c.samples, s), func(old sample) bool { return s.at.Sub(old.at) > latencyWindow })
		c.latency.add(c.samples, f)
	}
	return c.samples[len(c.samples)-1], latency{append([]latencyPoint{}, c.latency.Points...), c.latency.Window}
}

// add takes in the last of some samples. It is compared with the oldest that shares more than f controllers with it.
func (l *latency) add(samples []sample, f int) {
	s := samples[len(samples)-1]
	l.Window = 0
	l.Points = slices.DeleteFunc(l.Points, func(p latencyPoint) bool { return s.at.Sub(time.UnixMilli(p.At)) > latencySpan })
	if i := slices.IndexFunc(samples, func(old sample) bool { return inBoth(old, s) > f }); i >= 0 {
		l.Window = s.at.Sub(samples[i].at).Milliseconds()
		if point, ok := latencyBetween(samples[i], s); ok {
			l.Points = append(l.Points, point)
		}
	}
}

func inBoth(a, b sample) (controllers int) {
	for name := range a.statuses {
		if b.statuses[name] != nil {
			controllers++
		}
	}
	return controllers
}

// latencyBetween takes the median of the controllers' figures, which a minority cannot choose.
func latencyBetween(before, after sample) (latencyPoint, bool) {
	var p50, p99, tops []float64
	for name, status := range after.statuses {
		old := before.statuses[name].GetCommitLatency()
		median, ok := quantile(0.5, old, status.CommitLatency)
		if tail, tailOK := quantile(0.99, old, status.CommitLatency); ok && tailOK {
			p50, p99 = append(p50, median), append(p99, tail)
			tops = append(tops, topOf(status.CommitLatency))
		}
	}
	if len(p50) == 0 {
		return latencyPoint{}, false
	}
	slices.Sort(p50)
	slices.Sort(p99)
	slices.Sort(tops)
	return latencyPoint{after.at.UnixMilli(), p50[len(p50)/2], p99[len(p99)/2], tops[len(tops)/2]}, true
}

// topOf returns a histogram's highest bound that makes sense, in milliseconds.
func topOf(buckets []*pb.LatencyBucket) (top float64) {
	for _, b := range buckets {
		if b.Seconds <= time.Hour.Seconds() {
			top = max(top, 1000*b.Seconds)
		}
	}
	return top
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
