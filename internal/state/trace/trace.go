// Package trace follows packets through the switches' bridges, and finds the loops, black holes, leaks and firewall bypasses
// that they meet. A service's packet goes by the certified entries, as package fabric says. Any other goes by flows, whoever installed them.
//
// Of a flow it knows the table, priority, destination, port and label. One with further conditions may match or not, so both
// cases are followed. So is each of several outputs, and each of several flows with one priority. Whatever it cannot follow ends
// a way of its own, as [Unknown].
package trace

import (
	"net/netip"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// End is a port of a switch.
type End struct{ Switch, Port string }

// Packet is a packet as it comes to a switch. The port may be empty, and the MPLS label 0. At the port [foreign.HandOver],
// it is one that the operator's bridge has handed over.
type Packet struct {
	End
	Label uint64
	Dst   netip.Addr
	// EthType is set, as in "0x0806", for a frame that is not IP. Such a frame has no Dst.
	EthType string
	Tag     Tag
}

// Tag is what is known of a frame's VLAN, which is 0 if it has no tag.
type Tag struct {
	VLAN  uint16
	Known bool
}

var untagged = Tag{Known: true}

// typeIn returns the Ethernet type that a bridge reads of the packet.
func (p *Packet) typeIn(c *carriage) string {
	switch {
	case c.veiled:
		return typeVLAN
	case len(c.labels) > 0:
		return typeMPLS
	case p.EthType != "":
		return p.EthType
	case p.Dst.Is6():
		return typeIPv6
	}
	return typeIPv4
}

func (p *Packet) hasTwoTags() bool { return p.EthType == typeVLAN || p.EthType == typeOuterVLAN }

// byLiveLink reports whether a link that is up brings the packet.
func (p *Packet) byLiveLink(n *Snapshot) bool {
	_, up, _ := n.link(p.Switch, n.Switch(p.Switch).outer(p.Port))
	return up
}

// Fate is how a packet's way ends.
type Fate string

// The fates.
const (
	// Delivered packets left by a port that has no link, or came to the end of a service on a switch that, unlike a bridge,
	// needs no flow for its hosts.
	Delivered Fate = "delivered"
	Dropped   Fate = "dropped"
	Unmatched Fate = "no flow matches"
	// Filtered packets were not passed by a filter, which is no fault. With NoFilter, nobody has chosen to drop them.
	Filtered   Fate = "dropped by the filter"
	NoFilter   Fate = "dropped for want of a filter"
	FilterShut Fate = "kept from a filter that is cut off or tracks outside its zone"
	// NoRule packets came to Cairn's bridge, which has none for them.
	NoRule Fate = "no service's rule takes it"
	// NotHandedOver packets are a service's with no first port, which gets none.
	NotHandedOver Fate = "no flow hands it to " + foreign.ToCairn
	NoTwin        Fate = "not shared with the operator's bridge"
	LinkDown      Fate = "sent to a link that is down"
	LinkShut      Fate = "sent to a link that lets no service in"
	// Admitted packets are a neighbour's that the plan does not trust. It may have seen the header of any leg that came its way.
	Admitted Fate = "let in from a revoked or unplanned neighbour"
	// ToHost packets came by an adopted port that the switch's own Linux is not kept off. That may answer them, or route them anywhere.
	ToHost Fate = "may reach the switch's own Linux"
	// PortDown and NotTaken packets are lost to a port's carrier or settings.
	PortDown Fate = "sent to a port that does not pass it"
	NotTaken Fate = "not taken by its in-port"
	// NotForwarded packets came to a router that has forwarding turned off.
	NotForwarded Fate = "forwarding is off"
	Looped       Fate = "loops"
	// TurnedBack packets are lost, as a switch skips an output to the port that they came in by.
	TurnedBack Fate = "lost by an output to its in-port"
	// Rejoined is the fate of a [Standby] that works, and Astray that of one whose backup path ends elsewhere.
	Rejoined Fate = "rejoins its path"
	Astray   Fate = "misses its path"
	// Unknown is the fate of a packet that is left to an action that is only text, such as NORMAL, or
	// that is past the limits of one trace.
	Unknown Fate = "cannot be followed"

	// These are what [Way.Outcome] makes of a delivery that the view cannot vouch for.
	UpToAppliance Fate = "may get past its appliance, and arrive"
	Broadcast     Fate = "broadcast for want of a to_mac"
)

// Step is one look-up in a table of flows, or one thing that Cairn's bridge does.
type Step struct {
	End
	Bridge foreign.Bridge
	table  uint32
	// entered says that it is the packet's first since it came to the switch.
	entered bool
	carriage
	entry *entry
	move
}

// carriage is what the way so far has made of a packet.
type carriage struct {
	labels []uint64
	// rule is the last that had the packet, while a service has it.
	rule *segment.Rule
	// gateways has those to one of which the last router has addressed the frame.
	gateways []foreign.Fact
	tag      Tag
	// tagged says that this switch has pushed a VLAN tag, which may be the packet's second.
	tagged bool
	// innerTags counts those that it is known to have under that. A bridge reads only one tag, so the frame is veiled if it had any when it was last parsed.
	innerTags uint8
	veiled    bool
	// unknown says that a label or a tag has come off a frame that may hold anything.
	unknown bool
	// departed says that a service has delivered the packet at this switch, and spent that the frame still has the source address from that.
	// No service takes either.
	departed, spent bool
	// broadcast says that a service has left the frame an address that hosts and routers ignore.
	broadcast bool
	// readdressed says that a flow of this bridge has set the destination MAC address, and marked that it is one of Cairn's.
	readdressed, marked bool
	// tracked says that a ct action of this bridge has given the packet a state.
	tracked bool
	// doubtful says that the packet has crossed a link that is down in the view, which may yet carry it, or
	// has gone on from a table whose setting for a miss is not known.
	doubtful bool
}

// Flow returns the flow that matched, or in Cairn's bridge one that says what was done. It is nil if nothing took the packet.
func (s Step) Flow() *pb.Flow {
	switch {
	case s.entry != nil:
		return s.entry.flow()
	case s.deed != noDeed:
		return s.describe()
	}
	return nil
}

func (s *Step) inFilter() bool {
	return s.Bridge == foreign.IngressFilter || s.Bridge == foreign.WaypointFilter
}

// Way is one way that a packet may go. It has at least one step.
type Way struct {
	Steps []Step
	Fate  Fate
	// Port is the one by which a delivered frame leaves, and broadcast is that frame's.
	Port      string
	broadcast bool
}

func (w Way) clone() Way {
	w.Steps = slices.Clone(w.Steps)
	return w
}

func (w Way) last() *Step { return &w.Steps[len(w.Steps)-1] }

// Last returns the switch at which the way ends.
func (w Way) Last() string { return w.last().Switch }

// has reports whether a test holds of some step.
func (w Way) has(test func(*Step) bool) bool {
	for i := range w.Steps {
		if test(&w.Steps[i]) {
			return true
		}
	}
	return false
}

// Outcome is the fate as a user is to be told it.
func (w Way) Outcome() Fate {
	switch {
	case w.Fate != Delivered:
	case w.broadcast:
		return Broadcast
	case w.has(func(s *Step) bool { return s.deed == toAppliance }):
		return UpToAppliance
	}
	return w.Fate
}

// leaves reports whether the packet is delivered, or would be if a service's last switch had a flow for its host.
func (w Way) leaves() bool {
	return w.Fate == Delivered || w.Fate == PassedOn || w.Fate == Unmatched && w.last().departed
}

// Switches returns the switches that the packet comes to, in order.
func (w Way) Switches() (names []string) {
	for i := range w.Steps {
		if w.Steps[i].entered {
			names = append(names, w.Steps[i].Switch)
		}
	}
	return names
}
