package liar

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// partial gives the liars' batches to just enough honest controllers to make them due, even when others ask.
// Every block that holds one then waits until the rest have fetched it from those. As leader it does the same
// with what it encloses in its cuts.
type partial struct{ deaf }

func (partial) speak(s *scene) {
	chosen := s.fewest()
	others := func(m ident.Member) bool { return !s.lies(m) && !slices.Contains(chosen, m) }
	for i, e := range s.out.Send {
		if cut := e.Message.GetLane().GetCut(); len(cut.GetEnclosed()) > 0 {
			bare := lanes.CutMessage(s.roster.Epoch, s.term(), &pb.SignedCut{Cut: cut.Cut, Signature: cut.Signature})
			s.sendTo(slices.DeleteFunc(s.honest(), func(m ident.Member) bool { return slices.Contains(chosen, m) }), bare)
			s.out.Send[i].To = slices.DeleteFunc(slices.Clone(e.To), others)
			s.acted(workload.Partial, "cut")
		}
		if id, ok := s.batchID(e.Message); ok && s.lies(id.Owner) {
			s.out.Send[i].To = slices.DeleteFunc(slices.Clone(e.To), others)
			if len(s.out.Send[i].To) < len(e.To) {
				s.acted(workload.Partial, "batch")
			}
		}
	}
}
