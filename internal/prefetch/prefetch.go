// Package prefetch reads memory ahead of its use.
//
// A read that misses every cache waits for hundreds of nanoseconds, but a core goes on past it, and can
// have dozens under way. So code that follows many chains of pointers gains by taking them in step: a
// short loop reads the next link of each, and only then does the work begin.
//
// These are ordinary reads, so nobody may be writing what they read.
package prefetch

import "runtime"

const cacheLine = 64

// Value reads what p points to. p may be nil.
func Value[T any](p *T) {
	if p != nil {
		runtime.KeepAlive(*p) // This keeps the compiler from dropping the read.
	}
}

// First reads the first element of s, if it has one.
func First[T any](s []T) {
	if len(s) > 0 {
		Value(&s[0])
	}
}

// Bytes reads a byte in each cache line of b.
func Bytes(b []byte) {
	for i := len(b) - 1; i > 0; i -= cacheLine {
		Value(&b[i])
	}
	First(b)
}
