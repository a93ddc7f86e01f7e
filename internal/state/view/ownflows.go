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

// SameOwnFlows reports whether two views are known to have the same flows in those spans, and the same switches
// surveyed. It reads no record, and so may miss that they do.
func (v *View) SameOwnFlows(other *View) bool { return v.ownFlows == other.ownFlows }

// mayChangeOwnFlows is asked before an observation is written.
func (w *writer) mayChangeOwnFlows(o *pb.Observation) bool {
	if o.GetFlowsClear() == nil {
		return max(o.GetFlowSet().GetPriority(), o.GetFlowDelete().GetPriority()) >= rule.IngressPriority
	}
	spans := OwnSpans(w.sw)
	return w.batch.Uncommitted().Count(spans[0])+w.batch.Uncommitted().Count(spans[1]) > 0
}
