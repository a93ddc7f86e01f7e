// Package tray is a queue that many goroutines fill with no lock.
//
// Thousands of simulated switches share a process, and in a burst the kernel often takes the core from one that
// holds a lock. All others then wait for it, as real switches never would. See journal/harness-convoys.md.
package tray

import (
	"iter"
	"sync/atomic"
)

// Tray is safe for concurrent use. Its zero value is empty.
type Tray[T any] struct{ newest atomic.Pointer[item[T]] }

type item[T any] struct {
	next  *item[T]
	value T
}

// Put adds a value, and reports whether the tray was empty.
func (t *Tray[T]) Put(value T) (first bool) {
	for it := (&item[T]{value: value}); ; {
		before := t.newest.Load()
		if it.next = before; t.newest.CompareAndSwap(before, it) {
			return before == nil
		}
	}
}

// Take empties the tray, and returns its values in the order in which they were put.
func (t *Tray[T]) Take() iter.Seq[T] {
	var oldest *item[T]
	for it := t.newest.Swap(nil); it != nil; {
		it.next, oldest, it = oldest, it, it.next
	}
	return func(yield func(T) bool) {
		for it := oldest; it != nil && yield(it.value); {
			it = it.next
		}
	}
}
