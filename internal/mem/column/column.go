// Package column is an immutable array whose versions share memory, and hold no pointer for the collector
// to follow.
//
// A run of versions shares one generation: the values that the run began with, and a log of the changes
// since. A version is a length of that log. Each index names its newest change, and each change the one
// before, so a reader steps back past those that its version does not have. When the log is full, or a
// version gets a second successor, the editor copies the values into a new generation.
package column

import (
	"iter"
	"math"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/internal/mem/prefetch"
)

// Array is one version. It is safe for concurrent use. The zero Array has length zero.
type Array[T comparable] struct {
	cells []cell[T]
	*history[T]
	// seen is the newest change that this version has.
	seen uint32
}

type cell[T any] struct {
	newest atomic.Uint32 // 0 if there has been no change
	first  T
}

type history[T any] struct {
	log []change[T] // from 1 on
	// tip is the one version that may add to the log, or claimed while an editor does.
	tip atomic.Uint32
}

const claimed = math.MaxUint32

type change[T any] struct {
	index, previous uint32
	value           T
}

// Len returns the number of values.
func (a Array[T]) Len() int { return len(a.cells) }

// At returns the value at an index below Len.
func (a *Array[T]) At(index uint32) T {
	c := &a.cells[index]
	for i := c.newest.Load(); i != 0; i = a.log[i].previous {
		if i <= a.seen {
			return a.log[i].value
		}
	}
	return c.first
}

// Prefetch asks for a value ahead of its use. The index may be any.
func (a *Array[T]) Prefetch(index uint32) {
	if int(index) < len(a.cells) {
		prefetch.Value(&a.cells[index])
	}
}

// PrefetchChange asks for the rest of a value, some time after Prefetch.
func (a *Array[T]) PrefetchChange(index uint32) {
	if int(index) < len(a.cells) {
		prefetch.Value(&a.log[a.cells[index].newest.Load()])
	}
}

// Diff yields each index at which two arrays of one length differ, once, in no set order. Within a
// generation its cost follows the changes between them.
func Diff[T comparable](a, b Array[T]) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		if a.history != b.history {
			for i := range uint32(a.Len()) {
				if a.At(i) != b.At(i) && !yield(i) {
					return
				}
			}
			return
		}
		older := min(a.seen, b.seen)
		for i := older + 1; i <= max(a.seen, b.seen); i++ {
			if c := &a.log[i]; c.previous <= older && a.At(c.index) != b.At(c.index) && !yield(c.index) {
				return
			}
		}
	}
}

// Editor makes the next version of an Array. It is for one goroutine.
type Editor[T comparable] struct {
	// Array has the changes so far. A copy of it is good only until the next change.
	Array[T]
	// spacing is the values for each change that a new generation has room for.
	spacing int
	mode    mode
}

type mode uint8

const (
	reading   mode = iota
	appending      // It has claimed the log.
	alone          // Nobody else knows the generation.
)

// Edit starts on the next version, and leaves a as it is. A generation that the editor makes has room for
// one change for every so many values: more room saves copying, and less makes reads faster.
func (a Array[T]) Edit(spacing int) Editor[T] { return Editor[T]{Array: a, spacing: spacing} }

// Grow adds zero values up to a length, if it is shorter.
func (e *Editor[T]) Grow(length int) {
	if length > e.Len() {
		e.copyOut(length)
	}
}

// Set changes the value at an index below Len.
func (e *Editor[T]) Set(index uint32, value T) {
	if e.mode == reading && e.tip.CompareAndSwap(e.seen, claimed) {
		e.mode = appending
	}
	if e.mode == reading || int(e.seen)+1 == len(e.log) {
		e.copyOut(e.Len())
	}
	c := &e.cells[index]
	if e.mode == alone {
		c.first = value
		return
	}
	e.seen++
	e.log[e.seen] = change[T]{index, c.newest.Load(), value}
	c.newest.Store(e.seen)
}

func (e *Editor[T]) copyOut(length int) {
	const leastChanges = 16
	cells := make([]cell[T], length)
	for i := range e.cells {
		cells[i].first = e.cells[i].first
	}
	for i := uint32(1); i <= e.seen; i++ {
		cells[e.log[i].index].first = e.log[i].value
	}
	e.Array = Array[T]{cells: cells, history: &history[T]{log: make([]change[T], leastChanges+length/e.spacing)}}
	e.mode = alone
}

// Finish returns the version with the changes so far. Later changes do not show in it.
func (e *Editor[T]) Finish() Array[T] {
	if e.mode == appending {
		e.tip.Store(e.seen)
	}
	e.mode = reading
	return e.Array
}
