package pace

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// openQuestions is how many pings are remembered: enough to time answers that take twice the promise.
const openQuestions = 20

// recentQuestions span the promise.
const recentQuestions = 10

// Freshness works out until when a controller's version may pass for current.
//
// Whatever was saved before a ping was sent is locked at f+1 honest controllers, one of which is in
// any quorum. So a controller that has applied a certificate at or above a quorum's answers, its own
// included, has missed nothing that is older than the ping. An answer need not be proved: claiming
// too high a lock only keeps that answer from counting, as silence would.
type Freshness struct {
	questions []question
	confirmed time.Time
}

type question struct {
	nonce   uint64
	sent    time.Time
	awake   time.Duration
	own     cert.Mark
	answers []answer
}

type answer struct {
	from   ident.Member
	lock   cert.Mark
	counts bool
	// took is by the Clock.
	took time.Duration
}

// Ask notes a ping, and the controller's own lock as it is sent.
func (f *Freshness) Ask(now time.Time, awake time.Duration, nonce uint64, own cert.Mark) {
	f.questions = append(f.questions, question{nonce: nonce, sent: now, awake: awake, own: own})
	f.questions = f.questions[max(0, len(f.questions)-openQuestions):]
}

// Answer notes a pong, and returns its round trip if it is the peer's first to an open ping. Only
// the answer of a peer that votes, and so has its memory, counts towards a quorum.
func (f *Freshness) Answer(now time.Time, awake time.Duration, from ident.Member, nonce uint64, lock cert.Mark, voting bool) (time.Duration, bool) {
	for i := range f.questions {
		q := &f.questions[i]
		if q.nonce == nonce && !slices.ContainsFunc(q.answers, func(a answer) bool { return a.from == from }) {
			q.answers = append(q.answers, answer{from, lock, voting, awake - q.awake})
			return now.Sub(q.sent), true
		}
	}
	return 0, false
}

// Slowest returns the longest that a quorum has taken to answer one of the last few pings, or has been taking.
// It is at most limit, and a wait that goes on past that is an outage, which does not count.
// It goes by the Clock, as the deadline does that it stretches. Liars cannot lengthen it: without them the honest are a quorum.
func (f *Freshness) Slowest(awake time.Duration, quorum int, limit time.Duration) (longest time.Duration) {
	answered, waiting := false, time.Duration(0)
	for _, q := range slices.Backward(f.questions[max(0, len(f.questions)-recentQuestions):]) {
		if len(q.answers) >= quorum-1 {
			longest, answered = max(longest, min(q.answers[quorum-2].took, limit)), true
		} else if !answered { // Otherwise it was lost, not slow.
			waiting = awake - q.awake
		}
	}
	if waiting <= limit {
		longest = max(longest, waiting)
	}
	return longest
}

// Confirmed returns when the newest ping was sent that shows the controller to have missed nothing, given the
// newest applied certificate and when it was applied. Answers are fresh for the promised latency from then.
func (f *Freshness) Confirmed(applied cert.Mark, at time.Time, quorum int) time.Time {
	for _, q := range slices.Backward(f.questions) {
		if !q.sent.After(f.confirmed) {
			break
		}
		covered := 1
		for _, a := range q.answers {
			if a.counts && !a.lock.After(applied) {
				covered++
			}
		}
		if covered >= quorum && !q.own.After(applied) && !at.Before(q.sent) {
			f.confirmed = q.sent
		}
	}
	return f.confirmed
}

// Advancing reports whether the applied certificate was made since one of the open pings: enough voters to make a quorum with
// the controller had not locked it then. So the others are committing, and the controller has not merely caught up with them.
func (f *Freshness) Advancing(applied cert.Mark, quorum int) bool {
	return slices.ContainsFunc(f.questions, func(q question) bool {
		below := 1
		for _, a := range q.answers {
			if a.counts && applied.After(a.lock) {
				below++
			}
		}
		return below >= quorum
	})
}

// Forget drops the open pings, whose answers came from another roster, or were judged by lost memory.
func (f *Freshness) Forget() { f.questions = nil }
