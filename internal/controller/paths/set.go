package paths

import "github.com/cairn-sdn/cairn/internal/process/cores"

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
