package liar

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// The delay grows by this share of passing time, so that no gap shows, up to so many deadlines.
const teaseRate, teaseDeadlines = 3, 6

// tease shows a liar's cuts at once to f honest peers, and to the others ever later. The liars' votes and blocks
// wait with them. The aim is that the f see every batch named in time, since no term ends without them.
type tease struct {
	deaf
	term  uint64
	began time.Time
	held  delayLine
}

func (a *tease) speak(s *scene) {
	status := &s.out.Status
	if a.term != status.Term {
		*a = tease{term: status.Term, began: s.now}
	}
	if !s.lies(status.Leader) {
		return
	}
	honest := s.honest()
	others := honest[min(s.roster.F(), len(honest)):]
	due := s.now.Add(min(s.now.Sub(a.began)/teaseRate, teaseDeadlines*status.Deadline))
	s.rewrite(func(e replica.Envelope) []replica.Envelope {
		if e.Message.GetLane().GetCut() == nil && e.Message.GetBlock() == nil && e.Message.GetVote() == nil {
			return []replica.Envelope{e}
		}
		late := e
		late.To = slices.DeleteFunc(slices.Clone(e.To), func(m ident.Member) bool { return !slices.Contains(others, m) })
		e.To = slices.DeleteFunc(slices.Clone(e.To), func(m ident.Member) bool { return slices.Contains(others, m) })
		if len(late.To) > 0 {
			a.held.hold(due, late)
			s.acted(workload.Tease, "message")
		}
		return []replica.Envelope{e}
	})
	a.held.release(s)
}
