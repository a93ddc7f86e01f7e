package trace

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// Tag is what is known of a frame's VLAN, which is 0 if it has no tag. A packet that is sent
// with the zero Tag stands for those of every VLAN that no service starts at.
type Tag struct {
	VLAN  uint16
	Known bool
}

// departedCondition is that of the part of the fence which drops the frames that have left a service.
var departedCondition = "eth_src=" + rule.Departed.String()

// tag returns the one that a tenant's first rule asks for.
func (e *entry) tag() Tag {
	if vlan, ok := rule.VLANOf(e.other); ok && e.isRule() {
		return Tag{vlan, true}
	}
	return Tag{}
}

// exit returns the port and VLAN that a service's rule hands the packet to at the way's end, if one does.
func (w Way) exit() plan.Attachment {
	last := w.Steps[len(w.Steps)-1].entry
	if last == nil || !last.isRule() {
		return plan.Attachment{}
	}
	r, _ := rule.Parse(last.flow())
	return plan.Attachment(r.Exit().Attachment)
}

// leaks reports whether a tenant's packet is delivered elsewhere than at its service's end, or a tenant is handed another's.
func (j *Judge) leaks(p Packet, w Way) bool {
	if w.Fate != Delivered || p.hasServiceLabel() {
		return false
	}
	exit := w.exit()
	s, served := j.Service(p)
	if s.In.Port == "" && s.Out.Port == "" {
		if exit.Port == "" {
			return false
		}
		// The operator's flows may have brought it to the service's first switch.
		if i := slices.IndexFunc(w.Steps, func(s Step) bool { return s.entry != nil && s.entry.isRule() }); !served {
			s, served = j.Service(Packet{End: w.Steps[i].End, Tag: w.Steps[i].entry.tag(), Dst: p.Dst})
		}
	}
	return !served || j.id(w.Last()) != s.To || exit != s.Out
}
