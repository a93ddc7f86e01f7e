package trace

import (
	"slices"
	"strings"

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
	table, byGateway := f.Table(at.Switch), at.entry.hasGateway(port)
	off, gateway, proxy := rule.NoIPv4, rule.IPv4Gateway, rule.ProxyARP
	if f.packet.Dst.Is6() {
		off, gateway, proxy = rule.NoIPv6, rule.IPv6Gateway, rule.ProxyNDP
	}
	if w.gateways = nil; byGateway {
		w.gateways = table.gateways[rule.PortTrait{Port: port, Trait: gateway}]
	}
	if table.mayLose(at.Port, port, &f.packet) {
		f.end(steps, Unknown)
	}
	if at.Port == "" && port != rule.OwnPort && table.someHostPortHas(off) {
		f.end(steps, NotForwarded)
	}
	switch far, up, linked := f.Link(at.Switch, port); {
	case port == rule.OwnPort:
		f.send(steps, port, w)
	case table.traits.Has("", off) || table.traits.Has(at.Port, off):
		f.end(steps, NotForwarded)
	case !linked && !table.traits.Sends(port):
		f.send(steps, port, w)
	case up == linked && slices.ContainsFunc(w.gateways, table.unanswered):
		f.end(steps, Unknown)
	case !linked && byGateway:
		f.end(steps, PassedOn)
	case linked && !byGateway && f.read(far.Switch).disowns(far, &f.packet):
		if !f.read(far.Switch).traits.Has(far.Port, proxy) {
			f.end(steps, Unclaimed)
			return
		}
		f.end(steps, Unknown) // It may answer for the address, or not.
		f.send(steps, port, w)
	default:
		f.send(steps, port, w)
	}
}

// mayNotRoute reports whether something that the view does not hold may decide a packet's fate before a router's routes do.
func (t *Table) mayNotRoute(in string, p *Packet) bool {
	return len(t.unread) > 0 || t.traits.Has("", rule.Netfilter) || t.traits.Has("", rule.IPsec) ||
		t.mayComeBy(in, rule.Classified) || p.Dst.Is4() && t.mayComeBy(in, rule.ChecksSources)
}

// mayLose is that for a packet that a route sends to a port. One whose in-port is not given came by a port that takes it.
func (t *Table) mayLose(in, out string, p *Packet) bool {
	return t.traits.Has(out, rule.Classified) || t.traits.Has(out, rule.Shaped) || out == rule.OwnPort && t.traits.Has("", rule.NetfilterAtInput) ||
		t.traits.Has(out, rule.NoARP) || t.traits.Has(in, rule.NoARP) || p.Dst.Is6() && t.traits.Has(in, rule.IPv6Disabled)
}

func (e *entry) hasGateway(port string) bool {
	first := slices.IndexFunc(e.actions, func(a *pb.Action) bool { return a.GetOutput() == port || a.GetOther() == rule.OnLink })
	return first >= 0 && e.actions[first].GetOutput() == port
}

// insideOwn returns the longer routes that match, if the first is for a range of a router's own IPv4 addresses. Linux
// prefers those until its rules are first changed, and does not show whether they ever were.
func (t *Table) insideOwn(found []*entry) []*entry {
	if !t.router || len(found) < 2 || !found[0].prefix.Addr().Is4() || found[0].other != "" || !found[0].hasGateway(rule.OwnPort) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(found), func(e *entry) bool { return e.prefix.Bits() <= found[0].prefix.Bits() })
}

// mayPassOver reports whether a route lies beside one for some sources.
func (t *Table) mayPassOver(e *entry, found []*entry) bool {
	return t.router && slices.ContainsFunc(found, func(o *entry) bool { return o.priority == e.priority && strings.Contains(o.other, rule.FromSources) })
}

// disowns reports whether the switch is a router that does not have a packet's destination for an address.
func (t *Table) disowns(in End, p *Packet) bool {
	return t.router && !slices.ContainsFunc(t.matching(&Step{End: in}, p), func(e *entry) bool { return e.hasGateway(rule.OwnPort) })
}
