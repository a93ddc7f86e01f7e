package pace

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/cert"
	"github.com/cairn-sdn/cairn/internal/ident"
)

const ms = time.Millisecond

var timing = Timing{Promise: 500 * ms}

func TestTwoLiarsCannotMoveTheQuorumTripPastHonestOnes(t *testing.T) {
	peers := []ident.Member{1, 2, 3, 4, 5, 6}
	for _, lie := range []time.Duration{1, time.Hour} {
		trips := Trips{}
		for i, d := range []time.Duration{lie, lie, 10 * ms, 10 * ms, 20 * ms, 25 * ms} {
			trips.Add(peers[i], d)
		}
		if d := trips.Quorum(peers, 5); d < 10*ms || d > 25*ms {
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

func TestDeadlineDoublesOnlyAfterAnHonestLeaderFailed(t *testing.T) {
	j := NewJudge(timing, 7, 2)
	var now time.Duration
	for leader, want := range []time.Duration{100 * ms, 100 * ms, 100 * ms, 200 * ms} {
		j.Begin(now, ident.Member(leader+1))
		if j.Deadline() != want {
			t.Errorf("after %d short terms the deadline is %v, not %v", leader, j.Deadline(), want)
		}
		now += 130 * ms
	}
	if j.Certified(now + 10*time.Second); j.Deadline() != 100*ms {
		t.Errorf("after ten quiet seconds the deadline is %v", j.Deadline())
	}
}

func TestOnlyTheLeaderAfterFDeposedOnesHasLongerToOpenInABurst(t *testing.T) {
	for _, c := range []struct {
		deposed int
		surge   bool
		want    Doubt
	}{{1, true, Stalled}, {2, false, Stalled}, {2, true, ""}} {
		j, now := NewJudge(timing, 7, 2), time.Minute
		j.Begin(0, 1)
		for i := range c.deposed {
			now += j.Deadline()
			j.Begin(now, ident.Member(i+2))
		}
		e := Evidence{Service: Service{Surge: c.surge}}
		if got := j.Doubts(now+2*j.Deadline(), e); got != c.want {
			t.Errorf("%+v: %q", c, got)
		}
		if got := j.Doubts(now+3*j.Deadline(), e); got != Stalled {
			t.Errorf("%+v, after three deadlines: %q", c, got)
		}
	}
}

func TestSkippedTermsLeaveNoMark(t *testing.T) {
	j := NewJudge(timing, 7, 2)
	j.Begin(0, 1)
	j.Certified(0)
	for leader := range ident.Member(9) {
		j.Begin(ms, leader+2)
		if skipped, want := j.Doubts(ms, Evidence{Silent: true}) == Silent, leader < 7; skipped != want {
			t.Errorf("barren term %d: skipped is %t", leader+1, skipped)
		}
	}
	if j.Deadline() != 100*ms {
		t.Errorf("the deadline is %v", j.Deadline())
	}
}

func TestDeposedLeaderIsSkippedNextTime(t *testing.T) {
	j := NewJudge(timing, 7, 2)
	j.Begin(0, 1)
	if j.Doubts(120*ms, Evidence{}) != "" || j.Doubts(130*ms, Evidence{}) != Stalled {
		t.Error("a leader has 125 ms for a certificate")
	}
	j.Begin(140*ms, 2)
	j.Begin(time.Minute, 1)
	if j.Doubts(time.Minute, Evidence{}) != Deposed {
		t.Error("the deposed leader is waited for again")
	}
}

func TestSlowerTestTellsAHabitFromABurst(t *testing.T) {
	for name, c := range map[string]struct {
		slowUntil      time.Duration
		backlog, doubt bool
	}{"creep": {time.Hour, false, true}, "burst": {300 * ms, false, false}, "overload": {time.Hour, true, false}} {
		j, doubt := NewJudge(timing, 7, 2), false
		j.SetTrip(10 * ms)
		j.Begin(0, 1)
		for now := time.Duration(0); now < 3*time.Second; now += 5 * ms {
			j.Certified(now)
			if j.Timed(35 * ms); now < c.slowUntil {
				j.Timed(90 * ms)
			}
			doubt = j.Doubts(now, Evidence{Service: Service{Backlog: c.backlog}}) == Dawdling || doubt
		}
		if doubt != c.doubt {
			t.Errorf("%s: doubt is %t", name, doubt)
		}
	}
}

func TestSpellsAddUpButBurstsDoNot(t *testing.T) {
	for name, c := range map[string]struct {
		slow, every time.Duration
		doubt       bool
	}{"spells": {400 * ms, 2 * time.Second, true}, "bursts": {800 * ms, 10 * time.Second, false}} {
		j, doubt := NewJudge(timing, 7, 2), false
		j.SetTrip(10 * ms)
		j.Begin(0, 1)
		for now := time.Duration(0); now < time.Minute; now += 5 * ms {
			if j.Certified(now); now%c.every < c.slow {
				j.Timed(90 * ms)
			}
			doubt = j.Doubts(now, Evidence{}) == Dawdling || doubt
		}
		if doubt != c.doubt {
			t.Errorf("%s: doubt is %t", name, doubt)
		}
	}
}

func TestOnlyUnusualRoundTripsAreCongestion(t *testing.T) {
	j := NewJudge(timing, 7, 2)
	j.SetTrip(10 * ms)
	if j.SetTrip(25 * ms); j.Congested(10*ms, 30*ms) != 0 {
		t.Error("liars that slow the quorum to the farthest site are an excuse")
	}
	if j.SetTrip(75 * ms); j.Congested(10*ms, 0) != 5*ms || j.Congested(10*ms, 150*ms) != 7500*time.Microsecond {
		t.Error("the leader does not get four round trips")
	}
	for range 400 {
		j.SetTrip(75 * ms)
	}
	if j.Congested(10*ms, 75*ms) != 0 {
		t.Error("distance passes for congestion for ever")
	}
}

func TestIdleLeaderIsGivenUpEarlyOnlyWhileAllIsCalm(t *testing.T) {
	j, idle := NewJudge(timing, 7, 2), Evidence{Service: Service{Calm: true, Idle: 75 * ms, Ignored: 35 * ms}}
	j.Begin(0, 1)
	j.Certified(0)
	if j.Doubts(50*ms, Evidence{Service: Service{Calm: true, Idle: time.Hour}}) != "" {
		t.Error("it has nothing to propose")
	}
	if j.Doubts(60*ms, Evidence{Service: Service{Idle: time.Hour, Ignored: 35 * ms}}) != "" {
		t.Error("the controller has just lagged itself")
	}
	if j.Certified(140 * ms); j.Doubts(150*ms, idle) != Idle {
		t.Error("it is waited for")
	}
}

func TestFreshnessNeedsAQuorumsLocksAndANewCertificate(t *testing.T) {
	sent, at := time.Unix(100, 0), func(height uint64) cert.Mark { return cert.Mark{Epoch: 1, Term: 1, Height: height} }
	var f Freshness
	f.Ask(sent, 42, at(5))
	answer := func(from ident.Member, nonce, height uint64, voting bool) {
		f.Answer(sent.Add(20*ms), from, nonce, at(height), voting)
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
