package view

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

func (s *state) screenChange(body []byte) error { return spentIsReplayed(s.plan.ScreenChange(body)) }

// Admit returns nil if a verified entry may go into a new block of that time. Only plan changes depend on the
// time. A block that is already certified is not held to it.
func (s *state) Admit(e *evidence.Entry, time int64) error {
	if e.Kind != evidence.KindChange {
		return nil
	}
	return spentIsReplayed(s.plan.Admit(e.Body, time))
}

func spentIsReplayed(err error) error {
	if errors.Is(err, plan.ErrSpent) {
		return fmt.Errorf("%w: %w", ErrReplayed, err)
	}
	return err
}

func (ed *Editor) applyChange(body []byte) error {
	apply := ed.plan.Apply
	if ed.rules == evidence.Rules1 {
		apply = ed.plan.ApplyUnderRules1
	}
	next, err := apply(body)
	if err != nil {
		return spentIsReplayed(err)
	}
	old := ed.plan
	ed.replan(next)
	ed.keepNumbers(old)
	ed.keepSeed(old, body)
	return nil
}

// replan puts a later plan in force, and judges again only the links that it bears on.
func (ed *Editor) replan(next *plan.Plan) {
	old := ed.plan
	ed.plan = next
	mount(ed.batch, plan.Diff(old, next))
	ed.changed()
	ed.deriveStandings()
	if !old.SameWiring(next) {
		ed.rewire(old)
	}
	for sw := range ident.Switch(old.NumSwitches()) {
		switch was, is := old.Switch(sw), next.Switch(sw); {
		case was == is:
		case was.Generation != is.Generation && (ed.IsContested(sw) || ed.hasRules3() && ed.progress.at(sw).Generation > 0):
			ed.setContested(sw, false)
		case was.Revoked != is.Revoked && ed.keepsLinks():
			ed.reassessSwitch(sw)
		}
	}
	if !ed.keepsLinks() {
		return
	}
	for _, d := range slices.Concat(old.Drains(), next.Drains()) {
		if slices.Contains(old.Drains(), d) != slices.Contains(next.Drains(), d) {
			ed.reassessDrain(d)
		}
	}
}

// rewire moves the costs to the links' new ids, and prices and judges the links that changed.
func (ed *Editor) rewire(old *plan.Plan) {
	if !ed.keepsLinks() {
		ed.reprice(ed.cabled(compareWiring(old, ed.plan, func(_, _ uint32) {})))
		return
	}
	before := ed.costs.Table()
	ed.costs = costs.New(ed.plan.NumLinks()).Edit()
	ed.noteUnvouched(ed.costs)
	changed := ed.cabled(compareWiring(old, ed.plan, func(was, is uint32) { ed.costs.Set(is, before.At(was)) }))
	ed.reprice(changed)
	for _, l := range changed {
		ed.reassess(l.A, l.APort)
	}
}

// cabled leaves out the links whose ports give the plan nothing to act on, as those of a link that is planned
// before it is cabled. Looking at the ports is most of the work of a large change, and is spread over the cores.
func (ed *Editor) cabled(links []plan.Link) []plan.Link {
	const linksPerWorker = 512
	ed.flush()
	shares := slices.Collect(slices.Chunk(links, max(len(links)/cores.Count()+1, linksPerWorker)))
	var wg sync.WaitGroup
	for i := range shares {
		wg.Go(func() {
			shares[i] = slices.DeleteFunc(shares[i], func(l plan.Link) bool {
				a := ed.state.Port(l.A, l.APort)
				return !a.SaysUp() && !a.PlanCost && !ed.state.Port(l.B, l.BPort).PlanCost
			})
		})
	}
	wg.Wait()
	return slices.Concat(shares...)
}

// compareWiring returns the links that came, went or changed, and calls kept with both ids of each other
// link. Both plans list links in one order, so a merge finds them.
func compareWiring(old, next *plan.Plan, kept func(was, is uint32)) (changed []plan.Link) {
	var i, j uint32
	for int(i) < old.NumLinks() && int(j) < next.NumLinks() {
		switch was, is := old.Link(i), next.Link(j); {
		case was == is:
			kept(i, j)
			i, j = i+1, j+1
		case cmp.Or(cmp.Compare(was.A, is.A), cmp.Compare(was.APort, is.APort)) < 0:
			changed, i = append(changed, was), i+1
		default:
			changed, j = append(changed, is), j+1
		}
	}
	for ; int(i) < old.NumLinks(); i++ {
		changed = append(changed, old.Link(i))
	}
	for ; int(j) < next.NumLinks(); j++ {
		changed = append(changed, next.Link(j))
	}
	return changed
}
