package client

import (
	"context"
	"time"
)

// reachWithin allows for a first connection. A stale poll waits for each controller until that has been silent
// for so long, since the nearest may have been cut off, or removed, while the rest are fresh.
const reachWithin = time.Second

// silence is for how long a controller has answered no poll. It belongs to its peer's lock.
type silence struct {
	// since is zero if it owes no answer.
	since time.Time
	// probing says that one question is being given all the time that a poll may take, so that
	// a slow controller does not pass for silent. Probed is when the last such ended.
	probing bool
	probed  time.Time
}

// polled returns since when the controller has been silent, and whether the caller's question is the probe.
// A silence that has not been tested lately counts for nothing.
func (p *peer) polled(now time.Time) (since time.Time, probe bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := &p.silence
	if probe = !s.probing; s.since.IsZero() || probe && now.Sub(s.probed) > reachWithin {
		s.since = now
	}
	s.probing = true
	return s.since, probe
}

// probe returns the context of a probe, and what ends it.
func (c *Client) probe(p *peer) (context.Context, func()) {
	ctx, cancel := context.WithTimeout(c.ctx, headTimeout)
	return ctx, func() {
		cancel()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.silence.probing, p.silence.probed = false, time.Now()
	}
}
