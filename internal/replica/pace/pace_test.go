package pace

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

const ms = time.Millisecond

func TestTwoLiarsCannotMoveTheQuorumTripPastHonestOnes(t *testing.T) {
	for _, lie := range []time.Duration{1, time.Hour} {
		trips := make(Peers, 6)
		for i, d := range []time.Duration{lie, lie, 10 * ms, 10 * ms, 20 * ms, 25 * ms} {
			trips[i].Answered(d, 0)
		}
		if d := trips.Trip(5); d < 10*ms || d > 25*ms {
			t.Errorf("liars that answer in %v make D %v", lie, d)
		}
	}
}

func TestClockDiscountsAPause(t *testing.T) {
	var c Clock
	start := time.Unix(1, 0)
	c.Advance(start, 25*ms)
	if got := c.Advance(start.Add(time.Hour), 25*ms); got != 25*ms {
		t.Errorf("an hour's pause counts as %v", got)
	}
}

const least = 75 * ms

// endTerms ends so many terms, each of that length, and returns the time.
func endTerms(j *Judge, now time.Duration, terms int, length time.Duration, during func(now time.Duration)) time.Duration {
	for range terms {
		now += length
		during(now)
		j.Begin(now, least, true)
	}
	return now
}

func begun() *Judge {
	j := NewJudge(7, 2)
	j.Begin(0, least, true)
	return j
}

func TestDeadlineDoublesOnlyAfterAnHonestLeaderFailed(t *testing.T) {
	j := begun()
	now := endTerms(j, 0, 2, least, j.Certified)
	if j.Deadline(least) != least {
		t.Error("two liars have doubled the deadline")
	}
	if endTerms(j, now, 1, least, j.Certified); j.Deadline(least) != 2*least {
		t.Error("three short terms have not doubled the deadline")
	}
}

func TestLongAndSkippedTermsDoNotDoubleTheDeadline(t *testing.T) {
	j := begun()
	now := endTerms(j, 0, 2, least, j.Certified)
	now = endTerms(j, now, 1, 10*least, j.Certified)
	now = endTerms(j, now, 2, least, j.Certified)
	if endTerms(j, now, 5, ms, func(time.Duration) { j.Skip() }); j.Deadline(least) != least {
		t.Errorf("the deadline is %v", j.Deadline(least))
	}
}

func TestTermsWithoutACertificateDoubleTheDeadlineHoweverLongTheyLast(t *testing.T) {
	j := begun()
	if endTerms(j, 0, 3, 10*least, func(time.Duration) {}); j.Deadline(least) != 2*least {
		t.Errorf("the deadline is %v", j.Deadline(least))
	}
}

const promise = 500 * ms

// lead has a leader make certificates for so long, always owing a cut since lag ago, and returns the time.
func lead(j *Judge, now, length, lag time.Duration) time.Duration {
	for end := now + length; now < end; {
		now += 10 * ms
		j.Certified(now)
		j.Relax(now, least, now-lag, promise)
	}
	return now
}

func TestADeadlineThatIsInUseHalvesAfterAQuietTime(t *testing.T) {
	j := begun()
	now := lead(j, endTerms(j, 0, 3, least, j.Certified), 9*time.Second, least)
	if j.Deadline(least) != 2*least {
		t.Error("it was halved too soon")
	}
	if lead(j, now, time.Second, least); j.Deadline(least) != least {
		t.Error("it was not halved")
	}
}

func TestADeadlineThatIsNotInUseFallsBackAtOnce(t *testing.T) {
	j := begun()
	now := endTerms(j, 0, 30, least, func(time.Duration) {})
	if j.Relax(now+promise, least, now+promise, promise); j.Deadline(least) != least<<maxDoublings {
		t.Errorf("with no certificate yet it is %v", j.Deadline(least))
	}
	if lead(j, now+promise, promise, least/2); j.Deadline(least) != least {
		t.Errorf("it is %v", j.Deadline(least))
	}
}

func TestTermsWithCertificatesDoubleTheDeadlineOnlyOnce(t *testing.T) {
	j := begun()
	if endTerms(j, 0, 30, least, j.Certified); j.Deadline(least) != 2*least {
		t.Errorf("the deadline is %v", j.Deadline(least))
	}
}

