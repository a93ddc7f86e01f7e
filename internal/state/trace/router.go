package trace

import (
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// Unclaimed packets are for the subnet between two routers, and for neither's address.
	Unclaimed Fate = "nobody on the link has the address"
	// PassedOn packets were given to a next hop, on a port that has no link.
	PassedOn Fate = "passed to a next hop outside the view"
)

// route carries out a router's output, which may be to the in-port.
func (f *follower) route(steps []Step, port string, c carriage) {
	at := steps[len(steps)-1]
	sw, byGateway := f.Switch(at.Switch), at.entry.hasGateway(port)
	off, gateway, proxy := foreign.NoIPv4, foreign.IPv4Gateway, foreign.ProxyARP
	if f.packet.Dst.Is6() {
		off, gateway, proxy = foreign.NoIPv6, foreign.IPv6Gateway, foreign.ProxyNDP
	}
	if c.gateways, c.spent = nil, false; byGateway {
		c.gateways = sw.gateways[foreign.Fact{Port: port, Trait: gateway}]
	}
	if sw.mayLose(at.Port, port, &f.packet) {
		f.end(steps, Unknown)
	}
	if at.Port == "" && port != foreign.OwnPort && sw.someHostPortHas(off) {
		f.end(steps, NotForwarded)
	}
	switch far, up, linked := f.link(at.Switch, port); {
	case port == foreign.OwnPort:
		f.send(steps, port, c)
	case sw.facts.Has("", off) || sw.facts.Has(at.Port, off):
		f.end(steps, NotForwarded)
	case !linked && !sw.facts.Sends(port):
		f.send(steps, port, c)
	case up == linked && slices.ContainsFunc(c.gateways, sw.unanswered):
		f.end(steps, Unknown)
	case !linked && byGateway:
		f.end(steps, PassedOn)
	case linked && !byGateway && f.disowns(far):
		if !f.Switch(far.Switch).facts.Has(far.Port, proxy) {
			f.end(steps, Unclaimed)
			return
		}
		f.end(steps, Unknown) // It may answer for the address, or not.
		f.send(steps, port, c)
	default:
		f.send(steps, port, c)
	}
}

// mayNotRoute reports whether something that the view does not hold may decide a packet's fate before a router's routes do.
func (sw *Switch) mayNotRoute(in string, p *Packet) bool {
	return len(sw.Unread) > 0 || sw.facts.Has("", foreign.Netfilter) || sw.facts.Has("", foreign.IPsec) ||
		sw.mayComeBy(in, foreign.Classified) || p.Dst.Is4() && sw.mayComeBy(in, foreign.ChecksSources)
}

// mayLose is that for a packet that a route sends to a port. One whose in-port is not given came by a port that takes it.
func (sw *Switch) mayLose(in, out string, p *Packet) bool {
	return sw.facts.Has(out, foreign.Classified) || sw.facts.Has(out, foreign.Shaped) || out == foreign.OwnPort && sw.facts.Has("", foreign.NetfilterAtInput) ||
		sw.facts.Has(out, foreign.NoARP) || sw.facts.Has(in, foreign.NoARP) || p.Dst.Is6() && sw.facts.Has(in, foreign.IPv6Disabled)
}

func (e *entry) hasGateway(port string) bool {
	first := slices.IndexFunc(e.actions, func(a *pb.Action) bool { return a.GetOutput() == port || a.GetOther() == foreign.OnLink })
	return first >= 0 && e.actions[first].GetOutput() == port
}

// insideOwn returns the longer routes that match, if the first is for a range of a router's own IPv4 addresses. Linux
// prefers those until its rules are first changed, and does not show whether they ever were.
func (sw *Switch) insideOwn(found []*entry) []*entry {
	if !sw.isRouter || len(found) < 2 || !found[0].prefix.Addr().Is4() || found[0].other != "" || !found[0].hasGateway(foreign.OwnPort) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(found), func(e *entry) bool { return e.prefix.Bits() <= found[0].prefix.Bits() })
}

// mayPassOver reports whether a route lies beside one for some sources.
func (sw *Switch) mayPassOver(e *entry, found []*entry) bool {
	return sw.isRouter && slices.ContainsFunc(found, func(o *entry) bool { return o.priority == e.priority && strings.Contains(o.other, foreign.FromSources) })
}

// disowns reports whether the switch is a router that does not have a packet's destination for an address.
func (sw *Switch) disowns(in End, p *Packet) bool {
	return sw.isRouter && !slices.ContainsFunc(sw.bridges[foreign.Operators].matching(&Step{End: in}, p), func(e *entry) bool { return e.hasGateway(foreign.OwnPort) })
}

// disowns is that for the packet being followed.
func (f *follower) disowns(in End) bool {
	sw := f.Switch(in.Switch)
	f.consult(&sw.bridges[foreign.Operators])
	return sw.disowns(in, &f.packet)
}

func (sw *Switch) unanswered(gateway foreign.Fact) bool {
	gateway.Trait = foreign.Unanswered
	return sw.facts[gateway]
}

// someHostPortHas reports whether a packet whose in-port is not given may have come by one with a trait.
func (sw *Switch) someHostPortHas(trait foreign.Trait) bool {
	for p := range sw.facts {
		if _, linked := sw.links[p.Port]; p.Trait == trait && p.Port != "" && !linked {
			return true
		}
	}
	return false
}

// mayComeBy is that for any packet.
func (sw *Switch) mayComeBy(port string, trait foreign.Trait) bool {
	return sw.facts.Has(port, trait) || port == "" && sw.someHostPortHas(trait)
}

// answersTo reports whether a router takes the frames that come by a port for a gateway.
func (sw *Switch) answersTo(in End, gateway foreign.Fact) bool {
	gateway.Port, gateway.Trait = in.Port, foreign.OwnAddress
	return sw.facts[gateway] || gateway.Address.IsValid() && !sw.disowns(in, &Packet{Dst: gateway.Address})
}
