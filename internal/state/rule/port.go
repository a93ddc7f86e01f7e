package rule

import (
	"net/netip"
	"strings"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// TraitCookie marks the stand-in for a [PortTrait]. It takes no packet.
const TraitCookie = Cookie | 21<<32

// Trait is what decides the fate of a port's packets, and shows in no flow.
type Trait string

// The traits.
const (
	// Mute ports lose what is sent to them, and Deaf ones what comes in. A Dark one does both.
	Mute Trait = "sends nothing"
	Deaf Trait = "takes nothing"
	Dark Trait = "dark or blocked"
	// Protected ports send each other nothing.
	Protected Trait = "protected"
	// OneLabel is all that a full-size packet has room for on the port's link.
	OneLabel Trait = "has room for one label"
	// Onward is a patch port or a tunnel, so a switch is beyond it, and no host.
	Onward Trait = "leads to a switch"
	// Appliance is the port to one, even while the switch lacks it.
	Appliance Trait = "leads to an appliance"
	// CutOff is a port of an appliance that is missing, or does not pass packets its way.
	CutOff Trait = "cuts the appliance off"
	// The agent keeps the packets of a port with one of these from a filter that lacks its flows. With no port, the ingress filter is lost.
	ShutAtIngress  Trait = "shut at the ingress filter"
	ShutAtWaypoint Trait = "shut at the waypoint's filter"
	// NoRoom comes with the prefix of a first rule for any port, which the bridge has lost and will not take back as a drop.
	NoRoom Trait = "has no room to drop"
	// At a port with one of these, a router takes only the packets for its own addresses. With no port, they hold for all.
	NoIPv4 Trait = "forwards no IPv4"
	NoIPv6 Trait = "forwards no IPv6"
	// By ChecksSources a router may drop the IPv4 packets that come in. Classified ones, either way, may be dropped or sent anywhere.
	ChecksSources Trait = "has rp_filter"
	Classified    Trait = "has a hook for tc"
	// Shaped is Classified for only the packets that leave.
	Shaped Trait = "has a qdisc that may divert"
	// These have no port. Netfilter may drop or change any of a router's packets, or with NetfilterAtInput those for the router itself.
	Netfilter        Trait = "has rules for netfilter"
	NetfilterAtInput Trait = "has rules for netfilter's input"
	// IPsec has no port either, and may do the same.
	IPsec Trait = "has IPsec policies"
	// Unread is followed by the name of something that may decide the fate of any packet, and that the agent cannot read.
	Unread Trait = "cannot read "
	// A router's port with one of these may answer for addresses that are not the router's, and forward their packets.
	ProxyARP Trait = "has proxy ARP"
	ProxyNDP Trait = "has proxy NDP"
	// A router's port with NoARP passes packets only if neighbours were entered by hand.
	NoARP Trait = "has ARP off"
	// IPv6Disabled ports take no IPv6, even for the router itself.
	IPv6Disabled Trait = "has IPv6 disabled"
	// These come with the address of a gateway that a router's routes of that family have on the port, or with the station that it stands for.
	IPv4Gateway Trait = "gateway for IPv4"
	IPv6Gateway Trait = "gateway for IPv6"
	// Unanswered comes with the address of a gateway for which no station answers.
	Unanswered Trait = "no answer from"
	// OwnAddress comes with an address or a station that a router has on that port alone.
	OwnAddress Trait = "own address"
)

// PortTrait is a trait that a driver reports.
type PortTrait struct {
	Port    string
	Trait   Trait
	Address netip.Addr
	Station MAC
	Prefix  netip.Prefix
}

// The controllers read no flow below their own rules.
const standInPriority = AttachedPriority - 1

const beforeAddress = ": "

// Flow returns the stand-in.
func (p PortTrait) Flow() *pb.Flow {
	text := string(p.Trait)
	switch {
	case p.Address.IsValid():
		text += beforeAddress + p.Address.String()
	case p.Station != MAC{}:
		text += beforeAddress + p.Station.String()
	case p.Prefix.IsValid():
		text += beforeAddress + p.Prefix.String()
	}
	return &pb.Flow{Priority: standInPriority, Cookie: TraitCookie, Match: &pb.Match{InPort: p.Port, Other: text}}
}

// ParseTrait returns what a flow stands in for, if it is such a one.
func ParseTrait(f *pb.Flow) (PortTrait, bool) {
	if f.GetCookie() != TraitCookie || f.Priority != standInPriority || len(f.Actions) > 0 {
		return PortTrait{}, false
	}
	trait, text, _ := strings.Cut(f.GetMatch().GetOther(), beforeAddress)
	address, _ := netip.ParseAddr(text) // It has one of these three at most.
	station, _ := ParseMAC(text)
	prefix, _ := netip.ParsePrefix(text)
	return PortTrait{f.GetMatch().GetInPort(), Trait(trait), address, station, prefix}, true
}

// Traits counts those of one switch's ports.
type Traits map[PortTrait]int

// Has reports whether a port has a trait that comes with no address.
func (t Traits) Has(port string, trait Trait) bool {
	return len(t) > 0 && t[PortTrait{Port: port, Trait: trait}] > 0
}

// Sends reports whether nothing is known to keep a port from sending.
func (t Traits) Sends(port string) bool { return !t.Has(port, Dark) && !t.Has(port, Mute) }

// Takes reports whether nothing is known to keep a port from taking packets in.
func (t Traits) Takes(port string) bool { return !t.Has(port, Dark) && !t.Has(port, Deaf) }
