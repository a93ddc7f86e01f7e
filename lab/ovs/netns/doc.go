// Package netns makes network namespaces that have no name. One lasts only as long as a file or a
// process holds it, so none outlives the lab, however that ends, and two labs never collide.
package netns

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"
)

// Space is a network namespace.
type Space struct{ file *os.File }

// Path names the namespace to other programs.
func (s *Space) Path() string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), s.file.Fd()) }

// Close lets go of the namespace.
func (s *Space) Close() error { return s.file.Close() }

// Start is [StartHere] in the namespace.
func (s *Space) Start(cmd *exec.Cmd) error { return s.Do(func() error { return StartHere(cmd) }) }

// Run runs a program in the namespace to its end, and returns what it printed.
func (s *Space) Run(cmd *exec.Cmd) (string, error) {
	var out bytes.Buffer
	cmd.Stdout, cmd.Stderr = &out, &out
	err := s.Start(cmd)
	if err == nil {
		err = cmd.Wait()
	}
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", strings.Join(cmd.Args, " "), err, bytes.TrimSpace(out.Bytes()))
	}
	return out.String(), nil
}

// Sighting is a frame on one of a namespace's interfaces.
type Sighting struct {
	// At is the kernel's time.
	At        time.Time
	Interface string
	Outgoing  bool
	// Head is the frame, up to 2,048 bytes. It is good only during the call that it is passed to.
	Head []byte
}
