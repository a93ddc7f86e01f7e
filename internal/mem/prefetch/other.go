//go:build !amd64 && !arm64

package prefetch

import "unsafe"

// Span asks for size bytes from p on.
func Span(unsafe.Pointer, int) {}

// Pair asks for the cache lines at p and q.
func Pair(_, _ unsafe.Pointer) {}

func each(*uintptr, int) {}
