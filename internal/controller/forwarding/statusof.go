package forwarding

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// StatusOf returns the summary of a version, and the status of some of its services. Rounds wait meanwhile.
func (d *Deriver) StatusOf(v *view.View, services []plan.Service) (Summary, []Status) {
	statuses := make([]Status, len(services))
	d.mu.Lock()
	defer d.mu.Unlock()
	x := &d.index
	x.advance(v)
	x.protect(0, &changes{index: x, bySwitch: map[ident.Switch]*orders{}})
	x.settle()
	for i, planned := range services {
		statuses[i] = Status{Why: Displaced, Switch: planned.From}
		if !planned.Displaced() {
			statuses[i] = x.status(x.services[planned.ID])
		}
		statuses[i].Service = planned
	}
	return x.summarize(), statuses
}
