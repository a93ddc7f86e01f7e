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
	// It reaches four times as far with each loss, up to 2 to this power.
	reachBits = 9
)

// turns is how a holder shares its key's numbers.
type turns struct {
	// trip is how long its last call took.
	trip time.Duration
	// granted says that its own request was the last that it saw saved.
	granted bool
	// resume is when another holder's turn ends.
	resume time.Time
}

// ask returns how many empty writes are to follow some that have lost their numbers so often, and their nonce.
func (t *turns) ask(losses int) (reach, nonce uint64) {
	if t.granted || losses < 2 {
		t.granted = false
		return 0, 0
	}
	half := uint64(1) << min(2*(losses-1), reachBits) / 2
	doublings := min(bits.Len64(uint64(t.trip/shortestPause)), maxDoublings) //nolint:gosec // It is not negative.
	return half + rand.Uint64N(half), askTag<<32 | uint64(doublings)         //nolint:gosec // Nor is this.
}

// heed pauses if the entry that took a number is a request. Empty signs an empty write with that number.
func (t *turns) heed(taker ident.Hash, empty func(nonce uint64) []byte) {
	for doublings := range uint64(maxDoublings + 1) {
		if ident.Sum(empty(askTag<<32|doublings)) == taker {
			t.granted, t.resume = false, time.Now().Add(shortestPause<<doublings)
			return
		}
	}
}
