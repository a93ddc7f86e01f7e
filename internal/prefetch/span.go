//go:build amd64 || arm64

package prefetch

import "unsafe"

// span asks for each 64-byte line that holds any of the size bytes at p.
//
//go:noescape
func span(p unsafe.Pointer, size uintptr)
