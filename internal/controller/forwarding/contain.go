package forwarding

import (
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// contain shuts the gates to each switch that has a wrong gate and no agent to shut it. Its neighbours would
// otherwise go on taking its labels, and with them those of a switch that the plan no longer trusts.
func (w *work) contain() {
	for _, sw := range slices.Sorted(maps.Keys(w.porous)) {
		for _, link := range w.plan.LinksOf(sw) {
			far := w.farEnd(sw, link)
			if _, down := w.statedAt(link); down && w.admits(far) {
				w.out.add(urgent, far.sw, step{flow: rule.TokenGate(far.port), remove: true})
			}
		}
	}
}
