package runbook

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/check"
	"github.com/cairn-sdn/cairn/lab/check/result"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/starved"
)

// rollingUpgrade is newUpgrade, for an earlier release whose controllers can run beside this one's.
func rollingUpgrade(t *testing.T) *upgrade {
	u := newUpgrade(t)
	if !u.runsBeside() {
		t.Skip("the earlier release's controllers speak another protocol")
	}
	return u
}

// While the liar is silent and a controller is down, a version needs every other vote, of whichever release.
func TestUpgradeAndGoBackUnderLoadWithALiar(t *testing.T) {
	const seconds = 120
	u := rollingUpgrade(t)
	u.must(os.Mkdir(u.Dir, 0o700))
	u.programs = t.TempDir()
	if out, err := exec.Command("go", "build", "-o", u.programs, "../../cmd/cairn-lab").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	u.run(fmt.Sprint("cairn-lab gen small net --services 40 --rate 50 --seconds ", seconds))
	faults := "at_ms,action,target,arg\n0,lie,c4,equivocate\n0,lie,c4,forge\n0,lie,c4,bad-route\n0,lie,c4,bad-snapshot\n"
	u.must(os.WriteFile(filepath.Join(u.Dir, "net/faults.csv"), []byte(faults), 0o644))

	// The exit status also tells of latency, which is left to the benchmarks.
	machine := starved.Watch(t)
	out, _ := u.command(fmt.Sprintf("cairn-lab drill net --out out --writes 20 --applications 3 --mirror --patience 3m --upgrade-rules %d --upgrade-from %s", u.rules(), filepath.Join(u.source, "bin/cairn-lab"))).CombinedOutput()
	var r result.Result
	text, _ := os.ReadFile(filepath.Join(u.Dir, "out/result.json"))
	finalized := regexp.MustCompile(`(\d+)\.\d s  the operators' order to finalize the upgrade holds`).FindSubmatch(out)
	if json.Unmarshal(text, &r) != nil || finalized == nil {
		t.Fatalf("the drill did not get through the upgrade:\n%s", out)
	}
	r.Violations = machine.JudgeTimed(r.Violations, check.StaleSpan)
	if !r.Safe() || r.Updates.Lost > 0 || len(r.Outages) > 0 || len(r.CatchUpS) != 3*7 || !slices.Equal(r.Convicted, []string{"c4"}) || r.Writes.Applied == 0 {
		t.Fatalf("%s\n%s", out, strings.Join(r.Violations, "\n"))
	}
	// The last release laid the services, and this one has laid them again on the switches that moved. One that is left out is a violation.
	if moved := regexp.MustCompile(`(?s)40 of 40 services have a path.*every switch runs this release`); !moved.Match(out) || r.Services.Protected == 0 {
		t.Fatalf("the services did not come through the upgrade: %+v\n%s", r.Services, out)
	}
	t.Logf("finalized after %s s\n%s", finalized[1], r.Headline())
	if must.Get(strconv.Atoi(string(finalized[1]))) >= seconds {
		starved.NotJudged(t, "all held, but the machine was so slow that the load ended before the upgrade")
	}
}

