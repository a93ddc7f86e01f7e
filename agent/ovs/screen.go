package ovs

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The ingress filter is the operator's flows in rule.FilterTable. A packet that it has passed is marked as a gate marks
// one. Only IP packets can get that mark here, so the filter admits no label.

func isIP(ipv6 bool) openflow.Field { return openflow.Exactly(openflow.EthType, ipType(ipv6)) }

func unscreened(ipv6 bool) filterPart {
	return newPart(0, rule.ScreenPriority, openflow.Match{isIP(ipv6), notAdmitted}, &pb.Match{Prefix: everywhere(ipv6), Other: rule.NotScreened})
}

// screening returns the flows that lead to the ingress filter, and back.
func screening() (parts []filterPart) {
	for _, ipv6 := range []bool{false, true} {
		in := unscreened(ipv6).goesTo(rule.FilterTable)
		in.Goto, in.Actions = 0, append(slices.Concat(findZone, signPort), openflow.Resubmit(rule.FilterTable)) // After this, no setting sends a miss on to the next table.
		back := newPart(rule.PassTable, trap.Priority-1, openflow.Match{isIP(ipv6), openflow.Exactly(openflow.Register13, uint32(0))}, &pb.Match{Prefix: everywhere(ipv6), Other: rule.BeingDelivered})
		back = back.does(rule.LookAgain, append(slices.Clip(comparePort), isAdmitted.Load(1), openflow.Resubmit(0))...)
		parts = append(append(parts, in), returns(ipv6, back)...)
	}
	return append(parts, misplaced...)
}

// placeholders returns the flows that keep their places in table 0 until there is a filter, since even a full table lets a flow be replaced.
func placeholders() []filterPart {
	return []filterPart{unscreened(false).does(rule.Placeholder, openflow.TakeNothing()), unscreened(true).does(rule.Placeholder, openflow.TakeNothing())}
}

func screenMisses() filterPart {
	return newPart(rule.FilterTable, 0, openflow.Match{notAdmitted}, &pb.Match{Other: rule.NotScreened}).goesTo(rule.PassTable)
}

var (
	missesKey      = screenMisses().Key()
	unscreenedKeys = [...]string{unscreened(false).Key(), unscreened(true).Key()}
)

// canScreen reports whether table 0 has those two places.
func (w *waypoint) canScreen() bool {
	return w.stands(unscreenedKeys[0]) && w.stands(unscreenedKeys[1])
}

// wantedScreen returns the flows that the ingress filter needs.
func (w *waypoint) wantedScreen() []filterPart {
	switch in := &w.ingress; {
	case !in.inUse():
		return placeholders()
	case in.state == filterLost || len(in.defaults) > 0: // Nothing says which of two flows with one priority takes a packet.
		return screening()
	}
	return append(screening(), screenMisses())
}
