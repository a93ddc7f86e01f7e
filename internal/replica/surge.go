package replica

import (
	"github.com/cairn-sdn/cairn/internal/replica/derive"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

// countLoad takes a verified batch. Those show a surge well before commits would, which it slows.
func (r *Replica) countLoad(p *derive.Parcel) {
	for _, e := range p.Entries() {
		if e.Report == nil {
			continue
		}
		if n := r.surge.Count(r.awake, e.Report, e.Work()); n > 0 { // It is rounded down.
			p.Earned += min(lanes.Length(e), evidence.Work(n+1)*evidence.ReportWork)
		}
	}
}

// followLoad changes the limits when a surge begins or ends, and tells the lanes the load.
func (r *Replica) followLoad() {
	if r.catchingUp.behind() { // It verifies nothing, and would otherwise call the end of a surge that it cannot see.
		r.surge.Hold(r.awake)
	}
	r.surge.Advance(r.awake, float64(r.limits.Rate/evidence.ReportWork))
	if on := r.surge.On(); on != r.status.Surge {
		r.status.Surge, r.home.Surge = on, on
		r.setLimits()
	}
	r.lanes.SetLoad(evidence.Work(r.surge.Rate()) * evidence.ReportWork)
}
