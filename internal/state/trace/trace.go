// Package trace follows packets through flow entries, whoever installed them, and finds the loops,
// black holes, missing fences and firewall bypasses that they make.
//
// It knows an entry's table, priority, destination, port and label. An entry with further conditions
// may match or not, so both cases are followed. So is each of several outputs, and each of several
// entries with one priority. Whatever it cannot follow ends a way of its own, as [Unknown].
package trace

import (
	"net/netip"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Network is one version's flows and links.
type Network interface {
	// Table returns a switch's flows.
	Table(sw string) *Table
	// Link returns the far end of the link at a port, if there is one, planned or not.
	Link(sw, port string) (far End, up, ok bool)
}

// End is a port of a switch.
type End struct{ Switch, Port string }

// Packet is a packet as it comes to a switch. The port may be empty, and the label 0.
type Packet struct {
	End
	Label uint64
	Dst   netip.Addr
	// EthType is set, as in "0x0806", for a frame that is not IP. Such a frame has no Dst.
	EthType string
	Tag     Tag
}

// typeUnder returns the packet's Ethernet type while that is its outermost label, or 0.
func (p *Packet) typeUnder(label uint64) string {
	switch {
	case label != 0:
		return typeMPLS
	case p.EthType != "":
		return p.EthType
	case p.Dst.Is6():
		return typeIPv6
	}
	return typeIPv4
}

func (p *Packet) hasTwoTags() bool { return p.EthType == typeVLAN || p.EthType == typeOuterVLAN }

func (p *Packet) hasServiceLabel() bool { return rule.Label(p.Label).Service() != 0 }

// byLiveLink reports whether a link that is up brings the packet.
func (p *Packet) byLiveLink(n Network) bool {
	_, up, _ := n.Link(p.Switch, p.Port)
	return up
}

// Fate is how a packet's way ends.
type Fate string

// The fates.
const (
	// Delivered packets left by a port that has no link, or were handed over by a service's last rule on a
	// switch that, unlike a bridge, needs no flow for its hosts.
	Delivered Fate = "delivered"
	Dropped   Fate = "dropped"
	// Filtered packets were not passed by a waypoint's filter, which is no fault.
	Filtered Fate = "dropped by the filter"
	// Barred packets are a tenant's, which neither a service with no first port nor the operator's flows may take.
	Barred    Fate = "kept from a service with no port"
	Unmatched Fate = "no flow matches"
	LinkDown  Fate = "sent to a link that is down"
	// PortDown and NotTaken packets are lost to a port's carrier or settings.
	PortDown Fate = "sent to a port that does not pass it"
	NotTaken Fate = "not taken by its in-port"
	// NotForwarded packets came to a router that has forwarding turned off.
	NotForwarded Fate = "forwarding is off"
	Looped       Fate = "loops"
	// TurnedBack packets are lost, as a switch skips an output to the port that they came in by.
	TurnedBack Fate = "lost by an output to its in-port"
	// Rejoined is the fate of a [Standby] that works.
	Rejoined Fate = "rejoins its path"
	// Unknown is the fate of a packet that is left to an action that is only text, such as NORMAL, or
	// that is past the limits of one trace.
	Unknown Fate = "cannot be followed"

	// These are what [Way.Outcome] makes of a delivery that the view cannot vouch for.
	UpToAppliance Fate = "may get past its appliance, and arrive"
	Broadcast     Fate = "broadcast for want of a to_mac"
	Unaddressed   Fate = "sent with its label for a destination MAC address"
)

// Step is one look-up in a table.
type Step struct {
	End
	table uint32
	wrapping
	entry *entry
	// doubtful says that the packet has crossed a link that is down in the view, which may yet carry it, or
	// has gone on from a table whose setting for a miss is not known.
	doubtful bool
	// again says that the packet has not left the switch, but for its filter, since the last look in table 0.
	again bool
	// onBridge is false on a router, and on a switch that only holds what it is given.
	onBridge bool
}

// wrapping is what the way so far has put round a packet, or taken off it.
type wrapping struct {
	labels []uint64
	// hops is the TTL of the outermost, if it is known.
	hops uint8
	// aside is the label that a waypoint has taken off while its filter has the packet. Marked says that the
	// destination address still holds a part of it.
	aside  uint64
	marked bool
	// tagged says that this switch has pushed a VLAN tag, which may be the packet's second.
	tagged bool
	tag    Tag
	// departed says that a service has delivered the packet, and resourced that a filter has rewritten the source address, which names its service.
	departed, resourced bool
	// unknown says that a label or a tag has come off a frame that may hold anything.
	unknown bool
	// addressed says that the sender cannot have left a part of a service's label in the destination address:
	// a flow has set it, or the frame came in labelled, and so was the fence's matter.
	addressed bool
	// unheard is [Broadcast] or [Unaddressed] while a bridge has left the frame an address that hosts and routers ignore.
	unheard Fate
	// tracked says that a ct action of this switch has given the packet a state, and screening that its ingress filter has the packet.
	tracked, screening bool
	// gateways has those to one of which the last router has addressed the frame.
	gateways []rule.PortTrait
}

// Flow returns the entry that matched, or nil.
func (s Step) Flow() *pb.Flow {
	if s.entry == nil {
		return nil
	}
	return s.entry.flow()
}

// Way is one way that a packet may go. It has at least one step.
type Way struct {
	Steps []Step
	Fate  Fate
	// unheard is that of a delivered frame.
	unheard Fate
}

func (w Way) clone() Way {
	w.Steps = slices.Clone(w.Steps)
	return w
}

// Last returns the switch at which the way ends.
func (w Way) Last() string { return w.Steps[len(w.Steps)-1].Switch }

// Outcome is the fate as a user is to be told it.
func (w Way) Outcome() Fate {
	switch {
	case w.Fate != Delivered:
	case w.unheard != "":
		return w.unheard
	case slices.ContainsFunc(w.Steps, func(s Step) bool { return s.entry.does(rule.ToAppliance) }):
		return UpToAppliance
	}
	return w.Fate
}

var toEveryone = rule.AddressTo + rule.Exit{}.Destination().String()

func (w Way) doubtful() bool { return w.Steps[len(w.Steps)-1].doubtful }

// handedOver reports whether the packet is delivered, or would be if a service's last switch had a flow for its host.
func (w Way) handedOver() bool {
	last := len(w.Steps) - 1
	if w.Fate != Unmatched || w.Steps[last].table != rule.LocalTable {
		return w.Fate == Delivered || w.Fate == PassedOn
	}
	before := w.Steps[last-1].entry
	return before != nil && before.isRule()
}

// Switches returns the switches that the packet comes to, in order.
func (w Way) Switches() (names []string) {
	for _, s := range w.Steps {
		if s.table == 0 && !s.again {
			names = append(names, s.Switch)
		}
	}
	return names
}
