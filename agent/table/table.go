// Package table has what the controllers tell a switch to do with services' packets, for the drivers that carry them.
//
// A path is a chain of legs. The [Rule] that starts a leg writes its [Hops] into the packet, in any form that the next switch reads.
// Each switch on the way takes one off, and sends the packet by that [Adjacency]. Where none is left, a Rule for the [Leg] takes it.
// Whatever no rule takes is dropped. A driver keeps these entries in a [Decided], and reports each by [Entry]'s method Flow.
package table

import (
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

type (
	// Decided is a switch's entries. Its method Apply takes a decision, and returns each [Step] that changed something. Table decodes them all.
	Decided = segment.Decided
	// Step sets an Entry, or with Remove deletes it.
	Step = segment.Step
	// Entry is an encoded [Item]. One replaces the other with its Key.
	Entry = segment.Entry
	// Table has a switch's Rules, Backups, Members, and the Nested claims, which no wider rule may take even if they have no rule.
	Table = segment.Table
	// Item is a [Rule], a [Backup], [Members], a nested [Claim] or a [Condition].
	Item = segment.Item

	// Rule takes a Service's Payload at an Ingress or on the Arrival of a leg. If it has a Filter, only what the waypoint passes goes
	// on, and likewise for a Screen if the port has an ingress filter. Then it does a Send, or a Deliver.
	Rule = segment.Rule
	// Payload is the IP packets for a Prefix.
	Payload = segment.Payload
	// Circuit is a Port and a VLAN. The port is empty for the hand-over.
	Circuit = segment.Circuit
	// VLAN is a VLAN's number, or [Untagged].
	VLAN = segment.VLAN
	// Claim is a Circuit and a Payload. Of two that overlap, the narrower has what they share.
	Claim = segment.Claim
	// Inspection names the Tenant, whose state in a filter no other may share.
	Inspection = segment.Inspection
	// Send starts a Leg along some Hops, with the Class of backups that its packets may take.
	Send = segment.Send
	// Delivery ends a path at a Circuit, with a destination MAC address if that is not zero.
	Delivery = segment.Delivery
	// Leg is what a packet must bear to be taken at the leg's end: its Service, its Index, and a Tag that cannot be guessed.
	Leg = segment.Leg
	// Hops has the adjacency that each switch takes, from the first.
	Hops = segment.Hops
	// Adjacency is a switch's number for a link, or for parallel links. The agent gives their ports to a SegmentRouter.
	Adjacency = segment.Adjacency
	// Class selects a packet's backups. If it is Once, a packet that takes a backup is to take no further one on that leg.
	Class = segment.Class
	// Backup has the Hops for the packets of a Class while no link of the adjacency Failed is live. Unless Next is 0, it is for
	// those whose next hop is that, and replaces both hops. A packet on a backup takes no other.
	Backup = segment.Backup
	// Members narrows an Adjacency to some of its Ports. With none, its links are to send no service's packet, and to admit none.
	Members = segment.Members

	// Condition is a Kind of fact that the driver reports by itself, of a Port or of the whole switch.
	Condition = segment.Condition
	// ConditionKind is one of the constants below.
	ConditionKind = segment.ConditionKind
)

// Untagged stands for the frames with no VLAN tag.
const Untagged = segment.Untagged

// The kinds of condition. All but the first are faults.
const (
	// Forwards says that the switch carries services. None crosses a switch that does not say so.
	Forwards = segment.Forwards
	// GateShut says that a link which is up takes no service's packet, and NoRoom that it takes no full-size one.
	GateShut = segment.GateShut
	NoRoom   = segment.NoRoom
	// NoAgent says that a link carries services, though the agent at its far end is silent.
	NoAgent = segment.NoAgent
	// PortMissing and PortDark are of a port that a rule names.
	PortMissing = segment.PortMissing
	PortDark    = segment.PortDark
	// FilterLost and ApplianceCutOff say why a waypoint drops all.
	FilterLost      = segment.FilterLost
	ApplianceCutOff = segment.ApplianceCutOff
	// ForeignFlows says that another program has lately changed the table, and TableFull that a rule waits for room.
	ForeignFlows = segment.ForeignFlows
	TableFull    = segment.TableFull
)

// Parse decodes and checks one of the flows that Install is to set.
func Parse(f *pb.Flow) (Item, error) {
	e, _ := segment.EntryOf(f) // Any other flow gives an entry that is malformed.
	return e.Item()
}
