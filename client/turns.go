package client

import (
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// A write with operations gets the next number or follows its holder's last, so it never passes another holder's. But a busy holder always has the
// next number in flight. So one that keeps losing asks for a turn, with empty writes that reach beyond the other's and end its run. The
// other then pauses for one trip of the asker's. It knows the request by its hash, as both have the key and sign alike.

const (
	askTag = 0x77616974
	// A request is for shortestPause, doubled up to so many times.
	shortestPause, maxDoublings = 10 * time.Millisecond, 8
	// It has at least half as many writes as its reach.
	leastReach, mostReach = 4, 512
)

// request is what has come of a holder's last.
type request uint8

const (
	// unasked is also for one that has given way to another holder's.
	unasked request = iota
	asked
	granted
)

// turns is how a holder shares its key's numbers.
type turns struct {
	// trip is how long its last call took.
	trip  time.Duration
	last  request
	reach uint64
	// resume is when another holder's turn ends.
	resume time.Time
}

// ask returns how many empty writes are to follow some that have lost their numbers so often, and their nonce.
// It reaches further only if its last request fell short of a run: among many holders, longer ones would only use up the grant's rate.
func (t *turns) ask(losses int) (count, nonce uint64) {
	last := t.last
	if t.last = unasked; losses < 2 {
		t.reach = leastReach
	}
	if losses < 2 || last == granted {
		return 0, 0
	}
	if last == asked {
		t.reach = min(4*t.reach, mostReach)
	}
	t.last = asked
	doublings := min(bits.Len64(uint64(t.trip/shortestPause)), maxDoublings)   //nolint:gosec // It is not negative.
	return t.reach/2 + rand.Uint64N(t.reach/2), askTag<<32 | uint64(doublings) //nolint:gosec // Nor is this.
}

// heed pauses if the entry that took a number is a request. Empty signs an empty write with that number.
func (t *turns) heed(taker ident.Hash, empty func(nonce uint64) []byte) {
	for doublings := range uint64(maxDoublings + 1) {
		if ident.Sum(empty(askTag<<32|doublings)) == taker {
			t.last, t.resume = unasked, time.Now().Add(shortestPause<<doublings)
			return
		}
	}
}
