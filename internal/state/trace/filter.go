package trace

import (
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// handOver takes a packet's label off and puts it aside, as a waypoint does for its filter.
func (w wrapping) handOver() wrapping {
	if last := len(w.labels) - 1; last >= 0 {
		w.labels, w.aside, w.marked = slices.Clip(w.labels[:last]), w.labels[last], true
	}
	return w
}

// toFilter goes on in the operator's table.
func (f *follower) toFilter(steps []Step, at Step) {
	at.table, at.wrapping, at.entry, at.again = rule.LocalTable, at.handOver(), nil, false
	f.look(steps, at)
}

// toAppliance follows a packet that the appliance gives back. No flow says which those are.
func (f *follower) toAppliance(steps []Step, at Step) {
	if table := f.Table(at.Switch); !table.traits.Sends(at.entry.port()) {
		f.end(steps, PortDown)
	} else if port := table.applianceIn; port != "" {
		at.tracked = false
		f.look(steps, Step{End: End{at.Switch, port}, wrapping: at.handOver(), doubtful: at.doubtful, again: true})
	}
}

// fromFilter gives a packet its label back.
func (f *follower) fromFilter(steps []Step, at Step) {
	w := at.wrapping
	w.labels, w.aside, w.marked = append(slices.Clip(w.labels), w.aside), 0, false
	f.look(steps, Step{End: at.End, wrapping: w, doubtful: at.doubtful, again: true})
}

// excludes reports whether an entry has a condition about the filter, a bypass or a VLAN that a packet does not meet.
func (e *entry) excludes(at *Step) bool {
	if e.other == "" {
		return e.isTunnels() && !at.inBypass()
	}
	for condition := range strings.SplitSeq(e.other, ",") {
		if met, known := at.meets(condition); known && !met {
			return true
		}
	}
	return false
}

// meetsAll reports whether a packet is known to meet each of some conditions.
func (s *Step) meetsAll(conditions string) bool {
	for condition := range strings.SplitSeq(conditions, ",") {
		if met, known := s.meets(condition); !met || !known {
			return false
		}
	}
	return true
}

func (s *Step) meets(condition string) (met, known bool) {
	switch condition {
	case rule.BeingFiltered:
		return s.aside != 0, true
	case rule.BeingDelivered:
		return s.aside == 0, true
	case rule.OverIPv4, rule.OverIPv6:
		return len(s.labels) > 0 && rule.Label(top(s.labels)).IPv6() == (condition == rule.OverIPv6), true
	case rule.InBypass:
		return s.inBypass(), true
	case rule.AtBypassEnd:
		return s.inBypass() && s.hops == 1, !s.inBypass() || s.hops > 0
	case rule.GivenBack:
		return s.again && s.aside != 0, true
	case rule.Mislabelled:
		return false, true
	case departedCondition:
		return s.departed, true
	case rule.NotPassed, rule.NotScreened:
		return !s.again, true
	}
	if state, asks := strings.CutPrefix(condition, trackingState); asks {
		return s.hasState(state)
	}
	vlan, known := rule.VLANOf(condition)
	return vlan == s.tag.VLAN, known && s.tag.Known
}

// inspects reports whether a step lets its switch decide on the packet, as a rule that only sends it on does not.
func (s *Step) inspects() bool {
	return s.aside != 0 || s.table == 0 && !s.inBypass() && (s.entry == nil || !s.entry.isRule() && s.entry.other != rule.NotScreened)
}
