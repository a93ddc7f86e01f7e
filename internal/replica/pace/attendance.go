package pace

import "time"

// Attendance tells whose votes arrive in time to be of use. Pings show only that a process runs: one
// whose disk hangs, or that has chosen not to vote, still sends them.
//
// Absence is measured in time during which blocks became final. So nobody turns absent while the
// whole cluster stands still, or because the observer was paused. The zero value is ready for use.
type Attendance struct {
	// elapsed is the time spent committing, and last when the newest version became final.
	elapsed time.Duration
	last    time.Time
	// A vote is late if it is for a height below floor, which was final one to two promises ago.
	floor, nextFloor uint64
	raised           time.Duration
	patience         time.Duration
}

// Patience returns how long a controller may go without a vote and still count as voting.
func Patience(promise time.Duration) time.Duration { return 4 * promise }

// Final notes that a version has become final.
func (a *Attendance) Final(now time.Time, version uint64, promise time.Duration) {
	if !a.last.IsZero() {
		a.elapsed += min(now.Sub(a.last), promise/2)
	}
	a.last, a.patience = now, Patience(promise)
	if a.elapsed-a.raised >= promise {
		a.floor, a.nextFloor, a.raised = a.nextFloor, version, a.elapsed
	}
}

// Voted notes a member's vote for the block at a height.
func (a *Attendance) Voted(m *Health, height uint64) {
	if height >= a.floor {
		a.Excuse(m)
	}
}

// Excuse counts a member as having just voted.
func (a *Attendance) Excuse(m *Health) { m.voted = a.elapsed }

// Absent reports whether the others have been committing without the member.
func (a *Attendance) Absent(m *Health) bool { return a.elapsed-m.voted > a.patience }
