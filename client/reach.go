package client

import (
	"context"
	"time"
)

// reachWithin allows for a first connection. A stale poll waits for each controller until that has been silent
// for so long, since the nearest may have been cut off, or removed, while the rest are fresh.
const reachWithin = time.Second

// redialEvery is the least pause between two tries of another connection.
const redialEvery = 250 * time.Millisecond

// silence is for how long a controller has answered no poll. It belongs to its peer's lock.
type silence struct {
	// since is zero if it owes no answer.
	since time.Time
	// probing says that one question is being given all the time that a poll may take, so that
	// a slow controller does not pass for silent. Probed is when the last such ended.
	probing bool
	probed  time.Time
	// redialAt is when another connection may next be tried.
	redialAt time.Time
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

// redial tries another connection to a controller whose silence has left a poll stale. It tries one at a time.
func (c *Client) redial(p *peer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := &p.silence
	since := s.since
	if since.IsZero() || time.Since(since) < redialEvery || time.Now().Before(s.redialAt) {
		return
	}
	s.redialAt = time.Now().Add(headTimeout)
	go func() {
		ctx, cancel := context.WithTimeout(c.ctx, headTimeout)
		defer cancel()
		p.api.Renew(ctx, func() bool {
			p.mu.Lock()
			defer p.mu.Unlock()
			return s.since.Equal(since)
		})
		p.mu.Lock()
		defer p.mu.Unlock()
		s.redialAt = time.Now().Add(redialEvery)
	}()
}
