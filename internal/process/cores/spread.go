package cores

import (
	"sync"
	"sync/atomic"
)

// Spread calls do for each number below n, in runs. The caller works too, and waits only for runs that have begun, so it loses
// nothing when the other cores are busy. Half of the cores are left to commits, since Go would make those wait their turn.
func Spread(n int, do func(int)) { spread(n, runOf(n), (Count()+1)/2, do) }

// Fill is Spread on all the cores, for work that commits wait for.
func Fill(n int, do func(int)) { spread(n, runOf(n), Count(), do) }

// Each is Fill for calls that may take long. It begins them one at a time, in order.
func Each(n int, do func(int)) { spread(n, 1, Count(), do) }

func runOf(n int) int { return n/256 + 8 }

func spread(n, run, workers int, do func(int)) {
	var (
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
	for range min(workers, runs) - 1 {
		go work()
	}
	work()
	left.Wait()
}
