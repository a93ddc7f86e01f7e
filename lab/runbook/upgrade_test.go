package runbook

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/drill/child"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/rig"
)

// upgrade is a cluster that is founded, run and read by real programs alone, at first those of an earlier release.
type upgrade struct {
	*site
	// source holds the earlier release's tree, and its programs in bin.
	source, host, mirror string
	// udp is the first of the two ports that stand for the switches' link.
	udp int
	// typed is the standard input of switch a, and lines counts the flows that it has been given.
	typed io.Writer
	lines int
	// blameless matches the refusals that honest programs may cause.
	blameless string
}

func newUpgrade(t *testing.T) *upgrade {
	source := os.Getenv("CAIRN_EARLIER")
	if source == "" {
		t.Skip("CAIRN_EARLIER names no folder with an earlier release's source, and its programs in bin")
	}
	return &upgrade{site: siteOf(t, &rig.Rig{Dir: filepath.Join(t.TempDir(), "cluster")}), source: source, blameless: "perhaps only late"}
}

func TestUpgradeAllControllersTogether(t *testing.T) {
	u := newUpgrade(t)
	if u.runsBeside() {
		t.Skip("the earlier release's controllers are upgraded one at a time")
	}
	defer u.showLogsIfFailed()
	earlier, present := filepath.Join(u.source, "bin"), programs
	rebuilt := u.buildExamples()

	u.programs = earlier
	u.found()
	u.convictAndPardon()
	u.recoverFromALoss()
	all := []string{"c1", "c2", "c3", "c5"}
	u.run("cairnctl backup c1 nightly")
	past := fmt.Sprint(" --mirror ", u.mirror, " --version ", u.saveFlow())
	u.await("cairnctl export csv before"+past, "")

	// A controller that is upgraded alone gets nowhere, and the others go on.
	u.stop("c1")
	u.programs = present
	u.controllers("c1")
	u.awaitLog("c1", "cannot reach a peer.*protocol")
	u.awaitLog("c2", "another peer protocol|no application protocol|it speaks protocol 3")
	sameProtocol := u.speaksOurProtocol()
	if sameProtocol {
		u.await("cairnctl status", `cannot work with .*c2 \(protocol 2\)`)
	} else {
		u.refused("cairnctl route a b --from c2", "it speaks protocol 1, and this program speaks protocol 2")
	}

	// The others die in the middle of their work.
	u.saveFlow()
	for range 20 {
		u.addFlow()
		time.Sleep(2 * time.Millisecond)
	}
	u.kill("c2", "c3", "c5")
	u.controllers("c2", "c3", "c5")
	u.awaitVoting()
	u.wantSavedFlows()

	u.programs = earlier
	if sameProtocol { // The earlier agents and readers go on working.
		u.saveFlow()
		u.await("cairnctl route a b", "fresh\ncost 10")
	}
	u.awaitLog("mirror", "tagging reads stale")
	u.stop("a", "b", "mirror", "c3")
	tooOld, pardoned := "needs a newer release", "c2 +pardoned .*forged report"
	if sameProtocol {
		tooOld, pardoned = "this program knows only up to 2", "forged report.*\n +c2 is pardoned"
	}
	u.refused("cairn controller --config c3/cairn.toml", tooOld)
	u.programs = present
	u.controllers("c3")
	u.launch("mirror", "cairn mirror --config mirror.toml")
	u.agent(rebuilt, "a")
	u.agent(rebuilt, "b")
	u.saveFlow()
	u.await("cairnctl route a b --mirror "+u.mirror, "fresh\ncost 10")

	u.stop("mirror")
	u.programs = earlier
	u.refused("cairn mirror --config mirror.toml", "")
	u.programs = present
	u.launch("mirror", "cairn mirror --config mirror.toml")
	u.await("cairnctl route a b --mirror "+u.mirror, "fresh\ncost 10")

	// All that was stored is read as it was.
	u.run("cairnctl export csv after" + past)
	for _, table := range []string{"links.csv", "flows.csv"} {
		u.wantSameRows("before/"+table, "after/"+table)
	}
	u.await("cairnctl history a 1 --mirror "+u.mirror, "[ab] signed, in boot 1,")
	u.await("cairnctl accusations", pardoned)
	u.run("cairnctl verify proofs/c2-1.json --trust trust")
	u.run("cairnctl inspect founders")
	u.restore("c3", "nightly")
	u.finalize()
	u.kill("c1") // Nothing commits now without the votes of the pardoned one and the restored one.
	u.saveFlow()
	u.wantNoBlame(all...)
}

// wantSavedFlows checks that the view has every flow that switch a has a receipt for.
func (u *upgrade) wantSavedFlows() {
	u.t.Helper()
	saved := regexp.MustCompile(`line (\d+) is saved`).FindAllStringSubmatch(u.log("a"), -1)
	flows := u.run("cairnctl flows a")
	for _, line := range saved {
		if prefix := flowPrefix(must.Get(strconv.Atoi(line[1]))); !strings.Contains(flows, prefix) {
			u.t.Errorf("the saved flow for %s is lost:\n%s", prefix, flows)
		}
	}
}

