//go:build amd64 || arm64

package prefetch

import "unsafe"

// Span asks for size bytes from p on.
//
//go:noescape
func Span(p unsafe.Pointer, size int)

// Pair asks for the cache lines at p and q.
//
//go:noescape
func Pair(p, q unsafe.Pointer)

// each asks for the lines at count addresses, of which there is at least one.
//
//go:noescape
func each(addresses *uintptr, count int)
