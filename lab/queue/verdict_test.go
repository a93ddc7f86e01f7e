//go:build linux

package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func sampleGate(t *testing.T) gate {
	open, excused := filepath.Join(t.TempDir(), "open"), filepath.Join(t.TempDir(), "excused")
	must.Pass(t, os.WriteFile(open, []byte("a/open: BUG: <=50 of * leaked\na/rare sometimes: LATE: it took <=900 ms\n"), 0o600))
	must.Pass(t, os.WriteFile(excused, []byte("# A comment.\ncases/a/dummy - no dummy interfaces\nrace/* TestDrill* the race detector\ncases/a/wide - it needs\n"), 0o600))
	return must.Get(readGate(open, excused))
}

func TestVerdicts(t *testing.T) {
	g := sampleGate(t)
	skipped := func(test, why string) string {
		return "=== RUN   " + test + "\n    a_test.go:1: " + why + "\n--- SKIP: " + test + " (0.00s)\nPASS\n"
	}
	// Each play meets a stall, which excuses nothing but lateness.
	for _, c := range []struct {
		kind        kind
		name        string
		status      int
		log         string
		first, last verdict
	}{
		{script, "cases/a/fixed", right, "", passed, passed},
		{script, "cases/a/fixed", right, "c1.log: panic: no", failed, failed},
		{script, "cases/a/fixed", buggy, "BUG: 20 packets leaked", failed, failed},
		{script, "cases/a/fixed", setUpFailed, "SET-UP FAILED: the service carries nothing", failed, failed},
		{script, "cases/a/fixed", late, "", noVerdict, failed},
		{script, "cases/a/fixed", late, "violations 1", failed, failed},
		{script, "cases/a/fixed", unfitMachine, "no dummy interfaces", noVerdict, failed},
		{script, "cases/a/dummy", unfitMachine, "this kernel has no dummy interfaces", notJudged, notJudged},
		{script, "cases/a/dummy", unfitMachine, "the machine is busy", noVerdict, failed},
		{script, "cases/a/open~2", buggy, "BUG: 50 of red's packets leaked", knownIssue, knownIssue},
		{script, "cases/a/open", buggy, "BUG: 51 of red's packets leaked", failed, failed},
		{script, "cases/a/open", buggy, "BUG: the service is down", failed, failed},
		{script, "cases/a/open", buggy, "panic: no\nBUG: 5 of red's packets leaked", failed, failed},
		{script, "cases/a/open", right, "", noVerdict, failed},
		{script, "cases/a/open", setUpFailed, "BUG: 5 of red's packets leaked", failed, failed},
		{script, "cases/a/open", notStarted, "", failed, failed},
		{script, "cases/a/rare", right, "", knownIssue, knownIssue},
		{script, "cases/a/rare", late, "LATE: it took 899.5 ms", knownIssue, knownIssue},
		{script, "cases/a/rare", late, "LATE: it took 900.5 ms", failed, failed},
		{test, "test/a", 1, "--- FAIL: TestA (1.00s)", failed, failed},
		{test, "test/a", unfitMachine, "", failed, failed},
		{test, "test/a", late, "", failed, failed},
		{test, "test/a", right, skipped("TestA", "known issue some-bug: lost: 3"), passed, passed},
		{test, "test/a", right, skipped("TestA", "it needs dnsmasq"), failed, failed},
		{test, "ovs/kernel", right, "testing: warning: no tests to run\nPASS\n", failed, failed},
		{batch, "test/a", right, skipped("TestA", "it needs dnsmasq"), failed, failed},
		{test, "test/a", right, skipped("TestDrill/b", "not judged: the race detector is on"), noVerdict, failed},
		{test, "race/a/b", right, skipped("TestDrill/b", "not judged: the race detector is on"), passed, passed},
		{test, "race/a/b", right, skipped("TestOther", "not judged: the race detector is on"), noVerdict, failed},
		{drill, "record/a", 1, "", failed, failed},
		{drill, "record/a", late, "", failed, failed},
		{drill, "record/a", unfitMachine, "", noVerdict, failed},
		{batch, "lint", 1, "", failed, failed},
		{hunt, "hunt/a", 1, "", found, found},
	} {
		o := outcome{status: c.status, stall: time.Second, findings: scan(c.log)}
		first, last := g.judge(job{name: c.name, kind: c.kind}, o), g.judge(job{name: c.name, kind: c.kind, played: chances - 1}, o)
		if first.verdict != c.first || last.verdict != c.last {
			t.Errorf("%+v: %s at first, and %s at last", c, first.verdict, last.verdict)
		}
	}
}

func TestLatenessWithNoStallAndAHangAreFinal(t *testing.T) {
	for _, o := range []outcome{{status: late}, {status: late, hung: true, stall: time.Second}} {
		if r := (gate{}).judge(job{kind: script}, o); r.verdict != failed {
			t.Errorf("%+v: %s", o, r.verdict)
		}
	}
}

func TestAJobThatIsNotRunFailsUnlessItIsExcused(t *testing.T) {
	for name, want := range map[string]verdict{"cases/a/wide": notRun, "cases/a/other": failed} {
		if got := sampleGate(t).unplayed(job{name: name}, "it needs 24 cores").verdict; got != want {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestParallelTestsKeepTheirOwnLines(t *testing.T) {
	f := scan(`=== RUN   TestA
=== PAUSE TestA
=== RUN   TestB
=== RUN   TestB/one
    b_test.go:5: panic: this one is expected
        and goes on
=== CONT  TestA
    a_test.go:9: wrong
a child speaks
=== NAME  TestB/one
    b_test.go:7: it needs root
--- FAIL: TestA (0.10s)
--- PASS: TestB (0.00s)
    --- SKIP: TestB/one (0.00s)
FAIL
`)
	if f.output != "    a_test.go:9: wrong\na child speaks\n--- FAIL: TestA (0.10s)\nFAIL\n" || f.grave != "" || !slices.Equal(f.skips, []skip{{"TestB/one", "it needs root"}}) {
		t.Errorf("%+v", f)
	}
}

func TestBadListsOfOpenCasesAndExcusesAreRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "list")
	for _, text := range []string{"a/b\n", "a/b sometimes\n", "a/b: one\na/b: two\n"} {
		must.Pass(t, os.WriteFile(path, []byte(text), 0o600))
		if _, err := readGate(path, os.DevNull); err == nil {
			t.Errorf("the open cases %q are accepted", text)
		}
	}
	must.Pass(t, os.WriteFile(path, []byte("test/a TestA\n"), 0o600))
	if _, err := readGate(os.DevNull, path); err == nil {
		t.Error("an excuse with no reason is accepted")
	}
}
