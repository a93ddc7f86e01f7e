package health

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/ident"
)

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
	voted            map[ident.Member]time.Duration
	patience         time.Duration
	// finals has the versions within the lag limit, oldest first. kept is when each member last voted
	// promptly, and lagged when it was last seen to lag.
	finals       []final
	kept, lagged map[ident.Member]time.Duration
}

// final is a version, and the elapsed time at which it became final.
type final struct {
	version uint64
	at      time.Duration
}

// Patience returns how long a controller may go without a vote and still count as voting.
func Patience(promise time.Duration) time.Duration { return 4 * promise }

// Final notes that a version has become final.
func (a *Attendance) Final(now time.Time, version uint64, promise time.Duration) {
	if !a.last.IsZero() {
		a.elapsed += min(now.Sub(a.last), promise/2)
	}
	a.last, a.patience = now, Patience(promise)
	for a.finals = append(a.finals, final{version, a.elapsed}); a.elapsed-a.finals[0].at > a.lagLimit(); {
		a.finals = a.finals[1:]
	}
	if a.elapsed-a.raised >= promise {
		a.floor, a.nextFloor, a.raised = a.nextFloor, version, a.elapsed
	}
}

// Voted notes a member's vote for the block at a height.
func (a *Attendance) Voted(m ident.Member, height uint64) {
	if height >= a.floor {
		a.Excuse(m)
	}
	if len(a.finals) == 0 || height >= a.finals[0].version {
		if a.kept == nil {
			a.kept, a.lagged = map[ident.Member]time.Duration{}, map[ident.Member]time.Duration{}
		}
		a.kept[m] = a.elapsed
	}
}

// lagLimit is a fifth of the promise, which is about how long a switch waits for one home.
func (a *Attendance) lagLimit() time.Duration { return a.patience / 20 }

// Lags reports whether the member's votes have for a while come long after their blocks were final. Its
// switches' receipts are then as late. It goes on saying so for two promises, so that they do not move to and fro.
func (a *Attendance) Lags(m ident.Member) bool {
	if a.kept != nil && a.elapsed-a.kept[m] > 2*a.lagLimit() {
		a.lagged[m] = a.elapsed
	}
	at, ever := a.lagged[m]
	return ever && a.elapsed-at < a.patience/2
}

// Excuse counts a member as having just voted.
func (a *Attendance) Excuse(m ident.Member) {
	if a.voted == nil {
		a.voted = map[ident.Member]time.Duration{}
	}
	a.voted[m] = a.elapsed
}

// Absent reports whether the others have been committing without the member.
func (a *Attendance) Absent(m ident.Member) bool { return a.elapsed-a.voted[m] > a.patience }
