//go:build !linux

package main

import (
	"io"

	"github.com/cairn-sdn/cairn/agent"
)

// takeName does nothing, since only Linux has abstract sockets.
func takeName(agent.Key, func(int) bool) (io.Closer, error) { return io.NopCloser(nil), nil }
