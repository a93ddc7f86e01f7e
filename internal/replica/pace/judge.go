package pace

import "time"

const (
	maxDoublings = 6
	// stalledDeadlines is the time for a certificate, and a term that lasts that long is not short.
	stalledDeadlines = 10
	// calmPromises is how long a term lasts before a deadline that its leader uses is halved.
	calmPromises = 20
)

// ComplaintReason is a reason to complain about a term. The empty one is none.
type ComplaintReason string

// The reasons.
const (
	Resigned ComplaintReason = "the leader has resigned"
	Lied     ComplaintReason = "the leader has lied"
	Gone     ComplaintReason = "the leader has hung up"
	Silent   ComplaintReason = "the leader is silent"
	Fallen   ComplaintReason = "the leader and another controller have fallen silent together"
	Late     ComplaintReason = "the leader has not had a proposal confirmed in time"
	Stalled  ComplaintReason = "no block was certified in time"
	Voided   ComplaintReason = "the term's opening holds a handover from a replaced incarnation"
	Mistimed ComplaintReason = "the leader's block time does not follow the clock"
)

// Judge keeps the deadline for the leaders of one epoch. Its times are readings of a Clock.
type Judge struct {
	n, f      int
	doublings int
	// shortTerms counts the terms in a row that ended soon, and barren those without a certificate.
	shortTerms, barren int

	// began is when the term began, and calm the same or when the deadline was last halved. Progress is when
	// there was last a certificate, put off by the controller's own work since. Needed is when the term began, or its
	// leader was last late by the least deadline.
	began, calm, progress, needed time.Duration
	// timed is set if the term has a leader that could have saved it.
	timed bool
}

// NewJudge returns a judge for n controllers, f of which may be faulty.
func NewJudge(n, f int) *Judge { return &Judge{n: n, f: f} }

// Deadline returns T, given the least that it can be.
func (j *Judge) Deadline(least time.Duration) time.Duration { return least << j.doublings }

// Begin starts a term. The deadline doubles only after f+1 short terms in a row, as one of them must have
// been an honest leader's, unless the faults move from one leader to the next. So it doubles again only if
// none of those terms made a certificate.
func (j *Judge) Begin(now, least time.Duration, hasLeader bool) {
	if now-j.began >= stalledDeadlines*j.Deadline(least) && j.barren == 0 {
		j.shortTerms = 0
	} else if j.timed {
		j.shortTerms++
	}
	if j.shortTerms > j.f {
		if j.shortTerms = 0; j.doublings == 0 || j.barren > j.f {
			j.doublings = min(j.doublings+1, maxDoublings)
		}
	}
	j.barren++
	j.began, j.calm, j.progress, j.needed, j.timed = now, now, now, now, hasLeader
}

// Certified notes a new certificate of the present term.
func (j *Judge) Certified(now time.Duration) { j.progress, j.barren = now, 0 }

// Relax ends all doubling once the leader has made certificates and kept the least deadline for a whole promise. One
// that goes on using the longer deadline has it halved now and then. The leader has owed a confirmed cut since owed.
func (j *Judge) Relax(now, least, owed, promise time.Duration) {
	if j.barren > 0 || j.late(now, least, owed) != "" {
		j.needed = now
	}
	switch {
	case now-j.needed >= promise:
		j.doublings = 0
	case j.doublings > 0 && now-j.calm >= calmPromises*promise:
		j.doublings, j.calm = j.doublings-1, now
	}
}

// Worked notes time in which the controller was itself making a block, and so could expect no certificate.
func (j *Judge) Worked(now, d time.Duration) { j.progress = min(j.progress+d, now) }

// Heeds reports whether reasons to skip a leader count. They lapse after n terms without a certificate, or
// too many of them could leave no leader at all.
func (j *Judge) Heeds() bool { return j.barren <= j.n }

// Skip notes that the term is not held against the deadline.
func (j *Judge) Skip() { j.timed = false }

// Complaint returns why the leader is late, if it is. It has owed a confirmed cut since owed.
func (j *Judge) Complaint(now, least, owed time.Duration) ComplaintReason {
	return j.late(now, j.Deadline(least), owed)
}

func (j *Judge) late(now, deadline, owed time.Duration) ComplaintReason {
	switch {
	case now-owed >= deadline:
		return Late
	case now-j.progress >= stalledDeadlines*deadline:
		return Stalled
	}
	return ""
}
