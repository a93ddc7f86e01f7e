//go:build !linux

package shield

import (
	"context"
	"errors"
	"net"
)

// Host is a network namespace, which only Linux has.
type Host struct{}

// Of fails.
func Of(*net.UnixConn) (Host, error) { return Host{}, errors.ErrUnsupported }

// Close does nothing.
func (Host) Close() {}

// Watch fails.
func (Host) Watch(context.Context, func()) error { return errors.ErrUnsupported }

// Devices fails.
func (Host) Devices() (Devices, error) { return nil, errors.ErrUnsupported }

// Inspect fails.
func (Host) Inspect() (Devices, error) { return nil, errors.ErrUnsupported }

// Raise fails.
func (Host) Raise(func() (Ports, error)) error { return errors.ErrUnsupported }
