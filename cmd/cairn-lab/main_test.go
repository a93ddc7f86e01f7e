package main

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/check"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/check/result"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/starved"
)

// asLab makes the test binary stand in for cairn-lab, which starts itself again for each process.
const asLab = "CAIRN_TEST_AS_LAB"

func TestMain(m *testing.M) {
	if os.Getenv(asLab) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

// bench is a folder to run the lab in, with a small workload in net.
type bench struct {
	*testing.T
	dir, program string
	machine      *starved.Machine
}

func newBench(t *testing.T, seconds int, faults ...string) bench {
	b := bench{t, t.TempDir(), must.Get(os.Executable()), starved.Watch(t)}
	b.run("gen", "small", "net", "--seconds", strconv.Itoa(seconds), "--rate", "100")
	b.write("net/faults.csv", "at_ms,action,target,arg\n"+strings.Join(faults, "\n"))
	return b
}

func (b bench) path(name string) string { return filepath.Join(b.dir, name) }

func (b bench) write(name, text string) {
	if err := os.WriteFile(b.path(name), []byte(text), 0o644); err != nil {
		b.Fatal(err)
	}
}

func (b bench) read(name string) []byte {
	text, err := os.ReadFile(b.path(name))
	if err != nil {
		b.Fatal(err)
	}
	return text
}

func (b bench) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(b.Context(), b.program, args...)
	cmd.Dir, cmd.Env = b.dir, append(os.Environ(), asLab+"=1")
	return cmd
}

func (b bench) run(args ...string) {
	b.Helper()
	if out, err := b.command(args...).CombinedOutput(); err != nil {
		b.Fatalf("cairn-lab %v: %v\n%s", args, err, out)
	}
}

// judge runs a command that ends with the checker's verdict in out. Latency is left to the benchmarks and the simulator.
func (b bench) judge(args ...string) {
	b.Helper()
	cmd := b.command(args...)
	out, err := cmd.CombinedOutput()
	var r result.Result
	text, _ := os.ReadFile(b.path("out/result.json"))
	if json.Unmarshal(text, &r) != nil || !b.safe(r) || (err == nil) != r.Passed() || err != nil && cmd.ProcessState.ExitCode() != exitStatus(r.Verdict()) {
		b.Fatalf("cairn-lab %v: %v\n%s", args, err, out)
	}
}

// safe is r.Safe, and judges the rule on stale answers apart. That rule takes every controller to be in reach that is
// under no fault, and a reader rightly gives up on those that are starved.
func (b bench) safe(r result.Result) bool {
	b.Helper()
	r.Violations = b.machine.JudgeTimed(r.Violations, check.StaleSpan)
	return r.Safe()
}

// refused runs the lab, which must fail with the given words, and returns its output.
func (b bench) refused(why string, args ...string) string {
	b.Helper()
	out, err := b.command(args...).CombinedOutput()
	if err == nil || !bytes.Contains(out, []byte(why)) {
		b.Errorf("cairn-lab %v: want a refusal with %q, got %v\n%s", args, why, err, out)
	}
	return string(out)
}

// start starts the lab, and returns a function that waits for a line of its output.
func (b bench) start(args ...string) (cmd *exec.Cmd, await func(prefix string)) {
	cmd = b.command(args...)
	out, err := cmd.StdoutPipe()
	if cmd.Stderr = os.Stderr; err != nil || cmd.Start() != nil {
		b.Fatalf("cairn-lab %v did not start", args)
	}
	b.Cleanup(func() { _ = cmd.Wait() })
	lines := bufio.NewScanner(out)
	return cmd, func(prefix string) {
		b.Helper()
		for lines.Scan() {
			if strings.HasPrefix(lines.Text(), prefix) {
				return
			}
		}
		b.Fatalf("cairn-lab %v ended without a line that starts with %q", args, prefix)
	}
}

func (b bench) part(zero time.Time, kind string, args ...string) (cmd *exec.Cmd, await func(prefix string)) {
	return b.start(slices.Concat([]string{"part", kind, "run", "--out", "out", "--start", zero.Format(time.RFC3339Nano)}, args)...)
}

func (b bench) interrupt(cmd *exec.Cmd) {
	b.Helper()
	if err := cmd.Process.Signal(os.Interrupt); err != nil {
		b.Fatal(err)
	}
	if err := cmd.Wait(); err != nil {
		b.Fatalf("cairn-lab %v: %v", cmd.Args[1:], err)
	}
}

