package trace

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Unclaimed packets are for the subnet between two routers, and for neither's address.
const Unclaimed Fate = "nobody on the link has the address"

// route carries out a router's output, which may be to the in-port.
func (f *follower) route(steps []Step, port string, w wrapping) {
	at := steps[len(steps)-1]
	if far, _, ok := f.Link(at.Switch, port); ok && !at.entry.hasGateway(port) && f.Table(far.Switch).disowns(far, &f.packet) {
		f.end(steps, Unclaimed)
	} else {
		f.send(steps, port, w)
	}
}

func (e *entry) hasGateway(port string) bool {
	first := slices.IndexFunc(e.actions, func(a *pb.Action) bool { return a.GetOutput() == port || a.GetOther() == rule.OnLink })
	return first >= 0 && e.actions[first].GetOutput() == port
}

// disowns reports whether the switch is a router that does not have a packet's destination for an address.
func (t *Table) disowns(in End, p *Packet) bool {
	return t.router && !slices.ContainsFunc(t.matching(&Step{End: in}, p), func(e *entry) bool { return e.hasGateway(rule.OwnPort) })
}
