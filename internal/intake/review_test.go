package intake

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/cert"
)

// forwardReports has a home take on 200 reports.
func (f *fixture) forwardReports() {
	for sw := range 200 {
		f.submit(f.report(300+sw, 1))
	}
	f.verify()
	f.load.surge = surge{} // They stand for reports that came one by one.
}

// lateReports returns a home that has forwarded 200 reports, and is then shown a block of 300 from so many
// other switches. K is 100 reports.
func lateReports(t *testing.T, switches int) *fixture {
	f := newFixture(t, 500, 500, false)
	f.Review(f.now, patience, deadline)
	f.forwardReports()
	f.now += patience + 5*ms
	if switches == 0 {
		return f
	}
	var block [][]byte
	for i := range 300 {
		block = append(block, f.report(i%switches, 1).Raw)
	}
	if _, err := f.Examine(f.now, 1, block, cert.EntryIDs(block), false); err != nil {
		t.Fatal(err)
	}
	return f
}

// watch reviews for so long, lagging all the while or not at all. It returns how many reports were
// escalated, and when the first was late, or 0.
func (f *fixture) watch(length time.Duration, lagging bool) (escalated int, late time.Duration) {
	for passed := time.Duration(0); passed < length; passed, f.now = passed+5*ms, f.now+5*ms {
		if lagging {
			f.Lagged(5 * ms)
		}
		r := f.Review(f.now, patience, deadline)
		if escalated += len(r.Escalate); late == 0 && len(r.Late) > 0 {
			late = passed
		}
	}
	return escalated, late
}

func TestSampleComesFirstAndThenTwiceThePromisedRate(t *testing.T) {
	f := lateReports(t, 0)
	if n, _ := f.watch(deadline/4, false); n == 0 || n > 4 {
		t.Errorf("escalated %d at first", n)
	}
	if n, _ := f.watch(2*deadline, false); n < 100 || n > 160 {
		t.Errorf("escalated %d in the end", n)
	}
}

func TestAHomeOpensUpHalfADeadlineAfterItsSampleOrThriceThatIfStrained(t *testing.T) {
	for name, c := range map[string]struct {
		strained, lagging bool
		sample, opens     time.Duration
	}{
		"calm":     {false, false, patience, deadline / 2},
		"strained": {true, false, patience, 3 * deadline / 2},
		"lagging":  {true, true, patience + deadline/2, 3 * deadline / 2},
	} {
		f := newFixture(t, 500, 500, false)
		f.watch(5*deadline, c.strained)
		f.forwardReports()
		for i, want := range []time.Duration{c.sample, c.opens} {
			// Each is timed from the one before, to within a review and the time taken to verify.
			early, _ := f.watch(want-10*ms, c.lagging)
			due := 0
			for reviews := 0; due == 0 && reviews < 4; reviews++ {
				due, _ = f.watch(5*ms, c.lagging)
			}
			if early > 0 || due == 0 || i == 0 && due > 4 {
				t.Errorf("%s: escalated %d before %v, and %d then", name, early, want, due)
			}
		}
	}
}

func TestExcusesAreBoundedAndNeedManySwitches(t *testing.T) {
	for name, c := range map[string]struct {
		switches int
		lagging  bool
		late     time.Duration
		// sampled is how long only a sample is escalated, at the least.
		sampled time.Duration
	}{
		"a busy leader":                      {300, false, busyDeadlines * deadline, busyDeadlines * deadline},
		"a busy leader and a lagging home":   {300, true, busyDeadlines * deadline, busyDeadlines * deadline},
		"a lagging home":                     {0, true, busyDeadlines * deadline, deadline * 2 / 3},
		"two stolen keys":                    {2, false, deadline, 0},
		"two stolen keys and a lagging home": {2, true, deadline, 0},
	} {
		f := lateReports(t, c.switches)
		f.watcher.began = -deadline
		sample, early := f.watch(c.sampled, c.lagging)
		more, late := f.watch(c.late+10*ms-c.sampled, c.lagging)
		if early != 0 || late == 0 || late+c.sampled <= c.late-5*ms {
			t.Errorf("%s: late after %v, or %v more", name, early, late)
		}
		if opens := c.sampled < c.late; sample > 4 || sample+more == 0 || (sample+more > 4) != opens {
			t.Errorf("%s: escalated %d, and then %d", name, sample, more)
		}
	}
}

// A leader can make its voters catch up as often as it likes, so that must not start their clocks again.
func TestCatchingUpGivesTheLeaderNoMoreTime(t *testing.T) {
	var late [2]time.Duration
	for i, jumps := range []bool{false, true} {
		f := lateReports(t, 300)
		if f.watch(deadline/2, false); jumps {
			f.Jump(f.view)
		}
		_, late[i] = f.watch(4*deadline, false)
	}
	if late[0] == 0 || late[1] != late[0] {
		t.Errorf("late after %v, but after %v without the jump", late[1], late[0])
	}
}
