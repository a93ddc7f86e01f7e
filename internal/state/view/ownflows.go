package view

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A switch may report ownFlowsPerSwitch flows under Cairn's cookies, and ownFlowsPerService more for each service that
// ServicesEver counts. It is given none past half of that, so one that has more did not get them from us.
const ownFlowsPerSwitch, ownFlowsPerService = 1 << 14, 16

// OwnFlowLimit returns how many that is.
func OwnFlowLimit(servicesEver int) int { return ownFlowsPerSwitch + ownFlowsPerService*servicesEver }

// Crowded reports whether a switch with so many is to be given no more labels.
func Crowded(ownFlows, servicesEver int) bool { return ownFlows > OwnFlowLimit(servicesEver)/2 }

// OwnSpans returns the keys of a switch's flows in the tables and at the priorities that are Cairn's.
func OwnSpans(sw ident.Switch) [2]merkle.Range {
	key := func(table, priority uint32) []byte {
		return fact.AppendFlowKey(nil, sw, &pb.Flow{Table: table, Priority: priority})
	}
	return [...]merkle.Range{
		{From: key(0, rule.IngressPriority), To: key(1, 0)},
		{From: key(rule.ProtectionTable, rule.IngressPriority), To: key(rule.ProtectionTable+1, 0)},
	}
}
