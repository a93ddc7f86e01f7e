//go:build !linux

package child

import (
	"errors"
	"os/exec"
	"syscall"
)

// start gives the child a process group of its own, so that Ctrl-C reaches only the parent, which
// stops its children in order.
func start(cmd *exec.Cmd, _ []int) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return cmd.Start()
}

// CPUs lists the cores that children can be pinned to.
func CPUs() ([]int, error) { return nil, errors.New("only Linux can pin a process to cores") }
