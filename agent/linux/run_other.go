//go:build !linux

package linux

import (
	"context"
	"errors"
)

// Run fails on this system.
func Run(context.Context, Config) error { return errors.New("this driver runs only on Linux") }
