package result

import (
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/check/ledger"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/lab/workload"
)

const s = time.Second

// run is the records of a drill of seven controllers, with time 0 at 0.
type run struct{ *records }

func newRun() run {
	rec := newRecords()
	rec.plan = must.Get(bootstrap.New(viewtest.Ring(4, 1), bootstrap.Options{N: 7, Seed: 1})).Plan
	rec.lives = []*life{{}}
	return run{rec}
}

func (r run) strike(at time.Duration, row uint32, action workload.Action, names string) run {
	for name := range strings.FieldsSeq(names) {
		fault := &history.Fault{Row: row, Action: string(action), Controller: name}
		r.lives[0].faults = append(r.lives[0].faults, &history.Record{Time: at.Microseconds(), Kind: &history.Record_Fault{Fault: fault}})
	}
	return r
}

func (r run) paused(names string) run {
	return r.strike(10*s, 1, workload.Pause, names).strike(20*s, 2, workload.Resume, names)
}

func (r run) failRead(at time.Duration) run {
	r.lives[0].reads = append(r.lives[0].reads, read{asked: at.Microseconds(), answered: (at + s).Microseconds(), failed: true})
	return r
}

func TestADrillSaysWhenTheFourthPromiseBroke(t *testing.T) {
	const all = "c1 c2 c3 c4 c5 c6 c7"
	for name, c := range map[string]struct {
		run run
		// Updates that are offered between from and to are saved at to, or else after 50 ms. Some need the robbed switch.
		from, to time.Duration
		robbed   bool
		want     string
	}{
		"all is in time":                 {run: newRun()},
		"a stall with five connected":    {run: newRun().paused("c1 c2"), from: 10 * s, to: 20 * s, want: "the p99 with a quorum"},
		"a stall in one window":          {run: newRun(), from: 30 * s, to: 30*s + 800*time.Millisecond, want: "in the 5s from"},
		"a stall with four connected":    {run: newRun().paused("c1 c2 c3"), from: 10*s - 100*time.Millisecond, to: 20 * s},
		"a stall that came before":       {run: newRun().paused("c1 c2 c3"), from: 8 * s, to: 20 * s, want: "the p99 with a quorum"},
		"a stall that goes on after":     {run: newRun().paused("c1 c2 c3"), from: 10 * s, to: 22 * s, want: "the p99 with a quorum"},
		"a robbed switch waits":          {run: newRun(), from: 30 * s, to: 50 * s, robbed: true, want: "the robbed switch"},
		"a read fails":                   {run: newRun().failRead(s), want: "1 reads failed"},
		"a read fails and is not stale":  {run: newRun().paused("c1 c2 c3").failRead(12 * s), want: "1 reads failed"},
		"a read fails with none running": {run: newRun().paused(all).failRead(12 * s)},
	} {
		var updates []ledger.Update
		isRobbed := func(u ledger.Update) bool { return c.robbed && u.At%(2*s) == 0 }
		for at := time.Duration(0); at < 60*s; at += 10 * time.Millisecond {
			u := ledger.Update{At: at, Done: at + 50*time.Millisecond}
			if at >= c.from && at < c.to && c.robbed == isRobbed(u) {
				u.Done = c.to
			}
			updates = append(updates, u)
		}
		r := new(Result)
		r.judgePromise(c.run.records, updates, isRobbed, 60*s)
		if got := strings.Join(r.Promise.Broken, "; "); !r.Safe() || r.Passed() != (c.want == "") || !strings.Contains(got, c.want) || !strings.Contains(r.Headline(), got) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestABacklogCountsFromTheQuorumsReturnAndDecidesTheVerdict(t *testing.T) {
	for _, c := range []struct {
		drain, lag time.Duration
		want       error
	}{{s / 4, 0, nil}, {s / 4, s, nil}, {s, 0, ErrBroken}, {s, s, ErrNotJudged}} {
		var updates []ledger.Update
		for at := time.Duration(0); at < 60*s; at += 10 * time.Millisecond {
			u := ledger.Update{At: at, Done: at + 50*time.Millisecond}
			if at >= 10*s && at < 20*s {
				u.Done = 20*s + c.drain
			}
			updates = append(updates, u)
		}
		r := &Result{Harness: Harness{Lag: Spread{P99: millis(c.lag)}}}
		r.judgePromise(newRun().paused("c1 c2 c3").records, updates, func(ledger.Update) bool { return false }, 60*s)
		if !errors.Is(r.Verdict(), c.want) {
			t.Errorf("%+v: %v", c, r.Verdict())
		}
	}
}

func TestAnOutageEndsWithARecoveryThatShrinksTheCluster(t *testing.T) {
	r := newRun().strike(s, 1, workload.Kill, "c1 c2 c3 c4 c5 c6 c7").strike(5*s, 2, workload.Restart, "c4 c5 c6 c7")
	four := &cert.Roster{Epoch: 2, Members: r.plan.Roster().Members[3:]}
	r.rosters[2], r.epochs[2] = four, (6 * s).Microseconds()
	if got := r.outages((*cert.Roster).Quorum); len(got) != 1 || got[0].start != s || got[0].end != 6*s {
		t.Errorf("got %+v", got)
	}
}

func TestAFaultOnOneRoleThatHitsTwoControllersFailsTheDrill(t *testing.T) {
	schedule := []workload.Fault{{Action: workload.Pause, Target: workload.Next}, {Action: workload.Pause, Target: "dc1"}}
	r := new(Result)
	r.checkAim(newRun().strike(s, 1, workload.Pause, "c4 c5").strike(s, 2, workload.Pause, "c1 c2 c3").records, schedule)
	if want := []string{"the lab did not play its schedule: fault 1, aimed at next, hit [c4 c5]"}; !reflect.DeepEqual(r.Violations, want) {
		t.Errorf("got %q", r.Violations)
	}
}