func (u *upgrade) wantNoBlame(names ...string) {
	u.t.Helper()
	for _, name := range names {
		for line := range strings.Lines(u.log(name)) {
			if strings.Contains(line, "refused bad input") && !regexp.MustCompile(u.blameless).MatchString(line) {
				u.t.Errorf("%s blames someone: %s", name, line)
			}
		}
	}
}

func (u *upgrade) restore(name, backup string) {
	u.t.Helper()
	u.stop(name)
	u.remove(name + "/data")
	u.run("cairnctl restore " + backup + " " + name)
	u.controllers(name)
	u.awaitVoting()
}

// draftFinalize waits until all are ready, and has the operators sign.
func (u *upgrade) draftFinalize() {
	u.t.Helper()
	u.await("cairnctl upgrade finalize", "")
	u.run("cairnctl plan sign finalize --key operators/operator1.key")
	u.run("cairnctl plan sign finalize --key operators/operator2.key")
}

func (u *upgrade) finalize() {
	u.t.Helper()
	u.draftFinalize()
	u.await("cairnctl plan apply finalize", "is certified")
	u.await("cairnctl upgrade status", "nothing to finalize")
}

// speaksOurProtocol reports whether the earlier release's switches and readers do, and runsBeside whether its controllers do.
func (u *upgrade) speaksOurProtocol() bool { return u.speaks("Protocol", transport.Protocol) }
func (u *upgrade) runsBeside() bool        { return u.speaks("PeerProtocol", transport.PeerProtocol) }

func (u *upgrade) speaks(constant string, version int) bool {
	source, _ := os.ReadFile(filepath.Join(u.source, "internal/net/transport/protocol.go")) // The releases of protocol 1 lack it.
	return regexp.MustCompile(fmt.Sprintf(`\b%s = %d\n`, constant, version)).Match(source)
}

// buildExamples builds the earlier release's examples against this tree, and returns their folder.
func (u *upgrade) buildExamples() string {
	out := u.t.TempDir()
	for _, example := range must.Get(filepath.Glob(filepath.Join(u.source, "examples/*"))) {
		files := slices.DeleteFunc(must.Get(filepath.Glob(example+"/*.go")), func(name string) bool { return strings.HasSuffix(name, "_test.go") })
		if text, err := exec.Command("go", append([]string{"build", "-o", filepath.Join(out, filepath.Base(example))}, files...)...).CombinedOutput(); err != nil {
			u.t.Fatalf("%s no longer builds: %s", example, text)
		}
	}
	return out
}

func (u *upgrade) found() {
	host, port, err := wan.FreePorts(15)
	u.must(err)
	u.host, u.mirror, u.udp = host, fmt.Sprint(host, ":", port+12), port+13
	network := u.t.TempDir()
	u.must(os.WriteFile(network+"/switches.csv", []byte("name,region,role\na,west,edge\nb,west,edge\n"), 0o644))
	u.must(os.WriteFile(network+"/links.csv", []byte("a,a_port,b,b_port,cost\na,1,b,1,10\n"), 0o644))
	line := "cairnctl init " + network + " " + u.Dir
	for i := range 4 {
		line += fmt.Sprintf(" --at dc%d=%s:%d", i+1, host, port+3*i)
	}
	u.must(os.Mkdir(u.Dir, 0o700))
	u.run(line)
	settings := filepath.Join(u.Dir, "mirror.toml")
	archiving := strings.NewReplacer("archive = false", "archive = true", "127.0.0.1:7480", u.mirror).Replace(string(must.Get(os.ReadFile(settings))))
	u.must(os.WriteFile(settings, []byte(archiving), 0o644))
	u.launch("mirror", "cairn mirror --config mirror.toml")
	u.agent(u.programs, "a")
	u.agent(u.programs, "b")
}

func (u *upgrade) convictAndPardon() {
	for _, name := range []string{"c1", "c3", "c4"} { // The lab's controllers reach only each other.
		u.launch(name, "cairn-lab controller --config "+name+"/cairn.toml")
	}
	u.launch("c2", `cairn-lab controller --config c2/cairn.toml --order {"action":"lie","arg":"forge","group":["c2"]}`)
	u.saveFlow()
	u.await("cairnctl accusations --export proofs", "c2 +CONVICTED")
	u.await("cairnctl history a 1 --mirror "+u.mirror, "[ab] signed, in boot 1,")
	u.kill("c1", "c2", "c3", "c4")
	u.controllers("c1", "c2", "c3", "c4")
	u.awaitVoting()
	u.pardon()
	u.await("cairnctl route a b --mirror "+u.mirror, "fresh\ncost 10")
	u.run("cairnctl backup c1 founders")
}

func (u *upgrade) pardon() {
	if !u.speaksOurProtocol() { // A pardon then left a controller its key.
		u.change("--pardon c2")
		return
	}
	u.rekey("c2")
}

