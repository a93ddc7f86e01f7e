//go:build !linux

package alarm

import "errors"

func newKernelTimer() (timer, error) { return nil, errors.ErrUnsupported }
