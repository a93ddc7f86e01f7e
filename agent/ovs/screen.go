package ovs

import (
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The ingress filter is the operator's flows in rule.FilterTable. A packet that it has passed is marked as a gate marks
// one. Only IP packets can get that mark here, so the filter admits no label.

// screening returns the flows that lead to the ingress filter, and back.
func screening() (parts []filterPart) {
	for _, ipv6 := range []bool{false, true} {
		isIP := openflow.Exactly(openflow.EthType, ipType(ipv6))
		parts = append(parts,
			newPart(0, rule.ScreenPriority, openflow.Match{isIP, notAdmitted}, &pb.Match{Prefix: everywhere(ipv6), Other: rule.NotScreened}).goesTo(rule.FilterTable),
			newPart(rule.PassTable, trap.Priority-1, openflow.Match{isIP}, &pb.Match{Prefix: everywhere(ipv6)}).does(rule.LookAgain, isAdmitted.Load(1), openflow.Resubmit(0)))
	}
	return parts
}

func screenMisses() filterPart {
	return newPart(rule.FilterTable, 0, openflow.Match{notAdmitted}, &pb.Match{Other: rule.NotScreened}).goesTo(rule.PassTable)
}

// screens reports whether the bridge has an ingress filter, or has had one.
func (w *waypoint) screens() bool {
	return len(w.ingress.filters) > 0 || w.ingress.had || w.ingress.unrecorded
}
