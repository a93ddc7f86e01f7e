package change

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/process/cores"
)

// crowd finds each failure's shortage, on all cores. It must follow tally. It returns the services that have no room already.
func (s *simulator) crowd(ctx context.Context, cabling *Cabling) []string {
	whole, waiting := cabling.booked(s.world)
	whole.mark()
	crossing := make([][]int, s.Plan.NumLinks())
	for i, h := range whole.held {
		for k := 0; h != nil && k < len(h.Links); k++ {
			crossing[h.Links[k]] = append(crossing[h.Links[k]], i)
		}
	}
	type trial struct {
		*Failure
		broken []int
	}
	var trials []trial
	for i := range s.failures {
		t := trial{Failure: &s.failures[i]}
		for _, link := range t.links {
			t.broken = append(t.broken, crossing[link]...)
		}
		if slices.Sort(t.broken); len(t.broken) > 0 {
			trials = append(trials, trial{t.Failure, slices.Compact(t.broken)})
		}
	}
	slices.SortFunc(trials, func(a, b trial) int { return cmp.Compare(len(b.broken), len(a.broken)) })
	forks := sync.Pool{New: func() any { return whole.fork() }}
	cores.Each(len(trials), func(k int) {
		if ctx.Err() != nil {
			return
		}
		t, b := trials[k], forks.Get().(*booking)
		b.fail(t.links)
		t.Shortage = b.repair(t.broken, func(name string) bool {
			_, lost := slices.BinarySearch(t.Lost, name)
			return lost
		})
		b.undo()
		forks.Put(b)
	})
	return waiting
}
