package replica

import "time"

// backlog tells when the controller itself is what blocks wait for.
//
// Blocks are slow to be certified only if more than f controllers are slow, and then too few are left
// to end the term. So it is enough that each leaves its own slowness out of the leader's time, and none
// has to believe what another says of itself.
type backlog struct {
	// jobs counts the unfinished jobs that hold up a vote. There have been some ever since working,
	// and the last finished at rested.
	jobs            int
	working, rested time.Duration
	// sync is the sync that is being waited for, since syncing.
	sync    uint64
	syncing time.Duration
}

// breather is the longest pause between two jobs that is no rest: one's result starts the other.
const breather = 500 * time.Microsecond

// track counts a job from now until its result is taken.
func (r *Replica) track(priority Priority, work func() finished) func() finished {
	if priority == Normal {
		return work
	}
	b := &r.backlog
	if b.jobs++; b.jobs == 1 && r.awake-b.rested > breather {
		b.working = r.awake
	}
	return func() finished {
		done := work()
		return func(r *Replica) {
			b.jobs, b.rested = b.jobs-1, r.awake
			done(r)
		}
	}
}

// excuseLag takes off the leader's clock what this controller's jobs, disk, loop or pings have lagged
// since the last review. Work that takes under a tenth of the deadline is part of every round, and is no lag.
func (r *Replica) excuseLag() {
	b, w := &r.backlog, &r.watch
	if d := &r.disk; d.done >= b.sync {
		b.sync, b.syncing = d.asked, r.awake
	}
	passed := r.awake - w.reviewed
	behind := max(passed-w.period, r.awake-b.syncing)
	if b.jobs > 0 {
		behind = max(behind, r.awake-b.working)
	}
	congested := w.judge.Congested(passed, r.peers.freshness.Unanswered(r.now, r.roster().Quorum()))
	if lag := max(min(behind-w.judge.Deadline()/10, passed), congested); lag > 0 {
		w.judge.Lagged(r.awake, r.pool.Lagged(lag))
	}
}
