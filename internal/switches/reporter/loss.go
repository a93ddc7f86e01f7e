package reporter

import (
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/fact"
)

// A link that loses a few frames in a hundred seldom misses enough keep-alives in a row to fall. So the end that finds gaps in their
// numbers stumbles: it shakes hands anew, and reports a "down" together with the "up". The view counts a fall, which keeps
// paths off the link where they have another way. Its gates stay open.
const (
	// A link is lossy while it has had lossyGaps in the time of lossyBeats keep-alives.
	lossyGaps, lossyBeats = 3, 300
	// stumbleEvery leaves a third of the view's shortest hold-down for the report to arrive.
	stumbleEvery = fact.FirstHoldDown * 2 / 3
)

// loss is what a port knows of the keep-alives that have not reached it.
type loss struct {
	// gaps has the times of the latest, oldest first.
	gaps [lossyGaps]time.Time
	// stumbles counts those since the link turned lossy. The last began at stumbledAt, with offer.
	stumbles   int
	stumbledAt time.Time
	offer      fact.Counter
}

func (l *loss) noteGap(now time.Time) {
	copy(l.gaps[:], l.gaps[1:])
	l.gaps[lossyGaps-1] = now
}

func (ls *links) tickLoss(p *port) {
	l := &p.pulse.loss
	switch {
	case ls.now.Sub(l.gaps[0]) > lossyBeats*ls.config.KeepAlive:
		l.stumbles = 0
	case p.phase != settled || !p.up || ls.stream.late() || ls.uplink.strained():
	case l.stumbles < fact.UnsteadyFalls || ls.now.Sub(l.stumbledAt) >= stumbleEvery:
		if l.stumbles++; l.stumbles == 1 {
			ls.observer.Problem(0, fmt.Errorf("the link at port %q loses frames, so services keep off it where they can", p.name))
		}
		ls.ports.raise(p) // This counter is kept for the "down".
		ls.offer(p)
		l.stumbledAt, l.offer = ls.now, ls.stream.end(p).Counter
	}
}

// sayStumble puts the "down" before the "up" of an offer that has been accepted, if that was a stumble's.
func (ls *links) sayStumble(p *port) {
	if p.pulse.loss.offer == ls.stream.end(p).Counter {
		p.unsigned = append(p.unsigned, waitingStatement{statement{p, p.n - 1, false}, p.down(p.n - 1), farEndOf(p.peer)})
	}
}
