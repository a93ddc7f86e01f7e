package gateway

import (
	"net"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/lab/kit/known"
)

// callers is a number for each errand.
type callers = [receipt.Errands]int

// crowdOf has that many callers of each errand wait at a 4-core home of 12,000 switches.
func crowdOf(seats int, waiting callers) (a *admission, dismissed *int) {
	dismissed = new(int)
	a = newAdmission(4, 12_000, seats, func(net.Conn) { *dismissed++ })
	for e, n := range waiting {
		for range n {
			a.add(caller{new(net.TCPConn), []byte("\x16\x03" + receipt.Errand(e).Protocol()), start})
		}
	}
	return a, dismissed
}

func admitFor(a *admission, d time.Duration, l load) (in [receipt.Errands]int) {
	for now := start; now.Sub(start) < d; now = now.Add(admitEvery) {
		for c, _ := a.next(now, l); c.conn != nil; c, _ = a.next(now, l) {
			in[receipt.ErrandIn(c.hello)]++
		}
	}
	return in
}

func TestAfterAnOutageEverySwitchGetsOneHomeBeforeMostGetASecond(t *testing.T) {
	a, _ := crowdOf(6000, callers{receipt.Homeless: 2000, receipt.Spare: 4000})
	if in := admitFor(a, time.Second, load{busy: true}); in[receipt.Homeless] != 2000 || in[receipt.Spare] < 50 || in[receipt.Spare] > 150 {
		t.Errorf("let in: %v", in)
	}
}

func TestHomelessSwitchesWithChangesGoAheadOfIdleOnes(t *testing.T) {
	for busy, idle := range map[bool]int{true: 0, false: 1000} {
		a, _ := crowdOf(50_000, callers{receipt.Homeless: 600, receipt.Idle: 40_000})
		if in := admitFor(a, time.Second, load{busy: busy}); in[receipt.Homeless] != 600 || !about(in[receipt.Idle], idle) {
			t.Errorf("busy %v: let in %v", busy, in)
		}
	}
}

func TestCallersThatAllClaimToBeHomelessRushOnlyOnce(t *testing.T) {
	a, _ := crowdOf(50_000, callers{receipt.Homeless: 50_000})
	if in := admitFor(a, 10*time.Second, load{}); in[receipt.Homeless] > 3000+10*1500+50 {
		t.Errorf("let in: %v", in)
	}
}

func TestBootingSwitchesWaitWhileReportsDo(t *testing.T) {
	for delay, want := range map[time.Duration]int{0: 1200, backlogDelay: 600, 3 * backlogDelay: 120} {
		a, _ := crowdOf(6000, callers{receipt.Homeless: 10, receipt.Booting: 2000, receipt.Spare: 2000})
		in := admitFor(a, time.Second, load{delay: delay, busy: true})
		if in[receipt.Homeless] != 10 || !about(in[receipt.Booting], want) || !about(in[receipt.Spare], 75) {
			t.Errorf("with a delay of %v, let in: %v", delay, in)
		}
	}
}

func about(got, want int) bool { return got >= want*9/10 && got <= want*11/10 }

func TestSpareConnectionsTrickleInUntilABacklogHasGone(t *testing.T) {
	for busy, want := range map[bool]int{true: 75, false: 1200} {
		a, _ := crowdOf(6000, callers{receipt.Spare: 2000})
		if in := admitFor(a, time.Second, load{busy: busy}); !about(in[receipt.Spare], want) {
			t.Errorf("busy %v: let in %v", busy, in)
		}
	}
}

func TestSpareCallersLoseTheirSeatsFirstAndNobodyWaitsForEver(t *testing.T) {
	a, dismissed := crowdOf(100, callers{receipt.Homeless: 60, receipt.Booting: 30, receipt.Spare: 50})
	if *dismissed != 40 || len(a.queue[receipt.Spare]) != 10 {
		t.Errorf("%d were dismissed, and %d spare ones wait", *dismissed, len(a.queue[receipt.Spare]))
	}
	if a.expire(start.Add(11 * time.Second)); *dismissed != 100 {
		t.Errorf("after 11 s, %d were dismissed", *dismissed)
	}
	if a.expire(start.Add(time.Minute + 1)); *dismissed != 140 {
		t.Errorf("in the end %d were dismissed", *dismissed)
	}
}

