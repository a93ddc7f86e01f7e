package lookup

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// ConditionRange returns the keys of a switch's conditions.
func ConditionRange(sw ident.Switch) merkle.Range {
	return merkle.Prefix(fact.AppendEntryKey(nil, sw, []byte{byte(segment.KindCondition)}))
}

// Conditions describes the records of a ConditionRange.
func Conditions(records []merkle.Entry) (forwards bool, faults []*pb.FaultInfo) {
	for _, e := range records {
		if _, c, ok := decodeCondition(e); ok && c.Kind != segment.Forwards {
			kind, why := DescribeCondition(c)
			faults = append(faults, &pb.FaultInfo{Kind: kind, Port: c.Port, Why: why})
		} else if ok && c.Port == "" {
			forwards = true
		}
	}
	return forwards, faults
}

// decodeCondition reads a record from a ConditionRange. A malformed one counts for nothing, and is not ok.
func decodeCondition(e merkle.Entry) (_ ident.Switch, _ segment.Condition, ok bool) {
	sw, _, _ := fact.Owner(e.Key)
	key, _ := fact.EntryKey(e.Key)
	value, _, _ := fact.DecodeEntry(e.Value) // It is proved to be the view's.
	item, _ := segment.Entry{Key: string(key), Value: string(value)}.Item()
	c, ok := item.(segment.Condition)
	return sw, c, ok
}

// FaultNames has the name of each kind of condition but Forwards.
var FaultNames = map[segment.ConditionKind]string{
	segment.GateShut: "gate_shut", segment.NoRoom: "no_room", segment.PortMissing: "port_missing", segment.PortDark: "port_dark",
	segment.ApplianceCutOff: "appliance_cut_off", segment.FilterLost: "filter_lost", segment.ForeignFlows: "foreign_flows", segment.TableFull: "table_full",
	segment.NoAgent: "no_agent", segment.HostOpen: "host_open", segment.Held: "held",
}

// CountFaults counts those of a whole version by the name of their kind, and has every kind. It leaves out what revoked switches
// reported, and what is wrong with a drained link, on which somebody is at work.
func CountFaults(v *view.View) map[string]int {
	counts, p := map[string]int{}, v.Plan()
	for _, name := range FaultNames {
		counts[name] = 0
	}
	for sw := range ident.Switch(p.NumSwitches()) {
		for key, value := range v.Tree().Scan(ConditionRange(sw)) {
			_, c, ok := decodeCondition(merkle.Entry{Key: key, Value: value})
			if !ok || c.Kind == segment.Forwards || p.Switch(sw).Revoked {
				continue
			}
			ofLink := c.Kind == segment.GateShut || c.Kind == segment.NoRoom
			if id, wired := p.LinkAt(sw, c.Port); !ofLink || !wired || !v.Link(id).Drained {
				counts[FaultNames[c.Kind]]++
			}
		}
	}
	return counts
}

// DescribeCondition returns the name of its kind, and what it means.
func DescribeCondition(c segment.Condition) (kind, meaning string) {
	meaning = map[segment.ConditionKind]string{
		segment.Forwards:     "the switch takes services",
		segment.ForeignFlows: "another program has lately written flows in the bridge cairn, which the agent has undone: stop that program",
		segment.HostOpen:     "frames from the port " + c.Port + " may reach the switch's own Linux: give its agent nftables and CAP_NET_ADMIN",
	}[c.Kind]
	return cmp.Or(FaultNames[c.Kind], "forwards"), cmp.Or(meaning, fabric.ReasonOf(c).String())
}

// Waypoints gathers the switches in use whose role a policy asks for.
type Waypoints struct {
	roles map[plan.Role]bool
	names map[ident.Switch]string
	// Ranges has the keys of their conditions.
	Ranges []merkle.Range
}

// WaypointsOf returns those of some policies, with no switch yet. It is nil if there are no policies.
func WaypointsOf(policies []plan.Policy) *Waypoints {
	if len(policies) == 0 {
		return nil
	}
	w := &Waypoints{roles: map[plan.Role]bool{}, names: map[ident.Switch]string{}}
	for _, p := range policies {
		for _, role := range p.Via.List() {
			w.roles[role] = true
		}
	}
	return w
}

// Offer takes in a switch. They must come in order.
func (w *Waypoints) Offer(id ident.Switch, sw *plan.Switch) {
	if w.roles[sw.Role] && !sw.Revoked {
		w.names[id], w.Ranges = sw.Name, append(w.Ranges, ConditionRange(id))
	}
}

// Unfiltered names those that have lost a filter, and so drop what is sent through them, given the records in Ranges.
func (w *Waypoints) Unfiltered(records []merkle.Entry) (names []string) {
	for _, e := range records {
		if sw, c, _ := decodeCondition(e); c == (segment.Condition{Kind: segment.FilterLost}) {
			names = append(names, w.names[sw])
		}
	}
	return names
}

// Unfiltered is [Waypoints.Unfiltered] for a version that is held whole.
func Unfiltered(v *view.View) []string {
	w := WaypointsOf(v.Plan().Policies())
	if w == nil {
		return nil
	}
	for id := range ident.Switch(v.Plan().NumSwitches()) {
		w.Offer(id, v.Plan().Switch(id))
	}
	var records []merkle.Entry
	for _, r := range w.Ranges {
		for key, value := range v.Tree().Scan(r) {
			records = append(records, merkle.Entry{Key: slices.Clone(key), Value: value})
		}
	}
	return w.Unfiltered(records)
}
