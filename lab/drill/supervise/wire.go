package supervise

import (
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// draftAhead is how long before it is due the operators begin a large change, so that they can send it on time.
const draftAhead = 4 * time.Second

// wire has the operators plan more links, if they work at this machine. Each runs beside one of an even
// sample of the planned links, between spare ports, so most switches get some. None is ever lit.
func (s *Supervisor) wire(row int, f workload.Fault, due time.Time) {
	for _, m := range s.targets(f.Target, "") {
		if m.own == nil {
			continue
		}
		s.errands.Go(func() {
			clock.Until(s.ctx, due.Add(-draftAhead))
			s.change(m.own.record, fmt.Sprintf("plan %d more links", f.Links), due, func(d *change.Draft, base *plan.Plan) {
				n := base.Network()
				planned := len(n.Links)
				for i := 0; i < f.Links && planned > 0; i++ {
					l := n.Links[i*planned/f.Links]
					l.APort = fmt.Sprintf("%d.%x", row, i)
					l.BPort = l.APort
					n.Links = append(n.Links, l)
				}
				d.SetNetwork(n)
			})
		})
		s.errands.Go(func() {
			if clock.Until(s.ctx, due) {
				m.own.note(row, f.Action, f.Arg())
			}
		})
	}
}