// rekey pardons a controller, which makes it a new member.
func (u *upgrade) rekey(name string) {
	u.t.Helper()
	u.run("cairnctl rekey " + name)
	u.change(fmt.Sprintf("--pardon %s --add %[1]s/%[1]s.pub", name))
	u.stop(name)
	u.run(fmt.Sprintf("cairnctl join %s %[1]s/plan trust", name))
	u.controllers(name)
	u.awaitVoting()
}

func (u *upgrade) recoverFromALoss() {
	survivors := []string{"c1", "c2", "c3"}
	u.kill("c4")
	u.stop(survivors...)
	words := strings.Fields(u.run("cairnctl recover begin recovery"))
	u.keygen("c5")
	for _, name := range survivors {
		u.run(fmt.Sprintf("cairnctl recover seal %s %s.sealed --for %s", name, name, words[len(words)-1]))
	}
	u.run("cairnctl recover draft recovery c1.sealed c2.sealed c3.sealed --remove c4 --add c5")
	u.run("cairnctl recover sign recovery --key operators/operator1.key")
	u.run("cairnctl recover sign recovery --key operators/operator2.key")
	u.run("cairnctl join c5 plan recovery/trust")
	for _, name := range append(survivors, "c5") {
		u.run("cairnctl recover apply recovery " + name)
		u.controllers(name)
	}
	u.awaitVoting()
}

// launch starts a program with a new log.
func (u *upgrade) launch(name, line string) { u.launchCommand(name, u.command(line)) }

// launchCommand returns the program's standard input.
func (u *upgrade) launchCommand(name string, cmd *exec.Cmd) io.Writer {
	log := must.Get(os.Create(filepath.Join(u.Dir, name+".log")))
	defer log.Close()
	in := must.Get(cmd.StdinPipe())
	cmd.Dir, cmd.Stderr = u.Dir, log
	u.must(child.Bind(cmd))
	u.running[name] = cmd
	return in
}

func (u *upgrade) controllers(names ...string) {
	for _, name := range names {
		u.launch(name, "cairn controller --config "+name+"/cairn.toml")
	}
}

// agent starts the example driver of a folder as switch a or b.
func (u *upgrade) agent(folder, name string) {
	near, far := u.udp, u.udp+1
	if name == "b" {
		near, far = far, near
	}
	port := fmt.Sprintf("1=%s:%d,%s:%d", u.host, near, u.host, far)
	if in := u.launchCommand(name, exec.Command(filepath.Join(folder, "driver"), "-key", "switches/"+name+".key", "-trust", "trust", "-port", port)); name == "a" {
		u.typed, u.lines = in, 0
	}
}

func flowPrefix(line int) string { return fmt.Sprintf("10.%d.0.0/16", line) }

func (u *upgrade) addFlow() {
	u.lines++
	must.Get(fmt.Fprintln(u.typed, "add", flowPrefix(u.lines), "1"))
}

// saveFlow has switch a report a new flow, and returns the version that saved it.
func (u *upgrade) saveFlow() (version string) {
	u.t.Helper()
	u.addFlow()
	return u.awaitLog("a", fmt.Sprintf(`line %d is saved in version (\d+)`, u.lines))[1]
}

// log returns the logs of the programs whose names match a pattern.
func (u *upgrade) log(names string) (text string) {
	for _, path := range must.Get(filepath.Glob(filepath.Join(u.Dir, names+".log"))) {
		text += string(must.Get(os.ReadFile(path)))
	}
	return text
}

func (u *upgrade) showLogsIfFailed() {
	for _, name := range slices.Sorted(maps.Keys(u.running)) {
		if log := u.log(name); u.t.Failed() {
			u.t.Logf("the log of %s ends:\n%s", name, log[max(0, len(log)-800):])
		}
	}
}

func (u *upgrade) awaitLog(name, pattern string) (match []string) {
	u.t.Helper()
	must.Eventually(u.t, func() error {
		log := u.log(name)
		if match = regexp.MustCompile(pattern).FindStringSubmatch(log); match == nil {
			return fmt.Errorf("the log of %s lacks %q:\n%s", name, pattern, log)
		}
		return nil
	})
	return match
}

// await runs a command until its output matches a pattern, or with none until it succeeds.
func (u *upgrade) await(line, pattern string) {
	u.t.Helper()
	must.Eventually(u.t, func() error {
		out, err := u.command(line).CombinedOutput()
		if pattern == "" && err != nil || !regexp.MustCompile(pattern).Match(out) {
			return fmt.Errorf("%s: want %q, got %s", line, cmp.Or(pattern, "success"), out)
		}
		return nil
	})
}

func (u *upgrade) awaitVoting() {
	u.t.Helper()
	u.await("cairnctl status", `(?s)(\bc\d +dc\d .*?voting.*){4}`)
}

// wantSameRows compares two exports. The later may have more columns.
func (u *upgrade) wantSameRows(before, after string) {
	rows := func(name string) []string {
		return strings.Split(strings.TrimSpace(string(must.Get(os.ReadFile(filepath.Join(u.Dir, name))))), "\n")[1:]
	}
	if was, is := rows(before), rows(after); len(was) == 0 || !slices.EqualFunc(is, was, strings.HasPrefix) {
		u.t.Errorf("%s holds %q, and %s %q", before, was, after, is)
	}
}
