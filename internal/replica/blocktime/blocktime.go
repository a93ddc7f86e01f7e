// Package blocktime holds the rules for dating blocks. Drains, the limit of silence and the forwarding
// rounds run on block time, so it has to follow the controllers' clocks, also when those have been wrong.
//
// Within a term time never falls. A term's first block is dated afresh by its leader's clock, and so may
// be earlier than its parent. A voter admits a time that is near its own clock, or no further from it
// than the parent's was, and complains of a leader whose time does not keep pace. So time that ran ahead
// with the clocks stands still once they are put right, the leader is replaced, and the next one sets it back.
//
// Times are in microseconds since 1970.
package blocktime

import "time"

// MaxSkew is how far from a voter's clock a leader may move block time.
const MaxSkew = 10 * time.Second

// Admits reports whether a voter whose clock shows now may vote for a block of that time.
func Admits(now time.Time, parent, block int64) bool {
	return min(parent, now.Add(-MaxSkew).UnixMicro()) <= block && block <= max(parent, now.Add(MaxSkew).UnixMicro())
}

// Next dates a block within a term.
func Next(now time.Time, parent int64) int64 { return max(parent, now.UnixMicro()) }

// Opening dates a term's first block. It waits out a small difference between two leaders' clocks, which
// the voters have patience for.
//
// A leader is wary if the terms before its own have come to nothing. The clocks may then be so far apart that
// no new time has a quorum, so it does not go back: every voter admits the parent's time.
func Opening(now time.Time, parent int64, promise time.Duration, wary bool) int64 {
	if wary || parent <= now.Add(promise/4).UnixMicro() {
		return Next(now, parent)
	}
	return now.UnixMicro()
}

// Monitor follows the times of one term's blocks. Its zero value is ready for a new term.
type Monitor struct {
	started bool
	// first and last are when the term's first and newest blocks arrived, and time is the newest one's.
	first, last time.Duration
	time        int64
	// lag is how far time has fallen behind half speed, and off how far it was from the clock.
	lag, off time.Duration
}

// Arrival is when a block reached a voter. It does not depend on how long the voter then took to check it.
type Arrival struct {
	// Awake is by a clock that is never set, and leaves out the voter's own pauses.
	Awake time.Duration
	Wall  time.Time
}

// Observe takes the term's blocks in order.
func (w *Monitor) Observe(at Arrival, blockTime int64) {
	if !w.started {
		*w = Monitor{started: true, first: at.Awake, last: at.Awake, time: blockTime}
	}
	moved := time.UnixMicro(blockTime).Sub(time.UnixMicro(w.time))
	w.lag = max(w.lag+(at.Awake-w.last)/2-moved, 0)
	w.last, w.time, w.off = at.Awake, blockTime, at.Wall.Sub(time.UnixMicro(blockTime)).Abs()
}

// Wrong reports whether the leader should lose its term: time has stood still for a promise, or has run slow
// to the same effect, or is not near the clock. The last needs two promises in office, so that every
// leader gets something done even if no two clocks agree.
func (w *Monitor) Wrong(promise time.Duration) bool {
	return w.lag > promise/2 || w.off > MaxSkew && w.last-w.first > 2*promise
}
