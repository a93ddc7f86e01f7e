// Package prefetch asks for memory ahead of its use.
//
// A read that misses every cache waits for hundreds of nanoseconds, but a core can have dozens under way.
// So code that follows many chains of pointers gains by taking them in step: a short loop asks for the
// next link of each, and only then does the work begin.
//
// These are hints. They cannot fault or race, and on processors other than amd64 and arm64 they do nothing.
package prefetch

import "unsafe"

// Value asks for all that p points to. p may be nil.
func Value[T any](p *T) { Span(unsafe.Pointer(p), int(unsafe.Sizeof(*p))) }

// First asks for the first element of s, which may be empty.
func First[T any](s []T) { Value(unsafe.SliceData(s)) }

// Text asks for the start of s.
func Text(s string) { Value(unsafe.StringData(s)) }

// All asks for all of s.
func All[T any](s []T) {
	p := unsafe.SliceData(s)
	Span(unsafe.Pointer(p), len(s)*int(unsafe.Sizeof(*p)))
}
