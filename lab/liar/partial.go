package liar

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// partial gives the liars' batches to just enough honest controllers to make them due, even when others ask.
// Every block that holds one then waits until the rest have fetched it from those.
type partial struct{ deaf }

func (partial) speak(s *scene) {
	chosen := s.fewest()
	for i, e := range s.out.Send {
		if id, ok := s.batchID(e.Message); ok && s.lies(id.Owner) {
			s.out.Send[i].To = slices.DeleteFunc(slices.Clone(e.To), func(m ident.Member) bool { return !s.lies(m) && !slices.Contains(chosen, m) })
			if len(s.out.Send[i].To) < len(e.To) {
				s.acted(workload.Partial, "batch")
			}
		}
	}
}
