package foreign

import (
	"strings"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// Bridge is one of a switch's.
type Bridge uint8

// The bridges. Their numbers are stored.
const (
	// Operators also stands for the only table of a router, or of a switch that is no Open vSwitch.
	Operators Bridge = iota
	IngressFilter
	WaypointFilter
	// Cairns reports its entries, and no flow.
	Cairns
)

var bridgeNames = [...]string{IngressFilter: "cairn-ingress", WaypointFilter: "cairn-waypoint", Cairns: "cairn"}

// String returns its name in Open vSwitch. The view lacks that of the operator's.
func (b Bridge) String() string { return bridgeNames[b] }

// Port returns the one by which a filter gets its packets, and gives them back.
func (b Bridge) Port() string {
	return [...]string{IngressFilter: "cairn-screen-in", WaypointFilter: "cairn-filter-in", Cairns: ""}[b]
}

// The two ends of the hand-over, in the operator's bridge and in Cairn's.
const (
	ToCairn  = "to-cairn"
	HandOver = "cairn-handover"
)

// TwinSuffix follows the name of an adopted port in that of its twin in the operator's bridge.
const TwinSuffix = "-twin"

// TrapCookie marks the one flow that an agent which only reports writes. It hands link frames to the agent.
const TrapCookie uint64 = 0xca12<<48 | 1<<32

const bridgeCondition = "bridge="

// Conditions returns the text for the further conditions of one of the bridge's flows.
func (b Bridge) Conditions(own ...string) string {
	if b != Operators {
		own = append([]string{bridgeCondition + b.String()}, own...)
	}
	return strings.Join(own, ",")
}

// BridgeOf returns the bridge that a flow is in, and the flow's own further conditions.
func BridgeOf(f *pb.Flow) (_ Bridge, conditions string) {
	text := f.GetMatch().GetOther()
	if rest, named := strings.CutPrefix(text, bridgeCondition); named {
		name, own, _ := strings.Cut(rest, ",")
		for _, b := range [...]Bridge{IngressFilter, WaypointFilter} {
			if name == b.String() {
				return b, own
			}
		}
	}
	return Operators, text
}
