package mesh

import (
	"context"
	"errors"
	"sync"
	"time"
)

// A peer that offends is not read for a while, so TCP pushes back and it costs nothing. Each ban is
// twice as long as the one before, up to a limit: a peer that mends its ways may be needed.
const (
	firstBan = time.Second
	lastBan  = 8 * time.Second
	// A peer that has behaved for this long since its last ban starts again from firstBan.
	forgetAfter = 10 * time.Second
)

var errBanned = errors.New("the peer was banned")

// ban is the record of one peer's offences.
type ban struct {
	mu           sync.Mutex
	began, until time.Time
	length       time.Duration
	// heard is when the ban takes hold, if that is not at once.
	heard time.Time
}

// impose starts a ban, unless one is in force: what a peer sent before its ban is the same offence.
func (b *ban) impose(now time.Time, grace time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.Before(b.until) {
		return
	}
	if now.Sub(b.until) > forgetAfter {
		b.length = 0
	}
	b.length = min(max(2*b.length, firstBan), lastBan)
	b.began, b.until, b.heard = now.Add(grace), now.Add(grace+b.length), time.Time{}
	if grace > 0 {
		b.heard = b.began
	}
}

func (b *ban) lift() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.until = time.Time{}
}

// shorten cuts the present ban to the length of a first one.
func (b *ban) shorten() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if end := b.began.Add(firstBan); end.Before(b.until) {
		b.until = end
	}
}

func (b *ban) holds(now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return !now.Before(b.heard) && now.Before(b.until)
}

// serve returns nil at once if there is no ban. Otherwise it waits for the ban's end and returns an
// error, so that the connection closes and takes its backlog with it.
func (b *ban) serve(ctx context.Context) error {
	if !b.holds(time.Now()) {
		return nil
	}
	tick := time.NewTicker(firstBan / 10)
	defer tick.Stop()
	for ctx.Err() == nil && b.holds(time.Now()) {
		select {
		case <-tick.C:
		case <-ctx.Done():
		}
	}
	return errBanned
}
