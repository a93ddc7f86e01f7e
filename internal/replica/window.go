package replica

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/evidence"
)

const (
	// minWindow carries twice the promised 5,000 reports a second through a round of 125 ms, and
	// burstWindow a whole burst in one round.
	minWindow   = evidence.MaxBlockWork
	firstWindow = 2 * evidence.MaxBlockWork
	burstWindow = 4 * evidence.MaxBlockWork
	maxWindow   = 14 * evidence.MaxBlockWork
	// blockWork is a full block's: about 600 reports. A backlog is cut small, so that the leader applies
	// one block while the voters check a second and the homes send the receipts of a third.
	blockWork = evidence.MaxBlockWork / 2
	// A small window is cut into this many blocks, for the same reason.
	blocksPerWindow = 6
)

// window bounds the work that a leader has in flight.
//
// Work past what the voters can check and store only queues in front of them, where overdue entries
// cannot overtake it, and so gets the leader deposed. How much that is depends on their machines and
// on the entries. So the leader times its blocks, and keeps the window as large as it can while they
// are certified within the deadline. Aiming lower would starve a cluster whose network is congested,
// as a smaller window does not shorten that delay.
type window struct {
	size evidence.Work
	// cut is when the window was last made smaller, and filled is set once it has held work back.
	cut    time.Time
	filled bool
	// round is how long blocks have lately taken.
	round time.Duration
}

func newWindow() window { return window{size: firstWindow} }

// room returns the work that the next block may hold, or 0 or less if it must wait. A leader that
// the voters count as busy has longer, so it need not hold back a burst that finds them quick.
func (w *window) room(inFlight evidence.Work, busy bool, deadline time.Duration) evidence.Work {
	size := w.size
	if busy && w.round < deadline {
		size = max(size, burstWindow)
	}
	block := min(size/blocksPerWindow, blockWork)
	if left := size - inFlight; left < block {
		w.filled, block = true, left
	}
	return block
}

// certified takes note of how long a block took, if it is the leader's own.
func (w *window) certified(now time.Time, block applied, busy bool, deadline time.Duration) {
	if block.proposed.IsZero() {
		return
	}
	took := now.Sub(block.proposed)
	w.round += (took - w.round) / 8
	if busy {
		deadline += deadline / 2 // The voters allow three, as an overdue entry may wait two rounds.
	}
	switch {
	case took <= deadline*2/3 && (w.filled || w.size < firstWindow):
		w.size, w.filled = min(w.size+block.content.Work/2, maxWindow), false
	case took > deadline && w.filled && block.proposed.After(w.cut):
		w.size, w.cut, w.filled = max(w.size*3/4, minWindow), now, false
	}
}
