//go:build !linux

package child

import (
	"math"
	"runtime"
)

// Memory is unbounded where it is not known.
func Memory() int64 { return math.MaxInt64 }

// ExpectHeap does nothing, since only Linux takes such advice.
func ExpectHeap(int) {}

// WarmHeap collects the garbage.
func WarmHeap() { runtime.GC() }
