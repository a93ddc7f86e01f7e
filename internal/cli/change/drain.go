package change

import (
	"cmp"
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Drain returns the on-call change that drains a link from now, which is a block time. A target with
// no port name is a whole switch. With no reason, that of the target's present drain stays. See also CheckDrain.
func Drain(base *plan.Plan, now time.Time, target netfile.Port, length time.Duration, reason string) (*Proposal, error) {
	if length < time.Second || length > plan.MaxDrain {
		return nil, fmt.Errorf("a drain lasts from 1s to %.0fh, not %v", plan.MaxDrain.Hours(), length)
	}
	d, err := Aim(base, target)
	if err != nil {
		return nil, err
	}
	old, _ := drainOf(base, d, now)
	d.Until, d.Reason = now.Add(length).UnixMicro(), cmp.Or(reason, old.Reason)
	return onCall(base, now, &pb.PlanEdit{Drains: []*pb.PlanDrain{d.Wire()}})
}

// Undrain returns the on-call change that ends a drain. It gives ErrEmpty if there is none.
func Undrain(base *plan.Plan, now time.Time, target netfile.Port) (*Proposal, error) {
	d, err := Aim(base, target)
	if err != nil {
		return nil, err
	}
	if _, ok := drainOf(base, d, now); !ok {
		return nil, ErrEmpty
	}
	return onCall(base, now, &pb.PlanEdit{Undrain: []*pb.PlanPort{d.Wire().Target}})
}

// drainOf returns the drain that holds on the same target as d.
func drainOf(p *plan.Plan, d plan.Drain, now time.Time) (plan.Drain, bool) {
	for _, x := range p.Drains() {
		if x.Switch == d.Switch && x.Port == d.Port && x.Holds(now.UnixMicro()) {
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
