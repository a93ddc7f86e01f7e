//go:build !linux

package transport

import "errors"

// PollUDP is for controllers, which run only on Linux.
func (TCP) PollUDP(string) (PolledUDP, error) { return nil, errors.ErrUnsupported }
