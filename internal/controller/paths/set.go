package paths

import (
	"math/bits"

	"github.com/cairn-sdn/cairn/internal/process/cores"
)

// mapped returns what f gives for each item, on several cores.
func mapped[T, R any](items []T, f func(T) R) []R {
	results := make([]R, len(items))
	cores.Spread(len(items), func(i int) { results[i] = f(items[i]) })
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

// marks is a set of small numbers, for when they are many.
type marks[T ~uint32] []uint64

func (m *marks[T]) add(n T) {
	for int(n/64) >= len(*m) {
		*m = append(*m, 0)
	}
	(*m)[n/64] |= 1 << (n % 64)
}

// take empties the set, and returns what it had in order.
func (m marks[T]) take() (all []T) {
	for i, word := range m {
		for ; word != 0; word &= word - 1 {
			all = append(all, T(64*i+bits.TrailingZeros64(word)))
		}
	}
	clear(m)
	return all
}
