package foreign

// Trait is what a [Fact] says.
type Trait uint8

// The traits. Their numbers are stored, and lie above those of package segment's conditions. Add new ones at the end.
const (
	// A switch with neither of these has one set of tables for all its ports, and no filter.
	IsBridge Trait = firstTrait + iota
	IsRouter
	// Unread comes with the Text for something that may decide the fate of any packet, and that the agent cannot read.
	Unread

	// Mute ports lose what is sent to them, and Deaf ones what comes in. A Dark one does both.
	Mute
	Deaf
	Dark
	// Protected ports send each other nothing.
	Protected
	// Onward is a patch port or a tunnel, so a switch is beyond it, and no host.
	Onward

	// A bridge with one of these sends packets on by no flow that OpenFlow shows. One that FailsOpen does while it has lost its controllers.
	InBand
	Mirrors
	FailsOpen
	// Continues comes with the Number of a table that sends its misses on to the next. With MissesHidden any table may.
	Continues
	MissesHidden

	// HandsOver says that [ToCairn] leads to Cairn's bridge.
	HandsOver
	// An Adopted port is in Cairn's bridge.
	Adopted
	// Twinned is a link whose twin is joined to it, and Shares a tenant's port whose twin has the VLAN with that Number.
	Twinned
	Shares
	// Filtered is a tenant's port whose packets go through the ingress filter, or with no port the hand-over. Of the port
	// from an appliance, it says that the waypoint's filter comes after that.
	Filtered
	// Appliance is a port to or from one, even while the switch lacks it.
	Appliance
	// Shut is a filter's bridge that gets no packets, since it is not joined or tracks connections outside the tenants' zones.
	Shut

	// At a port with one of these, a router takes only the packets for its own addresses. With no port, they hold for all.
	NoIPv4
	NoIPv6
	// By ChecksSources a router may drop the IPv4 packets that come in. Classified ones, either way, may be dropped or sent anywhere.
	ChecksSources
	Classified
	// Shaped is Classified for only the packets that leave.
	Shaped
	// These have no port. Netfilter may drop or change any of a router's packets, or with NetfilterAtInput those for the router itself.
	Netfilter
	NetfilterAtInput
	// IPsec has no port either, and may do the same.
	IPsec
	// A router's port with one of these may answer for addresses that are not the router's, and forward their packets.
	ProxyARP
	ProxyNDP
	// A router's port with NoARP passes packets only if neighbours were entered by hand.
	NoARP
	// IPv6Disabled ports take no IPv6, even for the router itself.
	IPv6Disabled
	// These come with the Address of a gateway that a router's routes of that family have on the port, or with the Station that it stands for.
	IPv4Gateway
	IPv6Gateway
	// Unanswered comes with the Address of a gateway for which no station answers.
	Unanswered
	// OwnAddress comes with an Address or a Station that a router has on that port alone.
	OwnAddress

	endOfTraits
)

const firstTrait = 64

var traitNames = [endOfTraits]string{
	IsBridge: "an Open vSwitch bridge", IsRouter: "an IP router", Unread: "cannot read",
	Mute: "sends nothing", Deaf: "takes nothing", Dark: "dark or blocked", Protected: "protected", Onward: "leads to a switch",
	InBand: "has in-band control", Mirrors: "has a mirror", FailsOpen: "fails open", Continues: "a miss continues from table",
	MissesHidden: "hides what a miss does",
	HandsOver:    "has the hand-over", Adopted: "adopted", Twinned: "has a twin", Shares: "shares VLAN", Filtered: "filtered",
	Appliance: "leads to an appliance", Shut: "gets no packets",
	NoIPv4: "forwards no IPv4", NoIPv6: "forwards no IPv6", ChecksSources: "has rp_filter", Classified: "has a hook for tc",
	Shaped: "has a qdisc that may divert", Netfilter: "has rules for netfilter", NetfilterAtInput: "has rules for netfilter's input",
	IPsec: "has IPsec policies", ProxyARP: "has proxy ARP", ProxyNDP: "has proxy NDP", NoARP: "has ARP off", IPv6Disabled: "has IPv6 disabled",
	IPv4Gateway: "gateway for IPv4", IPv6Gateway: "gateway for IPv6", Unanswered: "no answer from", OwnAddress: "own address",
}

func (t Trait) String() string { return traitNames[t] }
