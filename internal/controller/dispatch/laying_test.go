package dispatch

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
)

func TestLayingFindsTheRateThatCommitsBear(t *testing.T) {
	var l laying
	var slow, freeAt time.Time
	tick := uint64(1)
	// Each round takes the spare cores for some time, and commits are slow once that has piled up.
	play := func(cost time.Duration) (laid, slowed int) {
		for range 1000 {
			tick += 2
			now := time.Unix(1, 0).Add(time.Duration(tick) * forwarding.Tick)
			if freeAt.Sub(now) > 300*time.Millisecond {
				slow, slowed = now, slowed+1
			}
			if l.admits(forwarding.Round{Tick: tick}, now, slow) {
				laid, freeAt = laid+1, now.Add(max(0, freeAt.Sub(now))+cost)
			}
		}
		return laid, slowed
	}
	if laid, slowed := play(300 * time.Millisecond); laid < 150 || slowed > 80 {
		t.Errorf("with cores for 266 rounds it took %d, and commits were slow at %d", laid, slowed)
	}
	if laid, _ := play(forwarding.Tick); laid < 900 {
		t.Errorf("with cores for all it took %d", laid)
	}
}
