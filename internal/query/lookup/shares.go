package lookup

import (
	"sync"

	"github.com/cairn-sdn/cairn/internal/process/cores"
)

// minShare is about a millisecond's worth of links, which pays for waking another core.
const minShare = 128

// forEach calls do with each number below n, on several cores if there are many.
func forEach(n int, do func(int)) {
	shares := max(1, min(cores.Count(), n/minShare))
	work := func(share int) {
		for i := n * share / shares; i < n*(share+1)/shares; i++ {
			do(i)
		}
	}
	var others sync.WaitGroup
	for share := 1; share < shares; share++ {
		others.Go(func() { work(share) })
	}
	work(0)
	others.Wait()
}
