package forwarding

import (
	"sync"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/internal/process/cores"
)

// spread calls do for each number below n, on one core for each perCore of them. The caller works too, and waits
// only for calls that have begun, so it loses nothing when the other cores are busy. Half of the cores are left
// to commits, since Go would make those wait their turn.
func spread(n, perCore int, do func(int)) {
	var (
		next atomic.Int64
		left sync.WaitGroup
	)
	left.Add(n)
	work := func() {
		for i := int(next.Add(1)); i <= n; i = int(next.Add(1)) {
			do(i - 1)
			left.Done()
		}
	}
	for range min((cores.Count()+1)/2, n/perCore) - 1 {
		go work()
	}
	work()
	left.Wait()
}
