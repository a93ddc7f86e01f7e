package trace

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// look goes on from a look-up in the operator's bridge or a filter's.
func (f *follower) look(steps []Step, at Step) {
	sw := f.Switch(at.Switch)
	switch {
	case (Way{Steps: steps}).has(at.repeats):
		f.end(append(steps, at), Looped)
		return
	case len(f.ways) >= maxWays || len(steps) >= maxSteps || len(at.labels) > maxLabels, at.unknown && len(at.labels) == 0, !at.inFilter() && sw.isOpaque():
		f.end(append(steps, at), Unknown)
		return
	case at.table == 0 && !sw.facts.Takes(at.Port):
		f.end(append(steps, at), NotTaken)
		return
	case sw.isRouter && slices.ContainsFunc(at.gateways, func(g foreign.Fact) bool { return !sw.answersTo(at.End, g) }):
		f.end(steps, Unknown)
		return
	}
	if sw.isRouter && sw.mayNotRoute(at.Port, &f.packet) || at.table == 0 && sw.mayDivert(at.Bridge, f.packet.typeIn(&at.carriage)) {
		f.end(append(steps, at), Unknown)
	}
	found, sure := f.consult(&sw.bridges[at.Bridge]).matching(&at, &f.packet), false
	longer := sw.insideOwn(found)
	if len(longer) > 0 {
		at.entry, found = found[0], longer
		f.act(append(steps, at))
	}
	var followed []*entry
	for i, e := range found {
		if sure && e.priority < found[i-1].priority {
			break
		}
		sure = sure || at.meetsAll(e) && !sw.mayPassOver(e, found)
		if f.auditing && slices.ContainsFunc(followed, e.actsAs) {
			continue
		}
		if at.entry = e; len(f.ways) >= maxWays {
			f.end(append(steps, at), Unknown)
			return
		}
		if f.act(append(steps, at)); f.auditing && i+1 < len(found) {
			followed = append(followed, e)
		}
	}
	if !sure && len(longer) == 0 {
		at.entry = nil
		f.miss(append(steps, at), sw)
	}
}

// repeats reports whether a look-up is an earlier one over again.
func (s *Step) repeats(earlier *Step) bool {
	return s.End == earlier.End && s.Bridge == earlier.Bridge && s.table == earlier.table && s.rule == earlier.rule &&
		s.tracked == earlier.tracked && s.veiled == earlier.veiled && s.spent == earlier.spent && s.tag == earlier.tag && slices.Equal(s.labels, earlier.labels)
}

// goTo looks the last step's packet up in another table of its bridge.
func (f *follower) goTo(steps []Step, table uint32, c carriage) {
	at := &steps[len(steps)-1]
	f.look(steps, Step{End: at.End, Bridge: at.Bridge, table: table, carriage: c})
}

// miss goes on from a look-up that no flow takes.
func (f *follower) miss(steps []Step, sw *Switch) {
	at := steps[len(steps)-1]
	switch {
	case sw.facts[foreign.Fact{Trait: foreign.Continues, Bridge: at.Bridge, Number: uint16(at.table)}]:
		f.goTo(steps, at.table+1, at.carriage)
		return
	case at.inFilter():
		f.end(steps, Filtered)
	case at.tracked: // The flows for the states may leave none out.
		f.end(steps, Unknown)
	default:
		f.end(steps, Unmatched)
	}
	if next, ok := sw.bridges[at.Bridge].tableAfter(at.table); ok && f.auditing && sw.facts[foreign.Fact{Trait: foreign.MissesHidden, Bridge: at.Bridge}] {
		at.doubtful = true
		f.goTo(steps, next, at.carriage)
	}
}

func top(labels []uint64) uint64 {
	if len(labels) == 0 {
		return 0
	}
	return labels[len(labels)-1]
}

// act carries out the actions of the last step.
func (f *follower) act(steps []Step) {
	at := steps[len(steps)-1]
	c, sw, in, ways, fate := at.carriage, f.Switch(at.Switch), at.Port, len(f.ways), Dropped
	if at.inFilter() {
		fate = Filtered
	}
	below := func() []uint64 { return slices.Clip(c.labels[:max(len(c.labels)-1, 0)]) }
	output := func(port string) {
		switch {
		case sw.isRouter:
			f.route(steps, port, c)
		case !at.inFilter():
			f.output(steps, port, c)
		case port == at.Bridge.Port():
			f.fromFilter(steps, c)
		default: // Nothing is known of a filter's other ports.
			fate = Unknown
		}
	}
	for _, a := range at.entry.actions {
		switch kind := a.Kind.(type) {
		case *pb.Action_PushLabel:
			c.labels = append(slices.Clip(c.labels), kind.PushLabel)
		case *pb.Action_SetLabel:
			c.labels = append(below(), kind.SetLabel)
		case *pb.Action_PopLabel:
			c.labels, c.unknown = below(), !f.packet.Dst.IsValid()
		case *pb.Action_GotoTable:
			f.goTo(steps, kind.GotoTable, c)
		case *pb.Action_Output:
			switch {
			case !sw.isRouter && sw.facts.Has(in, foreign.Protected) && sw.facts.Has(kind.Output, foreign.Protected):
				f.end(steps, Dropped)
			case kind.Output != in || sw.isRouter:
				output(kind.Output)
			case fate != Unknown:
				fate = TurnedBack
			}
		default:
			switch text := a.GetOther(); {
			case text == foreign.DropSome:
				f.end(steps, Dropped)
			case strings.HasPrefix(text, track):
				f.track(steps, text, c)
				c.tracked = false
			case text == foreign.ClearInPort:
				in = ""
			case text == outputInPort && in != "":
				output(in)
			case !c.undergo(text, &f.packet):
				fate = Unknown
			}
		}
	}
	if len(f.ways) == ways || fate == Unknown {
		f.end(steps, fate)
	}
}

// These start the text of a ct action that translates no address, and that of a condition on what it has found.
const track, trackingState = "ct:table=", "ct_state="

// track follows the copy of a packet that such an action sends to a table, if it names one.
func (f *follower) track(steps []Step, action string, c carriage) {
	var table uint8
	if _, err := fmt.Sscanf(action, track+"%d", &table); err != nil {
		f.end(steps, Unknown)
	} else if c.tracked, c.veiled = true, c.innerTags > 0; table != math.MaxUint8 {
		f.goTo(steps, uint32(table), c)
	}
}