// passed checks a drill's outputs, and returns its result.
func (b bench) passed(exported ...string) *result.Result {
	b.Helper()
	r := new(result.Result)
	if err := json.Unmarshal(b.read("out/result.json"), r); err != nil {
		b.Fatal(err)
	}
	if u := r.Updates; !b.safe(*r) || u.Offered < 100 || u.Certified+u.Excused != u.Offered || len(r.Checked) == 0 {
		b.Fatalf("the result is\n%s\n%v", r.Headline(), r.Violations)
	}
	if first := b.firstFreshRead(); first == never || r.Reads.Fresh == 0 && first < time.Duration(len(r.Seconds)-1)*time.Second {
		b.Fatalf("the first fresh read was asked at %v, and the result counts %d:\n%s", first, r.Reads.Fresh, r.Headline())
	} else if r.Reads.Fresh == 0 {
		b.machine.Errorf("no read was fresh until the schedule's end:\n%s", r.Headline())
	}
	for _, name := range exported {
		for _, file := range []string{"links.csv", "flows.csv", "routes.csv"} {
			if got := b.read(filepath.Join("out/export", name, file)); bytes.Count(got, []byte("\n")) < 100 || !bytes.Equal(got, b.read(filepath.Join("out/export", exported[0], file))) {
				b.Errorf("%s of %s is short, or unlike that of %s", file, name, exported[0])
			}
		}
	}
	return r
}

const never = time.Duration(math.MaxInt64)

// firstFreshRead returns how long after time 0 the first question was asked that got a fresh answer. Readers wait for
// one past the schedule's end.
func (b bench) firstFreshRead() time.Duration {
	first := never
	for _, f := range must.Get(history.Files(b.path("out/history"))) {
		zero := int64(math.MaxInt64)
		must.Pass(b, f.Scan(func(rec *history.Record) error {
			if rec.GetMilestone().GetStage() == history.Stage_STAGE_ZERO {
				zero = rec.Time
			} else if read := rec.GetRead(); read != nil && read.Asked > zero && read.Error == "" && !read.Stale && !read.Linearizable {
				first = min(first, time.Duration(read.Asked-zero)*time.Microsecond)
			}
			return nil
		}))
	}
	return first
}

// faultsKeptTheirOrder reports whether no fault struck before an earlier one of the schedule. Each controller takes its own
// in turn, so after a stall they can overlap in ways that the schedule has not.
func (b bench) faultsKeptTheirOrder() bool {
	var faults []*history.Record
	for _, f := range must.Get(history.Files(b.path("out/history"))) {
		must.Pass(b, f.Scan(func(rec *history.Record) error {
			if rec.GetFault().GetRow() > 0 {
				faults = append(faults, proto.CloneOf(rec))
			}
			return nil
		}))
	}
	slices.SortStableFunc(faults, func(x, y *history.Record) int { return cmp.Compare(x.Time, y.Time) })
	return slices.IsSortedFunc(faults, func(x, y *history.Record) int { return cmp.Compare(x.GetFault().Row, y.GetFault().Row) })
}

func TestDrillThroughFaults(t *testing.T) {
	b := newBench(t, 7,
		"0,lie,c4,forge", "500,kill,leader", "1000,restart,all", "1500,honest,c4",
		"2000,isolate,dc1", "3500,heal,all",
		"4000,pause,c5", "4500,resume,c5", "4500,wipe,c6", "4600,restart,c6", "6500,rollback,c7,1000", "6600,restart,c7")
	b.judge("drill", "net", "--out", "out", "--rtt", "10,20,25", "--switches-per-process", "8")
	r := b.passed("c1", "c2", "c3", "c4", "c5", "c6", "c7")
	if n := len(r.Outages); n > 1 && !b.faultsKeptTheirOrder() {
		starved.NotJudged(t, "the faults swapped places, which made another outage")
	} else if n != 1 {
		t.Errorf("the cut should be the one outage:\n%s", r.Headline())
	}
	if !slices.Equal(r.Liars, []string{"c4"}) || len(r.CatchUpS) == 0 || r.LeaderChanges == 0 {
		t.Errorf("the faults left too little trace:\n%s", r.Headline())
	}
	if !bytes.Contains(b.read("out/report.html"), []byte("isolate c1")) {
		t.Error("the report does not mark the cut")
	}
}

func TestDrillThroughCrashes(t *testing.T) {
	b := newBench(t, 6,
		"500,crash,leader", "500,crash,next", "1500,restart,all",
		"3000,pause,c7", "3500,crash,dc1", "3500,crash,dc2", "3500,crash,dc3", "3600,restart,all", "3601,crash,c4", "3700,restart,c4")
	b.judge("drill", "net", "--out", "out", "--rtt", "10,20,25")
	if r := b.passed("c1", "c2", "c3", "c4", "c5", "c6", "c7"); len(r.Outages) == 0 || len(r.CatchUpS) < 7 {
		t.Errorf("the crashes left too little trace:\n%s", r.Headline())
	}
}