func TestSpareConnectionsWaitOutACrowdOfBootingSwitchesButNotAFew(t *testing.T) {
	for booting, want := range map[int]int{10: 1250, 600: 90} {
		a, _ := crowdOf(6000, callers{receipt.Booting: booting, receipt.Spare: 2000})
		if in := admitFor(a, time.Second, load{}); in[receipt.Booting] != booting || !about(in[receipt.Spare], want) {
			t.Errorf("with %d booting, let in %v", booting, in)
		}
	}
}

func TestABackupCallIsLetInWhenTheHomeCouldServeIt(t *testing.T) {
	for l, want := range map[load]int{
		{busy: true}: 1250, {busy: true, delay: backupDelay}: 75, {busy: true, slow: true}: 75,
		{slow: true}: 1250, // The sites are far apart, and the home has little to do.
	} {
		a, _ := crowdOf(6000, callers{receipt.Backup: 2000})
		if in := admitFor(a, time.Second, l); !about(in[receipt.Backup], want) {
			t.Errorf("with %+v, let in %v", l, in)
		}
	}
}

func TestBackupCallsWaitForFirstChoicesAndStopNoSpareOne(t *testing.T) {
	a, _ := crowdOf(10_000, callers{receipt.Booting: 2000, receipt.Backup: 4000, receipt.Spare: 1000})
	if in := admitFor(a, time.Second, load{}); !about(in[receipt.Booting], 1200) || !about(in[receipt.Backup], 75) || !about(in[receipt.Spare], 75) {
		t.Errorf("let in: %v", in)
	}
}

func TestBackupCallsWaitOutACrowdOfFirstChoices(t *testing.T) {
	a, _ := crowdOf(6000, callers{receipt.Homeless: 360, receipt.Backup: 2000})
	if in := admitFor(a, backupDelay, load{}); in[receipt.Homeless] != 360 || in[receipt.Backup] > 25 {
		t.Errorf("let in: %v", in)
	}
}

// A home that was cut off has lost its connections, so its own gate shows nothing of the backlog that the others have.
func TestBackupCallsWaitOutTheStartOfABacklog(t *testing.T) {
	a, _ := crowdOf(6000, callers{receipt.Backup: 4000})
	a.next(start, load{busy: true, stale: true})
	if in := admitFor(a, calmAfter, load{}); in[receipt.Backup] > 50 {
		t.Errorf("let in: %v", in)
	}
}

func TestAFullHomeMakesRoomAtTheCostOfCallersThatAreNoFirstChoice(t *testing.T) {
	a, dismissed := crowdOf(100, callers{receipt.Homeless: 1, receipt.Booting: 1, receipt.Backup: 2, receipt.Spare: 1})
	if !a.makeRoom() || len(a.queue[receipt.Spare]) != 0 || !a.makeRoom() || !a.makeRoom() || a.makeRoom() || *dismissed != 3 {
		t.Errorf("%d were dismissed, and %d wait", *dismissed, a.waiting())
	}
}

// After every controller was down, one in a site of two is the first choice of a sixth of the switches, and a backup of
// twice as many. Their handshakes alone outlast the promise.
func TestABacklogIsLetInWithinThePromise(t *testing.T) {
	const switches, promise = 12_000 / 6, 500 * time.Millisecond
	a, _ := crowdOf(10_000, callers{receipt.Homeless: switches, receipt.Backup: 2 * switches})
	in := admitFor(a, promise, load{busy: true})[receipt.Homeless]
	known.Bug(t, "backlog-after-outage", "switches that wait for a handshake for longer than the promise", switches-in, switches/2)
}
