package netns

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

const own = "/proc/thread-self/ns/net"

// New makes a namespace.
func New() (s *Space, err error) {
	err = visit(func() error { return unix.Unshare(unix.CLONE_NEWNET) }, func() error {
		file, err := os.Open(own)
		s = &Space{file}
		return err
	})
	return s, err
}

// Do calls f inside the namespace. The sockets that f itself opens stay there.
func (s *Space) Do(f func() error) error { return visit(func() error { return enter(s.file) }, f) }

// StartHere starts a program that dies with this process, and that Ctrl-C does not reach.
func StartHere(cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return cmd.Start()
}

func enter(space *os.File) error { return unix.Setns(int(space.Fd()), unix.CLONE_NEWNET) }

// visit brings the thread home afterwards. Letting it die would kill the programs that it started.
func visit(leave, f func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := os.Open(own)
	if err != nil {
		return err
	}
	defer home.Close()
	if err := leave(); err != nil {
		return fmt.Errorf("entering a network namespace: %w", err)
	}
	defer func() {
		if err := enter(home); err != nil {
			panic("netns: a thread cannot return to its own namespace: " + err.Error())
		}
	}()
	return f()
}
