package replica

import (
	"fmt"
	"sync/atomic"
)

// Counters for the probe.
var ProbeMaking, ProbeMade, ProbeOffered, ProbeFinal, ProbeEntries atomic.Int64

// Probe describes the queues.
func (r *Replica) Probe() string {
	if r == nil || r.lanes == nil {
		return ""
	}
	made := int64(-1)
	if n := r.core.Newest(); n != nil {
		made = int64(n.Header.Height - r.core.Base().Header.Height)
	}
	return fmt.Sprintf("%s %s made=%d makingMs=%d madeEntries=%d offered=%d final=%d behind=%v writable=%v surge=%v follower=%q", r.home.Probe(), r.lanes.Probe(), made,
		ProbeMaking.Swap(0)/1e6, ProbeMade.Swap(0), ProbeOffered.Swap(0), ProbeFinal.Swap(0), r.behind(), r.now.Before(r.status.WritableUntil), r.status.Surge, r.recovery.follower.Progress())
}

// Probed is the last to be flushed.
var Probed atomic.Pointer[Replica]
