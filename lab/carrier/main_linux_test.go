// Package carrier tests Cairn's programs beside a carrier's own: FRR, ExaBGP, tshark and Prometheus. `.ci/run carrier` runs it.
package carrier

import (
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/netns"
)

// root is where Debian's frr and prometheus are unpacked, with Cairn's programs in usr/bin.
var root = os.Getenv("CAIRN_CARRIER")

func TestMain(m *testing.M) {
	switch {
	case root == "":
		fmt.Println("skipped: .ci/run carrier fetches what these tests need")
	case os.Getpid() != 1:
		cmd := exec.Command(must.Get(os.Executable()), os.Args[1:]...)
		cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
		cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID | syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS}
		if err := cmd.Run(); err != nil {
			log.Fatal(err)
		}
	default:
		if err := furnish(); err != nil {
			log.Fatal(err)
		}
		m.Run()
	}
}

// furnish gives the tests' own namespaces what an installed FRR would have: a group, and folders to write in.
func furnish() error {
	const groups = "/var/tmp/group"
	libraries, err := filepath.Glob(root + "/usr/lib/*/frr")
	return errors.Join(err,
		syscall.Mount("proc", "/proc", "proc", 0, ""), syscall.Mount("tmpfs", "/var/tmp", "tmpfs", 0, ""), syscall.Mount("tmpfs", "/run", "tmpfs", 0, ""),
		os.WriteFile(groups, []byte("root:x:0:\nfrrvty:x:1:root\n"), 0o644), syscall.Mount(groups, "/etc/group", "", syscall.MS_BIND, ""),
		os.Setenv("LD_LIBRARY_PATH", strings.Join(libraries, ":")), os.Setenv("PATH", root+"/usr/bin:"+root+"/usr/lib/frr:"+os.Getenv("PATH")+":/usr/sbin"),
		exec.Command("ip", "link", "set", "lo", "up").Run(), exec.Command("ip", "address", "add", office, "dev", "lo").Run(),
	)
}

// machine runs programs in a network namespace, or with none in the tests' own.
type machine struct {
	*netns.Space
	tb  testing.TB
	dir string
}

// command splits a line at its spaces. No shell sees it.
func (m machine) command(format string, args ...any) *exec.Cmd {
	words := strings.Fields(fmt.Sprintf(format, args...))
	if m.Space != nil {
		words = append([]string{"nsenter", "--net=" + m.Path()}, words...)
	}
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Dir = m.dir
	return cmd
}

func (m machine) run(format string, args ...any) []byte {
	m.tb.Helper()
	cmd := m.command(format, args...)
	cmd.Stderr = m.tb.Output()
	out, err := cmd.Output()
	if err != nil {
		m.tb.Fatalf("%s: %v", cmd, err)
	}
	return out
}

func (m machine) write(name, format string, args ...any) string {
	path := filepath.Join(m.dir, name)
	must.Pass(m.tb, os.WriteFile(path, fmt.Appendf(nil, format, args...), 0o700))
	return path
}

func (m machine) ip(format string, args ...any) {
	m.tb.Helper()
	m.run("ip -batch %s", m.write("batch", format, args...))
}

// daemon is a program that runs until it is stopped, or the test ends.
type daemon struct {
	*exec.Cmd
	logPath string
}

func (m machine) start(format string, args ...any) daemon {
	file := must.Get(os.CreateTemp(m.dir, "log"))
	defer file.Close()
	d := daemon{m.command(format, args...), file.Name()}
	d.Stdout, d.Stderr = file, file
	must.Pass(m.tb, d.Start())
	m.tb.Cleanup(func() {
		if d.stop(syscall.SIGKILL); m.tb.Failed() {
			text, stacks, _ := strings.Cut(d.log(), "\ngoroutine ")
			m.tb.Logf("%s:\n%s%.2500s", d, text[max(0, len(text)-1500):], stacks)
		}
	})
	return d
}

func (d daemon) stop(by syscall.Signal) {
	_ = d.Process.Signal(by) // It may have been stopped before.
	_ = d.Wait()
}

func (d daemon) log() string { return string(must.Get(os.ReadFile(d.logPath))) }

func (d daemon) awaitLog(tb testing.TB, text string) {
	tb.Helper()
	must.Await(tb, fmt.Sprintf("%s says %q", d, text), func() bool { return strings.Contains(d.log(), text) })
}
