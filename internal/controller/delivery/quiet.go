package delivery

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

// A controller that many switches wait for asks them for quiet: to send it no retry or probe for a time. In return it does unasked all
// that a retry would have had it do. So the word never has to be taken back, and an honest home is worth as much quiet as not.

const (
	// A crowd of leastWaiters or more is quiet for so long that it asks 1,000 questions a second, but for longestQuiet promises at most.
	leastWaiters, quietPerWaiter, longestQuiet = 1000, time.Millisecond, 12
	// keptFor is how many promises a receipt stays owed, and a place in line is kept, without a word from the switch.
	keptFor = longestQuiet + 4
	// reminderRate is how many reminders are given in a second, and reminderBurst how far ahead of that.
	reminderRate, reminderBurst = 20_000, 10 * time.Millisecond
)

// reminders are what quiet switches are owed: standbys' receipts, and credit in place of none. Most have had a receipt from
// their carriers, and have nothing more to sign, so these wait for calm.
type reminders struct {
	due []*account
	// strainedAt is when there was last more urgent work.
	strainedAt time.Time
	pace       elapsed.Allowance
}

// quietness is what an account needs for that.
type quietness struct {
	// quietUntil is what the switch was last told by retryAfter, and receipted how far the last receipt from here went.
	quietUntil time.Time
	receipted  evidence.Position
	// reminded says that it has a place among the reminders. That is for a receipt, or because its last answer had no credit.
	reminded, lacksReceipt, lacksCredit bool
	// patient is what its last report said.
	patient bool
}

func (s *shard) isQuiet(a *account) bool { return a.quietUntil.After(s.now) }

// lapsed reports whether a switch has gone without a word for so long that it is owed nothing. An outage does not count:
// the switch may be asked for quiet again and again, and repeats nothing meanwhile.
func (s *shard) lapsed(heardAt time.Time) bool {
	kept := keptFor * s.promise()
	return !s.inOutage() && s.now.Sub(s.progress.resumedAt) > kept && s.now.Sub(heardAt) > kept
}

// retryAfter returns for how long a switch should leave this controller alone. A lost receipt then costs more, so it is 0
// unless there is a standing queue or a crowd in line, or the promise is broken already.
func (s *shard) retryAfter() (wait time.Duration) {
	crowd := len(s.credit.lines[express])
	if !s.writable(s.now) || s.behind() > s.promise() || s.credit.window.standing() {
		wait, crowd = min(6*s.behind(), longestQuiet*s.promise()), crowd+len(s.busy)
	}
	if crowd *= len(s.core.shards); crowd >= leastWaiters {
		wait = max(wait, min(time.Duration(crowd)*quietPerWaiter, longestQuiet*s.promise()))
	}
	return wait
}

// standIn plays the first retry of each held report whose switch is slow to send it, or has been asked not to.
func (s *shard) standIn() {
	for b := &s.standby; b.retried < len(b.held) && s.now.Sub(b.held[b.retried].since) >= s.promise()/2; b.retried++ {
		switch h := &b.held[b.retried]; {
		case h.raw == nil || !h.from.patient && !s.isQuiet(h.from):
		case h.at.Compare(s.saved(h.from.sw)) > 0:
			s.owe(h.from, h.path, h.report, h.before)
		case s.isQuiet(h.from) && h.at.Compare(h.from.receipted) > 0:
			h.from.replyTo, h.from.lacksReceipt = h.path, true
			s.remind(h.from)
		}
	}
}

func (s *shard) giveReceipt(a *account, path Path) *Reply {
	r := s.reply(a, path)
	r.receipt, a.receipted = true, s.saved(a.sw)
	return r
}

// giveCredit returns the credit for an answer. A quiet switch that is told of none may never ask again, so it is owed a reminder.
func (s *shard) giveCredit(a *account) uint32 {
	bytes := s.creditOf(a)
	if a.lacksCredit = bytes == 0 && s.isQuiet(a); a.lacksCredit {
		s.remind(a)
	}
	return bytes
}

func (s *shard) remind(a *account) {
	if !a.reminded {
		a.reminded, s.reminders.due = true, append(s.reminders.due, a)
	}
}

// giveReminders returns how soon more may be due. A switch whose quiet has ended asks for itself.
func (s *shard) giveReminders() (wait time.Duration) {
	r := &s.reminders
	if !s.writable(s.now) || s.retryAfter() > 0 || s.progress.waiting > 0 && s.behind() > s.promise()/2 {
		r.strainedAt = s.now
	}
	if s.now.Sub(r.strainedAt) < s.promise()/2 { // A large commit makes any overload seem over for a moment.
		return s.promise()
	}
	for ; len(r.due) > 0; r.due = r.due[1:] {
		if r.pace.Ahead(s.now) > reminderBurst {
			return reminderBurst / 2
		}
		a := r.due[0]
		unreceipted := a.lacksReceipt && s.saved(a.sw).Compare(a.receipted) > 0
		if a.reminded, a.lacksReceipt = false, false; !s.isQuiet(a) || !unreceipted && !a.lacksCredit {
			continue
		}
		if r.pace.Spend(s.now, 1, s.part(reminderRate)); unreceipted {
			s.giveReceipt(a, a.replyTo)
		} else {
			s.newReply(a, a.path)
		}
	}
	return s.promise()
}
