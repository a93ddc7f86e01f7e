package paths

import (
	"sync"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/internal/process/cores"
)

// spread calls do for each number below n, in runs. The caller works too, and waits only for runs that have begun, so it loses
// nothing when the other cores are busy. Half of the cores are left to commits, since Go would make those wait their turn.
func spread(n int, do func(int)) {
	var (
		run  = n/256 + 8
		runs = (n + run - 1) / run
		next atomic.Int64
		left sync.WaitGroup
	)
	left.Add(runs)
	work := func() {
		for r := int(next.Add(1)); r <= runs; r = int(next.Add(1)) {
			for i := (r - 1) * run; i < min(r*run, n); i++ {
				do(i)
			}
			left.Done()
		}
	}
	for range min((cores.Count()+1)/2, runs) - 1 {
		go work()
	}
	work()
	left.Wait()
}

// mapped returns what f gives for each item, by spread.
func mapped[T, R any](items []T, f func(T) R) []R {
	results := make([]R, len(items))
	spread(len(items), func(i int) { results[i] = f(items[i]) })
	return results
}

type set[T comparable] map[T]struct{}

func (s set[T]) has(item T) bool {
	_, has := s[item]
	return has
}

// put adds an item or removes it, and reports whether that was a change.
func (s *set[T]) put(item T, in bool) bool {
	switch {
	case s.has(item) == in:
		return false
	case !in:
		delete(*s, item)
	case *s == nil:
		*s = set[T]{item: {}}
	default:
		(*s)[item] = struct{}{}
	}
	return true
}
