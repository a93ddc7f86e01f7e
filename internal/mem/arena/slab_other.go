//go:build !linux

package arena

import "unsafe"

// newSlab takes a slab from Go's heap, where the collector counts it but does not walk it.
func newSlab(bool) unsafe.Pointer {
	return unsafe.Pointer(&aligned(make([]byte, slabBytes+Line), Line)[0])
}
