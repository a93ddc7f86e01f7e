package runbook

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/drill/child"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/kit/rig"
)

// programs is the folder of the programs under test. Unless it is given, they are built.
var programs = os.Getenv("CAIRN_PROGRAMS")

func TestMain(m *testing.M) {
	if programs != "" {
		m.Run()
		return
	}
	var err error
	if programs, err = os.MkdirTemp("", "cairn-programs"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(programs)
	if out, err := exec.Command("go", "build", "-o", programs, "../../cmd/cairn", "../../cmd/cairnctl").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %s", err, out))
	}
	m.Run()
}

// site is a cluster of real processes, whose switches write all the time.
type site struct {
	*rig.Rig
	t       *testing.T
	running map[string]*exec.Cmd
	// programs is the folder that commands are taken from.
	programs string
}

func newSite(t *testing.T, n int) *site { return siteOf(t, rig.New(t, n)) }

func siteOf(t *testing.T, r *rig.Rig) *site {
	s := &site{r, t, map[string]*exec.Cmd{}, programs}
	t.Cleanup(func() {
		for name := range s.running {
			s.kill(name)
		}
	})
	return s
}

func startSite(t *testing.T, n int) *site {
	s := newSite(t, n)
	s.start(s.Names...)
	s.StartSwitches()
	s.AwaitReady(s.Names...)
	s.AwaitSaved()
	return s
}

func (s *site) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) command(line string) *exec.Cmd {
	if s.programs == programs { // The default mirror is not the test's. Earlier releases ask none.
		line = strings.Replace(line, "recover draft", "recover draft --mirror=", 1)
	}
	words := strings.Fields(line)
	cmd := exec.Command(filepath.Join(s.programs, words[0]), words[1:]...)
	cmd.Dir = s.Dir
	return cmd
}

// run runs a command line in the cluster's folder, and returns its output.
func (s *site) run(line string) string {
	s.t.Helper()
	out, err := s.command(line).CombinedOutput()
	if err != nil {
		s.t.Fatalf("%s: %v: %s", line, err, out)
	}
	return string(out)
}

// refused runs a command line that must fail with the given words.
func (s *site) refused(line, why string) {
	s.t.Helper()
	if out, err := s.command(line).CombinedOutput(); err == nil || !strings.Contains(string(out), why) {
		s.t.Fatalf("%s: want a refusal with %q, got %v: %s", line, why, err, out)
	}
}

func (s *site) start(names ...string) {
	for _, name := range names {
		s.startWith(name, "")
	}
}

func (s *site) startWith(name, flags string) {
	cmd := s.command("cairn controller --config " + name + "/cairn.toml " + flags)
	cmd.Stderr = s.t.Output()
	s.must(child.Bind(cmd))
	s.running[name] = cmd
}

func (s *site) kill(names ...string) { s.signal(os.Kill, names) }

func (s *site) stop(names ...string) { s.signal(os.Interrupt, names) }

func (s *site) signal(sig os.Signal, names []string) {
	s.t.Helper()
	for _, name := range names {
		_ = s.running[name].Process.Signal(sig) // Wait reports one that had already failed.
	}
	var failed error
	for _, name := range names {
		failed = cmp.Or(failed, s.running[name].Wait())
		delete(s.running, name)
	}
	if sig != os.Kill {
		s.must(failed)
	}
}

func (s *site) remove(paths ...string) {
	for _, path := range paths {
		s.must(os.RemoveAll(filepath.Join(s.Dir, path)))
	}
}

// keygen makes a new controller's folder and card.
func (s *site) keygen(name string) {
	host, port, err := wan.FreePorts(3)
	s.must(err)
	s.run(fmt.Sprintf("cairnctl keygen controller %s %s --at dc4=%s:%d", name, name, host, port))
}

// change has two operators sign a change, and applies it.
func (s *site) change(flags string) {
	s.run("cairnctl plan draft change " + flags)
	s.run("cairnctl plan sign change --key operators/operator1.key")
	s.run("cairnctl plan sign change --key operators/operator3.key")
	s.run("cairnctl plan apply change")
	s.remove("change")
}

// checkReceiptsIn checks the receipts against a stored view. A running cluster would not show
// a loss, since switches report again whatever their records lack.
func (s *site) checkReceiptsIn(path string) {
	stored, err := snapshot.Load(vfs.OS{}, filepath.Join(s.Dir, path))
	s.must(err)
	s.CheckReceipts(stored.Head.View)
}
