package trace

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// Unclaimed packets are for the subnet between two routers, and for neither's address.
	Unclaimed Fate = "nobody on the link has the address"
	// PassedOn packets were given to a next hop, on a port that has no link.
	PassedOn Fate = "passed to a next hop outside the view"
)

// route carries out a router's output, which may be to the in-port.
func (f *follower) route(steps []Step, port string, w wrapping) {
	at := steps[len(steps)-1]
	switch far, _, linked := f.Link(at.Switch, port); {
	case !linked && port != rule.OwnPort && at.entry.hasGateway(port):
		f.end(steps, PassedOn)
	case linked && !at.entry.hasGateway(port) && f.Table(far.Switch).disowns(far, &f.packet):
		f.end(steps, Unclaimed)
	default:
		f.send(steps, port, w)
	}
}

func (e *entry) isOnLink() bool {
	return slices.ContainsFunc(e.actions, func(a *pb.Action) bool { return a.GetOther() == rule.OnLink })
}

func (e *entry) hasGateway(port string) bool {
	first := slices.IndexFunc(e.actions, func(a *pb.Action) bool { return a.GetOutput() == port || a.GetOther() == rule.OnLink })
	return first >= 0 && e.actions[first].GetOutput() == port
}

// disowns reports whether the switch is a router that does not have a packet's destination for an address.
func (t *Table) disowns(in End, p *Packet) bool {
	return t.router && !slices.ContainsFunc(t.matching(&Step{End: in}, p), func(e *entry) bool { return e.hasGateway(rule.OwnPort) })
}
