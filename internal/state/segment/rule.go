package segment

import (
	"net/netip"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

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
	// Tag cannot be guessed by a switch that has not carried the leg. It binds the service's ends and the whole [Chain].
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

// HandOver is the name by which a grant allows an application the patch port to the operator's bridge.
const HandOver = "hand-over"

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

// Covers reports whether a claim takes all that a narrower one does.
func (c Claim) Covers(o Claim) bool {
	wide, narrow := c.Payload.Prefix, o.Payload.Prefix
	switch {
	case c == o || c.Circuit.Port != o.Circuit.Port:
		return false
	case !wide.IsValid():
		return c.Circuit.VLAN == WholePort || c.Circuit == o.Circuit
	}
	return c.Circuit == o.Circuit && wide.Bits() < narrow.Bits() && wide.Contains(narrow.Addr())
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

	// Rate, unless 0, is set at an ingress, which drops what comes faster than so many bits a second.
	Rate uint64

	// Chain, Retired, Refused and Reserved are the controllers' memory. A switch only reports them back.
	Chain Chain
	// Retired is set at an ingress. It will never turn to another chain whose Serial is this or less.
	Retired uint64
	// Refused is set at an ingress whose service waits for a bandwidth.
	Refused Refusal
	// Reserved is set at the egress of one of a diverse pair. It has every way that the chain's packets may take.
	Reserved []Way
}

// Refusal says that no path was found for a Rate. Unless Hop is 0, that is the link of a switch which lacked the room.
type Refusal struct {
	Rate   uint64
	Switch ident.Switch
	Hop    Adjacency
}

// RateBits is the width of a rate.
const RateBits = 50

// Chain names the rules that carry a service together, one at each stop. Each of them has all of it, and its tags bind it.
// So any one rule shows which waypoints its packets pass. A repair changes a leg's hops, and a new waypoint takes a new chain.
type Chain struct {
	// From is the circuit at the first stop.
	From  Circuit
	Stops []Stop
	// Serial rises from one chain of a service to the next. Its high half counts the renewals of the seed of its tags.
	Serial uint64
	// Terms is a digest of the service's constraints, and Shape one of the hops, which under constraints never change. Both are 0 if it has none.
	Terms, Shape uint64
}

const renewalShift = 32

// FirstSerial returns the least of a chain that is made after so many renewals of the seed.
func FirstSerial(renewals uint32) uint64 { return uint64(renewals)<<renewalShift + 1 }

// Renewals returns how many the seed of the chain's tags has had.
func (c *Chain) Renewals() uint32 { return uint32(c.Serial >> renewalShift) }

// MaxStops bounds those of a chain.
const MaxStops = 1<<IndexBits + 1

// Stop is a switch that has a rule of a chain.
type Stop struct {
	Switch ident.Switch
	// Filter says that it is one of the policy's waypoints.
	Filter bool
}

// Way is a leg, or a backup, from a switch.
type Way struct {
	From ident.Switch
	// Protects is zero for a leg.
	Protects Turn
	Hops     Hops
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
	// Nested holds every claim at the switch that lies within another, whether or not it has a rule. A decision that sets an ingress rule
	// also sets those within it, and one stays while a service has it. So a rule that is missing never widens another.
	Nested []Claim
}
