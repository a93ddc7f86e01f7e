package change

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Drain returns the on-call change that drains a link from now, which is a block time. A target with
// no port name is a whole switch. With no reason, that of the target's present drain stays. See also CheckDrain.
func Drain(base *plan.Plan, now time.Time, target netfile.Port, length time.Duration, reason string) (*Proposal, error) {
	d, err := Aim(base, target)
	if err != nil {
		return nil, err
	}
	return drain(base, now, []plan.Drain{d}, length, reason)
}

// DrainDuct is Drain for every link in a duct. Each gets a drain for that duct, beside any others that it has.
func DrainDuct(base *plan.Plan, now time.Time, duct string, length time.Duration, reason string) (*Proposal, error) {
	aimed, err := aimAtDuct(base, duct)
	if err != nil {
		return nil, err
	}
	return drain(base, now, aimed, length, reason)
}

func drain(base *plan.Plan, now time.Time, aimed []plan.Drain, length time.Duration, reason string) (*Proposal, error) {
	if length < time.Second || length > plan.MaxDrain {
		return nil, fmt.Errorf("a drain lasts from 1s to %.0fh, not %v", plan.MaxDrain.Hours(), length)
	}
	edit := new(pb.PlanEdit)
	for _, d := range aimed {
		old, _ := drainOf(base, d, now)
		d.Until, d.Reason = now.Add(length).UnixMicro(), cmp.Or(reason, old.Reason)
		edit.Drains = append(edit.Drains, d.Wire())
	}
	return onCall(base, now, edit)
}

func aimAtDuct(base *plan.Plan, duct string) (aimed []plan.Drain, _ error) {
	for _, id := range base.LinksIn(duct) {
		d := plan.Drain{Switch: base.Link(id).A, Port: base.Link(id).APort}
		if base.DrainsNameDucts() {
			d.Duct = duct
		}
		aimed = append(aimed, d)
	}
	if len(aimed) == 0 {
		return nil, fmt.Errorf("no link of the plan lies in a duct named %.80q", duct)
	}
	return aimed, nil
}

// Drains is those that one change begins or extends. They end together.
type Drains []plan.Drain

// Drains returns those of an on-call change.
func (p *Proposal) Drains() (drains Drains, _ error) {
	edit, err := p.Change.Edit()
	for _, wire := range edit.GetDrains() {
		drains = append(drains, plan.ParseDrain(wire))
	}
	return drains, err
}

// Covers reports whether one of them is about a link.
func (ds Drains) Covers(l plan.Link) bool {
	return slices.ContainsFunc(ds, func(d plan.Drain) bool { return d.Covers(l) })
}

// drainOf returns the drain that holds on the same target as d, for the same duct.
func drainOf(p *plan.Plan, d plan.Drain, now time.Time) (plan.Drain, bool) {
	for _, x := range p.Drains() {
		if x.SameTarget(d) && x.Duct == d.Duct && x.Holds(now.UnixMicro()) {
			return x, true
		}
	}
	return plan.Drain{}, false
}

// Aim returns the drain of a target, with no end. It is the same for both ends of a link.
func Aim(base *plan.Plan, target netfile.Port) (plan.Drain, error) {
	id, ok := base.Named(target.Switch)
	if !ok {
		return plan.Drain{}, fmt.Errorf("there is no switch %.80q", target.Switch)
	}
	return base.Aim(plan.Drain{Switch: id, Port: target.Name})
}

// onCall also clears away the drains that have expired, which the plan cannot do: it has no clock.
func onCall(base *plan.Plan, now time.Time, edit *pb.PlanEdit) (*Proposal, error) {
	for _, d := range base.Drains() {
		if !d.Holds(now.UnixMicro()) {
			edit.Undrain = append(edit.Undrain, d.Wire().Target)
		}
	}
	c, err := base.NewOnCallChange(edit, "")
	if err != nil {
		return nil, err
	}
	return newProposal(base, c)
}
