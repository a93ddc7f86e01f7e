// Package child starts this same program again as a process that cannot outlive its parent, and
// that is steered by lines on its standard input and output.
package child

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"
)

// grace is how long a child may take to stop by itself.
const grace = 20 * time.Second

// Spec describes a process. The child must exit when its standard input closes.
type Spec struct {
	// Program is the path of another release of this program, or empty for this one.
	Program string
	Args    []string
	// Env is added to the parent's environment, which wins where both name a variable.
	Env []string
	// Log is the file that its standard error is appended to.
	Log string
	// CPUs pins it, unless empty.
	CPUs []int
	// Hear is called with each line of its standard output.
	Hear func(line []byte)
}

// Process is a running child.
type Process struct {
	*os.Process
	in   io.WriteCloser
	done chan struct{}
	err  error
}

// Start starts a child.
func Start(spec Spec) (*Process, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Dir(spec.Log), 0o755); err != nil {
		return nil, err
	}
	log, err := os.OpenFile(spec.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(cmp.Or(spec.Program, self), spec.Args...)
	cmd.Env, cmd.Stderr = slices.Concat(spec.Env, os.Environ()), log
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := cmp.Or(inErr, outErr); err != nil {
		return nil, err
	}
	if err := start(cmd, spec.CPUs); err != nil {
		return nil, err
	}
	p := &Process{Process: cmd.Process, in: in, done: make(chan struct{})}
	go func() {
		defer close(p.done)
		for lines := bufio.NewScanner(out); lines.Scan(); {
			spec.Hear(lines.Bytes())
		}
		if err := cmd.Wait(); err != nil {
			p.err = fmt.Errorf("%w; %s ends with: %s", err, spec.Log, lastLine(spec.Log))
		}
	}()
	return p, nil
}

// lastLine returns the end of a log, where a process says why it stopped.
func lastLine(path string) []byte {
	log, _ := os.ReadFile(path) // If it is gone, there is nothing to quote.
	log = bytes.TrimSpace(log)
	return log[bytes.LastIndexByte(log, '\n')+1:]
}

// Tell writes a line to the child. If the child is gone, Done says so.
func (p *Process) Tell(line string) { _, _ = fmt.Fprintln(p.in, line) }

// Done is closed when the child has exited.
func (p *Process) Done() <-chan struct{} { return p.done }

// Wait waits for the child's exit, and returns an error unless that was clean.
func (p *Process) Wait() error {
	<-p.done
	return p.err
}

// Stop asks the child to exit, kills it if it does not, and waits.
func (p *Process) Stop() error {
	_ = p.in.Close()
	defer time.AfterFunc(grace, func() { _ = p.Kill() }).Stop()
	return p.Wait()
}

// Bind starts any program as a process that cannot outlive this one.
func Bind(cmd *exec.Cmd) error { return start(cmd, nil) }