func TestOnlyAQuorumsSlownessCountsAndOnlyForAWhile(t *testing.T) {
	var f Freshness
	start := time.Unix(100, 0)
	now := start
	ping := func(nonce uint64, trips ...time.Duration) time.Duration {
		f.Ask(now, now.Sub(start), nonce, cert.Mark{})
		for i, trip := range trips {
			f.Answer(now.Add(trip), now.Sub(start)+trip, ident.Member(i+2), nonce, cert.Mark{}, true)
		}
		now = now.Add(50 * ms)
		return f.Slowest(now.Sub(start), 5, 250*ms)
	}
	if got := ping(0, ms, ms, 10*ms, 20*ms, 49*ms); got != 20*ms {
		t.Errorf("one liar that is slow and one that is silent make it %v", got)
	}
	if got := ping(1, ms, ms, ms); got != 50*ms {
		t.Errorf("a ping that still lacks a quorum makes it %v", got)
	}
	if got := ping(2, ms, ms, ms, ms); got != 20*ms {
		t.Errorf("a ping that was lost makes it %v", got)
	}
	for nonce := range uint64(recentQuestions) {
		ping(3+nonce, ms, ms, ms, ms)
	}
	if got := f.Slowest(now.Sub(start), 5, 250*ms); got != ms {
		t.Errorf("it stays at %v", got)
	}
	ping(20)
	if got := f.Slowest(now.Sub(start)+201*ms, 5, 250*ms); got != ms {
		t.Errorf("an outage makes it %v", got)
	}
}

func TestTheLeaderHasOneDeadlineForACutAndTenForACertificate(t *testing.T) {
	j := begun()
	for _, c := range []struct {
		now, owed time.Duration
		want      ComplaintReason
	}{{least - 1, 0, ""}, {least, 0, Late}, {10*least - 1, 10 * least, ""}, {10 * least, 10 * least, Stalled}} {
		if got := j.Complaint(c.now, least, c.owed); got != c.want {
			t.Errorf("at %v, with a cut owed since %v, the reason is %q", c.now, c.owed, got)
		}
	}
	if j.Worked(10*least, least); j.Complaint(10*least, least, 10*least) != "" || j.Complaint(10*least, least, 0) != Late {
		t.Error("its own work must put off the certificate, and must not put off the cut")
	}
}

func TestReasonsToSkipLapseOnceEveryLeaderHasBeenTried(t *testing.T) {
	j := begun()
	now := endTerms(j, 0, 6, ms, func(time.Duration) { j.Skip() })
	if !j.Heeds() {
		t.Error("they lapsed before every leader was tried")
	}
	if now = endTerms(j, now, 1, ms, func(time.Duration) { j.Skip() }); j.Heeds() {
		t.Error("they did not lapse")
	}
	if j.Certified(now); !j.Heeds() {
		t.Error("a certificate did not restore them")
	}
}

func TestFreshnessNeedsAQuorumsLocksAndANewCertificate(t *testing.T) {
	sent, at := time.Unix(100, 0), func(height uint64) cert.Mark { return cert.Mark{Epoch: 1, Term: 1, Height: height} }
	var f Freshness
	f.Ask(sent, 0, 42, at(5))
	answer := func(from ident.Member, nonce, height uint64, voting bool) {
		f.Answer(sent.Add(20*ms), 20*ms, from, nonce, at(height), voting)
	}
	answer(2, 42, 5, true)
	answer(2, 42, 5, true)
	answer(3, 42, 6, true)
	answer(4, 42, 7, true)
	answer(5, 42, 1, false)
	answer(6, 41, 1, true)
	answer(7, 42, 1<<60, true)
	later := sent.Add(30 * ms)
	if !f.Confirmed(at(7), later, 5).IsZero() {
		t.Error("fresh on three answers")
	}
	answer(6, 42, 5, true)
	if !f.Confirmed(at(6), later, 5).IsZero() || !f.Confirmed(at(7), sent.Add(-ms), 5).IsZero() {
		t.Error("fresh below a peer's lock, or with no new certificate")
	}
	if got := f.Confirmed(at(7), later, 5); !got.Equal(sent) {
		t.Errorf("fresh until %v", got)
	}
}
