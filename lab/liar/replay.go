package liar

import (
	"errors"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const maxKept = 256

// replay sends true reports and writes again that have already committed. It likes best an "up" for a link
// that has since been cut.
type replay struct {
	kept []*evidence.Entry
	last *pb.Block
}

func (r *replay) learn(s *scene) {
	if s.keepsake == r.last {
		return
	}
	r.last = s.keepsake
	for _, raw := range r.last.Entries[:min(len(r.last.Entries), 8)] {
		switch e, err := evidence.Parse(raw); {
		case err != nil || e.Report == nil && e.Write == nil:
		case len(r.kept) < maxKept:
			r.kept = append(r.kept, e)
		case e.Write != nil || len(e.Report.Links) > 0:
			r.kept[s.rand.IntN(maxKept)] = e
		}
	}
}

func (r *replay) entry(s *scene, v *view.View) (raw []byte) {
	for _, i := range s.rand.Perm(len(r.kept)) {
		e := r.kept[i]
		if e.Write != nil {
			if errors.Is(v.Screen(e), view.ErrReplayed) {
				return e.Raw
			}
			continue
		}
		if e.Report.Compare(v.Position(e.Report.Switch)) > 0 {
			continue
		}
		raw = e.Raw
		for _, l := range e.Report.Links {
			if port := v.Port(e.Report.Switch, l.Own.Port); !port.SaysUp() {
				return raw
			}
		}
	}
	return raw
}
