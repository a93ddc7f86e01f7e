package arena

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/mem/prefetch"
)

const (
	// refill is how many cells pass between a Cache and the arena at once.
	refill = 64
	// ahead is how many cells are fetched together, and at least how many before their use. A free cell is in
	// no core's cache.
	ahead = 8
)

// Cache keeps free cells at hand for one goroutine at a time. It must be drained before it is dropped.
type Cache struct {
	free [exactLines + 1][]Ref
}

// Alloc returns a cell of 1 to MaxLines lines. What it holds is undefined.
func (c *Cache) Alloc(lines int) Ref {
	if lines > exactLines {
		var one [1]Ref
		shared.take(one[:], lines)
		return one[0]
	}
	free := c.free[lines]
	if len(free) <= 2*ahead {
		var more [refill]Ref
		shared.take(more[:], lines)
		slices.Reverse(more[:])
		free = slices.Insert(free, 0, more[:]...)
	}
	last := len(free) - 1
	if last%ahead == 0 {
		for _, r := range free[last-2*ahead:][:ahead] {
			prefetch.Span(r.Pointer(), lines*Line)
		}
	}
	c.free[lines] = free[:last]
	return free[last]
}

// Free takes back a cell, given the lines that it was asked for with.
func (c *Cache) Free(r Ref, lines int) {
	if lines > exactLines {
		shared.give([]Ref{r}, lines)
		return
	}
	c.free[lines] = append(c.free[lines], r)
	if free := c.free[lines]; len(free) >= 4*refill {
		shared.give(free[refill:], lines)
		c.free[lines] = free[:refill]
	}
}

// Drain gives all the cached cells back to the arena.
func (c *Cache) Drain() {
	for lines, free := range c.free {
		shared.give(free, lines)
		c.free[lines] = free[:0]
	}
}
