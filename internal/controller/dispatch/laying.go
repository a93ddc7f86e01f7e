package dispatch

import (
	"math/bits"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
)

const (
	// No laying round is decided within layingPause of a slow commit.
	layingPause = 200 * time.Millisecond
	// A slow commit within blameWithin of one halves their number, up to maxHalvings times. Each relentAfter without that undoes one.
	blameWithin, relentAfter = 400 * time.Millisecond, 2 * time.Second
	maxHalvings              = 4
)

// laying chooses among the rounds that lay applications' services, so that those get only the cores that commits leave.
// Controllers that have halved them more often take a subset of what the others take, so they still sign the same ones.
type laying struct {
	halvings     int
	laid, judged time.Time
}

// admits is given the time of the last slow commit.
func (l *laying) admits(r forwarding.Round, now, slow time.Time) bool {
	if l.laid.After(l.judged) && slow.After(l.laid) && now.Sub(l.laid) < blameWithin {
		l.halvings, l.judged = min(l.halvings+1, maxHalvings+1), now
	} else if calm := int(now.Sub(l.judged) / relentAfter); calm > 0 {
		l.halvings, l.judged = max(l.halvings-calm, 0), now.Add(-1)
	}
	// The first halving is forgiven, since any burst of reports brings one.
	if now.Sub(slow) < layingPause || bits.TrailingZeros64(r.Tick/2) < l.halvings-1 {
		return false
	}
	l.laid = now
	return true
}