func TestDrillEvictsAControllerWhileDatagramsAreLost(t *testing.T) {
	b := newBench(t, 3, "500,evict,c2")
	b.judge("drill", "net", "--out", "out", "--controllers", "4", "--shared-connections", "--loss", "1", "--mirror", "--copies")
	if r := b.passed("c1", "c3", "c4", "c5"); r.Checked["answers from a mirror"] == 0 || r.Checked["versions told to watchers"] == 0 || r.Checked["linearizable answers"] == 0 {
		t.Errorf("the answers of the mirror, the copies or the linearizable reads went unchecked: %v", r.Checked)
	}
}

func TestDrillFailsWhenUpdatesAreLost(t *testing.T) {
	b := newBench(t, 2, "500,kill,c1", "500,kill,c2")
	// The patience also bounds the start and the load, which must outlast a stall of the disk.
	out, err := b.command("drill", "net", "--out", "out", "--controllers", "4", "--patience", "20s").CombinedOutput()
	var r result.Result
	if err == nil || json.Unmarshal(b.read("out/result.json"), &r) != nil || r.Updates.Lost == 0 || len(r.Outages) != 1 {
		t.Fatalf("with no quorum the drill gave %v\n%s", err, out)
	}
}

func TestPartsSurviveTheLossOfASupervisor(t *testing.T) {
	b := newBench(t, 3, "0,lie,c4,forge", "500,honest,c4")
	b.run("prepare", "net", "--run", "run", "--controllers", "4")
	zero := time.Now().Add(3 * time.Second)
	three, _ := b.part(zero, "controller", "c1", "c2", "c3")
	fourth, awaitFourth := b.part(zero, "controller", "c4")
	switches, awaitSwitches := b.part(zero, "switches", "dc1", "dc2", "dc3")
	readers, _ := b.part(zero, "readers", "dc1", "dc2", "dc3")

	awaitFourth("the operators' order to pardon c4")
	pid := b.pid("c4")
	_ = fourth.Process.Kill()
	b.awaitEnd(pid)
	fourth, _ = b.part(zero, "controller", "c4")

	awaitSwitches("settled")
	b.interrupt(switches)
	b.interrupt(readers)
	must.Pass(t, os.MkdirAll(b.path("flawed/export/c2/links.csv/in the way"), 0o755))
	b.refused("c2 could not be exported", "export", "net", "--run", "run", "--out", "flawed")
	b.run("export", "net", "--run", "run", "--out", "out")
	b.interrupt(three)
	b.interrupt(fourth)
	b.judge("merge", "net", "--run", "run", "--out", "out")
	if r := b.passed("c1", "c2", "c3"); !bytes.Contains(b.read("out/report.html"), []byte("kill c4 power cut")) || len(r.Outages) > 0 {
		t.Errorf("the loss of c4 is misreported:\n%s", r.Headline())
	}

	must.Pass(t, os.Remove(b.path("out/export/version")))
	b.refused("export did not finish", "merge", "net", "--run", "run", "--out", "out")
	must.Pass(t, os.Rename(b.path("out/history"), b.path("flawed/history")))
	if out := b.refused("export: c2", "merge", "net", "--run", "run", "--out", "flawed"); strings.Contains(out, "export did not finish") {
		t.Errorf("one controller's failure, which may be a liar's, passes for an unfinished export:\n%s", out)
	}
}

func (b bench) pid(name string) (pid int) {
	if _, err := fmt.Sscan(string(b.read(filepath.Join("run", name, "pid"))), &pid); err != nil {
		b.Fatal(err)
	}
	return pid
}

// awaitEnd waits until a process is gone, or is a zombie that init has yet to reap.
func (b bench) awaitEnd(pid int) {
	clock.Poll(b.Context(), 20*time.Millisecond, func() bool {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		return syscall.Kill(pid, 0) != nil || bytes.Contains(stat, []byte(") Z ")) && len(threads) <= 1
	})
}

func TestUpServesUntilInterrupted(t *testing.T) {
	b := newBench(t, 0)
	up, await := b.start("up", "net", "--run", "run", "--controllers", "4")
	await("ready")
	b.refused("in use", "up", "net", "--run", "run")
	c, err := client.Open(b.path("run/client.toml"))
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	network, _, err := c.Network(t.Context())
	if err != nil || len(network.Links) == 0 || slices.ContainsFunc(network.Links, func(l *client.Link) bool { return !l.Usable }) {
		t.Fatalf("when ready, the network is %v, %v", network.Links, err)
	}
	pid := b.pid("c1")
	b.interrupt(up)
	if syscall.Kill(pid, 0) == nil {
		t.Error("c1 outlived the lab")
	}
}

func TestUpLeavesOtherFilesAlone(t *testing.T) {
	b := newBench(t, 0)
	b.refused("not from an earlier run", "up", "net", "--run", "net")
	b.read("net/switches.csv")
}
