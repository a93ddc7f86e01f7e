//go:build !linux

package netns

import (
	"errors"
	"os"
	"os/exec"
)

var errNotLinux = errors.New("only Linux has network namespaces")

// New fails, and so the methods have no Space to be called on.
func New() (*Space, error) { return nil, errNotLinux }

// Do fails.
func (*Space) Do(func() error) error { return errNotLinux }

// StartHere fails.
func StartHere(*exec.Cmd) error { return errNotLinux }

// DeepenQueues fails.
func DeepenQueues(*os.Process, int) error { return errNotLinux }

// AwaitDeviceLock fails.
func AwaitDeviceLock() error { return errNotLinux }

// Tap fails.
func (*Space) Tap(bool, func(Sighting)) (func() (int, error), error) { return nil, errNotLinux }
