package forwarding

import "github.com/cairn-sdn/cairn/internal/state/view"

// A cluster that has never had a service needs rounds only for what an earlier one has left, and for wrong gates. While there
// is neither, no round decides anything, whatever the links do. So the index sleeps through all but changes of the plan and
// of Cairn's own flows, and reads everything again when it first has work.

func (x *index) workless(v *view.View) bool {
	return !v.HadServices() && len(x.services)+len(x.porous)+len(x.heavy)+len(x.roomless) == 0 && x.bypassFlows+x.guardFlows == 0
}

// sleepTo moves to a version without reading it, and reports whether it could.
func (x *index) sleepTo(v *view.View) bool {
	if x.view == nil || !x.workless(v) || !v.SameOwnFlows(x.view) || v.Plan().Hash() != x.plan.Hash() {
		return false
	}
	x.view, x.slept = v, true
	x.bypasses.Advance(v)
	return true
}
