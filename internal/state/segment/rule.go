package segment

import "net/netip"

// Widths of a [Leg]'s fields, in bits.
const (
	ServiceBits = 27
	IndexBits   = 5
	TagBits     = 48
)

// Leg names one leg of one service under one set of terms. A packet bears it from the leg's start to its end.
type Leg struct {
	Service uint32
	// Index rises along a path.
	Index uint8
	// Tag cannot be guessed by a switch that has not carried the leg. It changes with the service's ends and terms.
	Tag uint64
}

// VLAN is a VLAN's number, or one of the two values below.
type VLAN uint16

const (
	// Untagged stands for the frames with no tag.
	Untagged VLAN = 0
	// WholePort stands for every frame, with its tags. Only an Ethernet line has it.
	WholePort VLAN = 4095
)

// Circuit is where a service meets its customer.
type Circuit struct {
	// Port is empty for the patch port to the operator's bridge.
	Port string
	VLAN VLAN
}

// Payload is what a service carries: the IP packets for a prefix or, if it is zero, whole Ethernet frames.
type Payload struct{ Prefix netip.Prefix }

// Claim is the traffic that one service takes at its ingress. Of two that overlap, the narrower has what they share.
type Claim struct {
	Circuit Circuit
	Payload Payload
}

// Rule is all that one switch does with one service's packets, at the ingress or at the end of a leg.
// It has exactly one of Ingress and Arrival, and one of Send and Deliver.
type Rule struct {
	Service uint32
	Payload Payload

	// Ingress takes the Payload from a circuit, less what narrower claims cover. A switch has one rule for each such claim.
	Ingress *Circuit
	// Arrival takes the packets whose hops end here and that bear this leg. A switch has one rule for each.
	Arrival *Leg

	// Screen is set at an ingress, and applies if the switch has an ingress filter. Filter is set at a waypoint,
	// and then only what the waypoint's filter passes goes on.
	Screen, Filter *Inspection

	Send    *Send
	Deliver *Delivery
}

// Inspection is how a filter is to see a service's packets.
type Inspection struct {
	// Tenant is the same for the services between the same two ends, in either direction, and for no others.
	// The switch gives each a connection-tracking zone of its own.
	Tenant [16]byte
	// Translated says that the destination may have left the prefix by the time the filter is done, as at or after a NAT.
	Translated bool
}

// Send starts a leg.
type Send struct {
	Leg   Leg
	Class Class
	Hops  Hops
}

// Delivery ends a path.
type Delivery struct {
	Circuit Circuit
	// MAC is the destination of the frames that carry IP packets. Zero stands for none.
	MAC [6]byte
}

// Table is all that the controllers have decided for one switch.
type Table struct {
	Rules   []Rule
	Backups []Backup
	Members []Members
	// Nested holds every claim at the switch that lies within another, whether or not it has a rule. It is certified as a whole,
	// and comes with every decision that sets an ingress rule, so a rule that is missing never widens another.
	Nested []Claim
}
