package replica

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/pace"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// listStalled lists the due reports of other lanes while the leader is silent or late.
func (r *Replica) listStalled() {
	w := &r.monitor
	if r.status.Complaint != pace.Late && !slices.Contains(r.status.Silent, r.core.Leader()) || r.awake-w.owed < r.deadline()/2 {
		clear(w.stalled)
		return
	}
	for p := range r.lanes.Due() {
		if w.stalled[p] || !p.Sound() {
			continue
		}
		if w.stalled[p] = true; r.out.Stalled == nil {
			r.out.Stalled = map[ident.Switch]uint64{}
		}
		for _, e := range p.Entries() {
			if e.Report != nil {
				r.out.Stalled[e.Report.Switch] = max(r.out.Stalled[e.Report.Switch], e.Report.Seq)
			}
		}
	}
}
