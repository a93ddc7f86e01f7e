package blackbox

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// patience bounds each wait for something that must happen in the end.
const patience = 3 * time.Minute

// cluster is the programs and their folders. Only the test's own goroutine steers it.
type cluster struct {
	*record
	t             *testing.T
	programs, dir string
	// subnet is this run's part of the loopback network.
	subnet string
	seats  [7]*seat
	named  int
	mirror *process
}

// seat is a place in the cluster, which a replacement takes over.
type seat struct {
	name, site string
	*process
}

type process struct {
	*os.Process
	orders       io.Writer
	obeyed, gone chan struct{}
	doomed       atomic.Bool
}

func (c *cluster) must(err error) {
	if c.t.Helper(); err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) await(try func() error) {
	c.t.Helper()
	for began := now(); ; time.Sleep(50 * time.Millisecond) {
		if err := try(); err == nil {
			return
		} else if now()-began > patience {
			c.t.Fatalf("from %v to %v: %v", began, now(), err)
		}
	}
}

func (c *cluster) path(parts ...string) string { return filepath.Join(c.dir, filepath.Join(parts...)) }
func (c *cluster) file(parts ...string) []byte { return get(os.ReadFile(c.path(parts...))) }

func (c *cluster) command(format string, args ...any) *exec.Cmd {
	words := strings.Fields(fmt.Sprintf(format, args...))
	cmd := exec.Command(filepath.Join(c.programs, words[0]), words[1:]...)
	cmd.Dir, cmd.SysProcAttr = c.dir, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.Env = append(os.Environ(), "CAIRN_CONFIG=t/client.toml")
	return cmd
}

func (c *cluster) try(format string, args ...any) error {
	cmd := c.command(format, args...)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", cmd, err, out)
	}
	return nil
}

// found makes the cluster's folders, and starts it with a mirror and two applications.
func (c *cluster) found() {
	c.subnet = fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(250))
	c.must(os.MkdirAll(c.path("net"), 0o700))
	for name, text := range c.Network.files() {
		c.must(os.WriteFile(c.path("net", name), []byte(text), 0o600))
	}
	var places, edits string
	for i, site := range []string{"dc1", "dc1", "dc1", "dc2", "dc2", "dc3", "dc3"} {
		c.seats[i] = &seat{site: site}
		places += c.nameNext(c.seats[i])
	}
	c.must(c.try("cairnctl init net t %s", places))
	c.must(os.WriteFile(c.path("t/mirror.toml"), []byte(strings.NewReplacer(
		"127.0.0.1:7480", c.mirrorAddress(), "archive = false", "archive = true",
	).Replace(string(c.file("t/mirror.toml")))), 0o600))
	for _, s := range c.seats {
		c.start(s)
	}
	c.startMirror()
	for _, g := range grants {
		c.must(c.try("cairnctl keygen application %s %[1]s", g.name))
		edits += fmt.Sprintf(" --add %s/%[1]s.pub --grant %s", g.name, g.terms())
	}
	c.changePlan("grants", edits, func() {})
}

// nameNext names a new controller, and returns the flag that places it.
func (c *cluster) nameNext(s *seat) string {
	c.named++
	s.name = fmt.Sprint("c", c.named)
	return fmt.Sprintf(" --at %s=%s%d:17400", s.site, c.subnet, 2+c.named)
}

func (c *cluster) mirrorAddress() string { return c.subnet + "2:17480" }

// changePlan calls meanwhile during its first try to apply the change.
func (c *cluster) changePlan(file, edits string, meanwhile func()) {
	c.await(func() error { return c.try("cairnctl plan draft %s %s", file, edits) })
	c.sign("plan", file)
	apply, first := func() error { return c.try("cairnctl plan apply %s", file) }, make(chan error, 1)
	go func() { first <- apply() }()
	if meanwhile(); <-first != nil {
		c.await(apply)
	}
}

func (c *cluster) sign(kind, file string) {
	for operator := 1; operator <= 2; operator++ {
		c.await(func() error {
			return c.try("cairnctl %s sign %s --key t/operators/operator%d.key", kind, file, operator)
		})
	}
}

// start runs the lab's controller, which is the real one with distance, cuts, power cuts and lies to order.
func (c *cluster) start(s *seat) {
	program := "cairn-lab controller --fragile --rtt 10,20,25"
	if *plain {
		program = "cairn controller"
	}
	cmd := c.command("%s --config t/%s/cairn.toml", program, s.name)
	c.must(os.MkdirAll(c.path("run", s.name), 0o700))
	cmd.Env = append(cmd.Env, "RUNTIME_DIRECTORY="+c.path("run", s.name))
	s.process = c.launch(s.name, cmd)
}

func (c *cluster) startMirror() {
	c.mirror = c.launch("mirror", c.command("cairn mirror --config t/mirror.toml"))
}

func (c *cluster) launch(name string, cmd *exec.Cmd) *process {
	log := get(os.OpenFile(c.path(name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
	defer log.Close()
	fmt.Fprintln(log, "started at", now())
	p := &process{orders: get(cmd.StdinPipe()), obeyed: make(chan struct{}, 1), gone: make(chan struct{})}
	events := bufio.NewScanner(get(cmd.StdoutPipe()))
	cmd.Stderr = log
	c.must(cmd.Start())
	p.Process = cmd.Process
	c.t.Cleanup(func() { p.end(syscall.SIGKILL) })
	go func() {
		defer close(p.gone)
		for events.Scan() {
			if bytes.Contains(events.Bytes(), []byte(`"kind":"obeyed"`)) {
				p.obeyed <- struct{}{}
			}
		}
		if err := cmd.Wait(); !p.doomed.Load() || cmd.ProcessState.ExitCode() > 0 {
			text := c.file(name + ".log")
			add(c.record, &c.Alarms, fmt.Sprintf("%s ended at %v: %v: %s", name, now(), err, text[max(0, len(text)-2000):]))
		}
	}()
	return p
}

func (p *process) end(signal syscall.Signal) {
	p.doomed.Store(true)
	_ = p.Signal(signal) // It may be gone already.
	<-p.gone
}

// order returns once a lab's controller has obeyed.
func (p *process) order(action, arg string, group ...string) {
	_ = json.NewEncoder(p.orders).Encode(map[string]any{"action": action, "arg": arg, "group": group}) // One that is gone has raised an alarm.
	select {
	case <-p.obeyed:
	case <-p.gone:
	}
}
