package liar

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// dark hides cuts, batches and blocks from f honest peers while a liar leads, even when they
// ask. The rest are just a quorum.
type dark struct{ deaf }

func (dark) speak(s *scene) {
	if !s.lies(s.out.Status.Leader) {
		return
	}
	honest := s.honest()
	victims := honest[:min(s.roster.F(), len(honest))]
	for i, e := range s.out.Send {
		if lane := e.Message.GetLane(); e.Message.GetBlock() == nil && lane.GetCut() == nil && lane.GetBatch() == nil {
			continue
		}
		to := slices.DeleteFunc(slices.Clone(e.To), func(m ident.Member) bool { return slices.Contains(victims, m) })
		if len(to) < len(e.To) {
			s.out.Send[i].To = to
			s.acted(workload.Dark, "message")
		}
	}
}
