package forwarding_test

import (
	"cmp"
	"flag"
	"iter"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed of each test's random worlds")
	seedCount = flag.Uint64("seeds", 0, "how many seeds each test tries, in place of its own number")
)

func tries(usual uint64) uint64 { return cmp.Or(*seedCount, usual) }

// seeds yields those of a test that usually tries so many.
func seeds(usual uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for n := range tries(usual) {
			if usual == 0 || !yield(*firstSeed+n) {
				return
			}
		}
	}
}
