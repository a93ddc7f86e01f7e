// Package prefetch asks the processor to fetch memory that will soon be read.
//
// A read that misses every cache waits for hundreds of nanoseconds, but a core can have dozens under
// way. So code that follows many chains of pointers gains most by taking them in step: ask for the
// next link of each, and only then read the first. A request changes nothing, never faults, and does
// nothing on processors other than amd64 and arm64.
package prefetch

import "unsafe"

// Value asks for what p points to. p may be nil.
func Value[T any](p *T) { span(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Slice asks for the elements of s.
func Slice[T any](s []T) {
	if len(s) > 0 {
		span(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// Bytes asks for size bytes from p on, whether or not they belong to the same object.
func Bytes[T any](p *T, size uintptr) { span(unsafe.Pointer(p), size) }
