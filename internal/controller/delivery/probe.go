package delivery

import (
	"fmt"
	"sync/atomic"
	"time"
)

var probeMessages, probeReports, probeLate, probeSaved, probeCarried, probeSpare, probeProbes, probeLock atomic.Int64

// Probe describes the credit.
func (c *Core) Probe() string {
	var used [classes]int
	var lines [2]int
	var busy, held, late int
	var closed int
	var behind, quiet time.Duration
	for i := range c.shards {
		s := c.shards[i].enter(time.Now(), nil)
		for k := range used {
			used[k] += s.credit.used[k] >> 10
		}
		lines[0], lines[1] = lines[0]+len(s.credit.lines[0]), lines[1]+len(s.credit.lines[1])
		busy, held, late, closed = busy+len(s.busy), held+len(s.standby.held), late+len(s.late), s.credit.window.closed>>10
		behind, quiet = s.behind(), s.retryAfter()
		s.leave()
	}
	return fmt.Sprintf("msgs=%d reports=%d late=%d alreadySaved=%d carried=%d spare=%d probes=%d usedKiB=%v closedKiB=%d lines=%v busy=%d standby=%d lateList=%d lagMs=%d quietMs=%d",
		probeMessages.Swap(0), probeReports.Swap(0), probeLate.Swap(0), probeSaved.Swap(0), probeCarried.Swap(0), probeSpare.Swap(0), probeProbes.Swap(0), used, closed, lines, busy, held, late, behind.Milliseconds(), quiet.Milliseconds())
}

// Probed is the last to be made.
var Probed atomic.Pointer[Core]
