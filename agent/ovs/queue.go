package ovs

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// maxQueuedDecisions is where the oldest gives way. Each decision restates what the certified flows still lack.
const maxQueuedDecisions = 256

// queue holds the decisions that the bridge has yet to get, in order. The controllers repeat a decision in each round until
// they see it done, which can be faster than the bridge takes them. So a step is left out if it equals the last that
// is queued for its rule.
//
// A step that stops packets may enforce a new policy. A copy of it goes ahead of all that waits, and the earlier
// steps for its rule are cancelled. So each rule still sees its steps in order.
type queue struct {
	decisions []decided
	// last has no step but a rule's last in decisions, and stops none but its last that stops packets.
	last, stops map[ruleKey]queuedStep
	// ahead has the copies.
	ahead map[ruleKey]queuedStep
}

type (
	ruleKey struct {
		table, priority       uint32
		label                 uint64
		prefix, inPort, other string
	}
	queuedStep struct {
		flow   *pb.Flow
		remove bool
	}
)

func newQueue() queue {
	return queue{last: map[ruleKey]queuedStep{}, stops: map[ruleKey]queuedStep{}, ahead: map[ruleKey]queuedStep{}}
}

func keyOf(f *pb.Flow) ruleKey {
	m := f.GetMatch()
	return ruleKey{f.GetTable(), f.GetPriority(), m.GetLabel(), string(m.GetPrefix()), m.GetInPort(), m.GetOther()}
}

func isFirstRule(f *pb.Flow) bool { return f.GetTable() == 0 && f.GetMatch().GetLabel() == 0 }

// lifts reports whether a step takes away a guard or an exemption. The rules that need it must have gone first.
func (s queuedStep) lifts() bool {
	if service, _ := rule.ParseExemption(s.flow); service != 0 {
		return s.remove || len(s.flow.Actions) == 0
	}
	return s.remove && s.flow.GetCookie() == rule.GuardCookie
}

// stops reports whether a step is a drop, or removes any rule but a first one. Without a first rule, packets would go on by other flows.
func (s queuedStep) stops() bool {
	switch {
	case s.lifts():
		return false
	case s.remove:
		return !isFirstRule(s.flow)
	}
	return len(s.flow.Actions) == 0
}

func (d *decided) add(s queuedStep) {
	if s.remove {
		d.remove = append(d.remove, s.flow)
	} else {
		d.set = append(d.set, s.flow)
	}
}

// swaps reports whether a decision removes a first rule. That may go only together with those that
// replace it, whose other steps may be refused or give way.
func (d *decided) swaps() bool { return slices.ContainsFunc(d.remove, isFirstRule) }

// opens reports whether a flow is a first rule that carries. That may come only together with those of narrower prefixes.
func opens(f *pb.Flow) bool { return isFirstRule(f) && len(f.Actions) > 0 }

func (q *queue) repeats(s queuedStep) bool {
	last, ok := q.last[keyOf(s.flow)]
	return ok && last.remove == s.remove && proto.Equal(last.flow, s.flow)
}

func (q *queue) push(d decided) {
	if len(q.decisions) == maxQueuedDecisions {
		q.oldest()
	}
	var fresh decided
	// A decision's removals come first. One that lifts a guard keeps those of first rules, whose earlier decision may give way.
	q.admit(&fresh, d.remove, true, slices.ContainsFunc(d.remove, func(f *pb.Flow) bool {
		step := queuedStep{f, true}
		return step.lifts() && !q.repeats(step)
	}))
	together := fresh.swaps() || slices.ContainsFunc(d.set, func(f *pb.Flow) bool { return opens(f) && !q.repeats(queuedStep{flow: f}) })
	if q.admit(&fresh, d.set, false, together); len(fresh.set)+len(fresh.remove) > 0 {
		q.decisions = append(q.decisions, fresh)
	}
}

// admit adds the steps that are no repeats, with all first rules if they must stay together.
func (q *queue) admit(to *decided, flows []*pb.Flow, remove, together bool) {
	for _, f := range flows {
		key, step := keyOf(f), queuedStep{f, remove}
		repeat := q.repeats(step)
		if repeat && (!together || !isFirstRule(f)) {
			continue
		}
		q.last[key] = step
		if to.add(step); step.stops() && !repeat {
			q.stops[key], q.ahead[key] = step, step
		}
	}
}

// pop takes the next work, of which there must be some.
func (q *queue) pop() (d decided) {
	if len(q.ahead) == 0 || len(q.decisions) == 1 {
		clear(q.ahead)
		return q.oldest()
	}
	for _, step := range q.ahead {
		d.add(step)
	}
	clear(q.ahead)
	return d
}

// oldest takes a decision, less what has been cancelled. Its steps may then be queued again, as the bridge may refuse them.
func (q *queue) oldest() (left decided) {
	d := q.decisions[0]
	q.decisions = slices.Delete(q.decisions, 0, 1)
	together := d.swaps() || slices.ContainsFunc(d.set, opens)
	for i, f := range slices.Concat(d.remove, d.set) {
		key, step := keyOf(f), queuedStep{f, i < len(d.remove)}
		if q.last[key] == step {
			delete(q.last, key)
		}
		switch stop, overtaken := q.stops[key]; {
		case !overtaken, stop == step:
			delete(q.stops, key)
			left.add(step)
		case together && !step.remove && !stop.remove:
			left.add(stop) // The bridge may have refused the copy.
		}
	}
	return left
}