func TestUpgradeOneControllerAtATime(t *testing.T) {
	u := rollingUpgrade(t)
	defer u.showLogsIfFailed()
	earlier, present := filepath.Join(u.source, "bin"), programs
	u.programs = earlier
	u.blameless += "|not that of a controller in the newest roster" // One that is pardoned calls under its old key until it is restarted.
	u.found()
	u.convictAndPardon()

	u.roll(present, "c1", "c2")
	u.await("cairnctl upgrade status", fmt.Sprintf(`(?s)under rules version %d.*c3 .*not upgraded.*c2 .* %d +ready.*MIRROR.* %[1]d +NOT READY`, u.rules(), evidence.CurrentRules))
	u.awaitRefusal("cairnctl upgrade finalize --force", "at most 1 of the controllers may be left behind")
	u.refused("cairnctl plan check finalize", "no such file")

	// This release pardons, recovers and backs up, and the last one reads all that it has written.
	u.roll(present, "c3", "c4")
	u.awaitRefusal("cairnctl upgrade finalize", "these mirrors cannot follow")
	u.rollMirror(present)
	u.rekey("c2")
	u.recoverFromALoss()
	all := []string{"c1", "c2", "c3", "c5"}
	past := fmt.Sprint(" --mirror ", u.mirror, " --version ", u.saveFlow())
	u.await("cairnctl export csv before"+past, "")
	u.await("cairnctl backup c1 nightly", "")
	u.draftFinalize()

	u.roll(earlier, all...)
	u.rollMirror(earlier)
	u.await("cairnctl export csv after"+past, "")
	u.wantSameRows("before/flows.csv", "after/flows.csv")
	u.restore("c3", "nightly")
	u.programs = present
	u.awaitRefusal("cairnctl plan apply finalize --force", "at most 1 of the controllers may be left behind")

	// One controller and the mirror are left behind.
	tooOld := fmt.Sprint("knows only up to ", u.rules())
	u.roll(present, "c1", "c2", "c3")
	u.awaitRefusal("cairnctl plan apply finalize", `(?s)these mirrors cannot follow.*c5 \(not upgraded\).*pass --force`)
	u.await("cairnctl plan apply finalize --force", "is certified")
	u.await("cairnctl status", "(?s)3 of 4 controllers.*c5 .*halted.*"+tooOld)
	u.saveFlow()
	u.awaitLog("mirror", "tagging reads stale")
	u.awaitRefusal("cairnctl upgrade finalize again", "nothing to finalize")
	u.programs = earlier
	u.await("cairnctl route a b --linearizable", "fresh\ncost 10")
	u.stop("c3")
	u.refused("cairn controller --config c3/cairn.toml", tooOld)
	u.programs = present
	u.controllers("c3")
	u.stop("c5")
	u.controllers("c5")
	u.awaitVoting()
	u.rollMirror(present)
	u.await("cairnctl upgrade status --json", `"finalized": true,\s+"ready": true`)

	// What was stored under the earlier rules still serves.
	u.restore("c1", "nightly")
	u.rekey("c3")
	u.remove("after")
	u.await("cairnctl export csv after"+past, "")
	u.wantSameRows("before/flows.csv", "after/flows.csv")
	u.wantSavedFlows()
	u.wantNoBlame("c1", "c2", "c3")

	// A recovery from before the upgrade's end goes back to the earlier rules, and the operators finalize again.
	u.kill(all...)
	u.remove("c1/data", "finalize", "recovery")
	u.run("cairnctl restore nightly c1")
	u.beginRecovery()
	newcomers := []string{"c6", "c7", "c8"}
	for _, name := range newcomers {
		u.keygen(name)
	}
	u.run("cairnctl recover draft recovery nightly --accept-loss --remove c2,c3,c5 --add c6 --add c7 --add c8")
	u.signAndApply([]string{"c1"}, newcomers)
	u.controllers("c1", "c6", "c7", "c8")
	u.awaitVoting()
	u.await("cairnctl upgrade status", fmt.Sprint("under rules version ", u.rules()))
	u.finalize()
	u.saveFlow()
	u.await("cairnctl route a b --mirror "+u.mirror, "fresh\ncost 10")
}

// rules returns the latest that the earlier release knows.
func (u *upgrade) rules() int {
	source := must.Get(os.ReadFile(filepath.Join(u.source, "internal/signed/evidence/rules.go")))
	return must.Get(strconv.Atoi(string(regexp.MustCompile(`CurrentRules = Rules(\d+)`).FindSubmatch(source)[1])))
}

// awaitRefusal repeats a command until it gives that reason, as a stall may give it another. It must fail every time.
func (u *upgrade) awaitRefusal(line, pattern string) {
	u.t.Helper()
	must.Eventually(u.t, func() error {
		out, err := u.command(line).CombinedOutput()
		if err == nil {
			u.t.Fatalf("%s: want a refusal, got success: %s", line, out)
		}
		if !regexp.MustCompile(pattern).Match(out) {
			return fmt.Errorf("%s: want a refusal with %q, got %s", line, pattern, out)
		}
		return nil
	})
}

func (u *upgrade) rollMirror(programs string) {
	u.t.Helper()
	u.stop("mirror")
	u.programs = programs
	u.launch("mirror", "cairn mirror --config mirror.toml")
	u.await("cairnctl route a b --mirror "+u.mirror, "fresh\ncost 10")
}

// roll restarts each controller in turn as one of those programs, and has a flow saved while it is down.
func (u *upgrade) roll(programs string, names ...string) {
	u.t.Helper()
	u.programs = programs
	for _, name := range names {
		u.wantNoBlame(name)
		u.stop(name)
		u.saveFlow()
		u.controllers(name)
		u.awaitVoting()
	}
}
