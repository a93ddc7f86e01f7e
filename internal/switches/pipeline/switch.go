package pipeline

import (
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// The numbers that an adopted port may have. Open vSwitch gives out none of them unless it is asked to,
// so a stranger's port, or one that was plugged in again by hand, matches no flow.
const (
	FirstPort openflow.PortNumber = 32768
	LastPort  openflow.PortNumber = 65279
)

// Switch is all that a bridge's flows depend on. A port number of 0 stands for no port, and no other appears in two roles.
type Switch struct {
	Table segment.Table
	// Adjacencies has the names of each one's links. One whose links are all missing is still listed, so that its backups are taken.
	Adjacencies map[segment.Adjacency][]string
	// Links and Ports are the adopted ports, by name. Ports are the tenants'.
	Links map[string]Link
	Ports map[string]Port
	// Handover is the patch port to the operator's bridge: the port of every circuit that names none. It has no twin.
	Handover Port
	// Waypoint inspects the packets of the rules that have a Filter.
	Waypoint Waypoint
	// Tickets are what [Tickets.For] last returned for the table's rules.
	Tickets Tickets
	// Mixed is what [MixedPorts] last returned for them.
	Mixed map[string]bool
	// Kernel says that the datapath is the kernel's, and TwoTags that the bridge reads two tags of a frame.
	Kernel, TwoTags bool
}

// tellsTags says that flows can tell a tag of 802.1Q from one of 802.1ad with no [Dot1ADMark].
func (sw *Switch) tellsTags() bool { return !sw.Kernel && !sw.TwoTags }

// addsSpareTags says that a line's tagged frames need [Spare], and that it would not push a tag of theirs out.
func (sw *Switch) addsSpareTags() bool { return sw.Kernel && !sw.TwoTags }

// Link is a port that leads to another of Cairn's switches.
type Link struct {
	Number openflow.PortNumber
	// Admit has the source addresses of the frames to take in: the link's token and, while that is renewed, the one before.
	// Stamp is the one for the frames that are sent. With no Admit the link carries only link frames, and the operator's traffic.
	Admit []Token
	Stamp Token
	// Health overrides the bridge's own view of the link.
	Health Health
	// Twin is a patch port to the operator's bridge. It stands in for the link there, for every frame that is not Cairn's.
	Twin openflow.PortNumber
	// Note is kept with the link's flow in [Admit], for the agent's next run.
	Note []byte
	// MTU is for services' frames, and TwinMTU for the twin's.
	MTU, TwinMTU MTU
}

// Token is a secret that the two ends of a link share.
type Token [6]byte

// Health says whether packets are to take a link, or its backups.
type Health uint8

const (
	// Watched leaves that to the link's carrier and BFD.
	Watched Health = iota
	// Up is for a link that works though its BFD is down. Its flow lapses, unless it is written again.
	Up
	// Down is for a link whose far end admits nothing.
	Down
)

// Port is a port at which services begin and end.
type Port struct {
	Number openflow.PortNumber
	// Shared lists the VLANs that the switch's administrator has left to the operator, and Twin is the patch port that stands
	// in for them in the operator's bridge. No service can use such a VLAN.
	Shared []segment.VLAN
	Twin   openflow.PortNumber
	// Screen is the ingress filter, if the port has one. Ports may share its patch port, but not with the waypoint.
	Screen Filter
	MTU    MTU
}

// Filter is a patch port to a bridge of the operator's flows, which pass a packet by sending it back.
// On the kernel's datapath it is to be a veth pair within one namespace. There ct puts fragments together, and only an
// output splits them again, which it cannot do once they are in a leg's header.
type Filter struct {
	Port openflow.PortNumber
	// Fragments says that both that bridge and Cairn's show the ports in a datagram's first fragment, by
	// [openflow.Conn.ShowFragmentsPorts]. Without it no fragment passes.
	Fragments bool
	// Shut keeps every packet from the filter, and so drops them all. It is for a filter that has a ct outside [ZoneBits].
	Shut bool
}

// Waypoint is an appliance, a filter, or the one and then the other. With neither it passes nothing.
type Waypoint struct {
	// The appliance is a transparent one. These may be the same port.
	ToAppliance, FromAppliance openflow.PortNumber
	// MTU is that of ToAppliance.
	MTU    MTU
	Filter Filter
}

// Program is all that a bridge is to hold.
type Program struct {
	Meters []openflow.Meter
	Groups []openflow.Group
	// Flows are in the form in which Open vSwitch lists them, so [openflow.Flow.Equal] finds what differs.
	Flows []openflow.Flow
	// Refused has what got no flows. Its packets are dropped.
	Refused []Refusal
}

// Refusal is a rule or a backup that this switch cannot carry out.
type Refusal struct {
	// One of these points into the switch's table.
	Rule   *segment.Rule
	Backup *segment.Backup
	Cause  error
}

// RuleID tells a rule from the others at its switch, and stays through repairs. One of its parts is zero.
type RuleID struct {
	Claim   segment.Claim
	Arrival segment.Leg
}

// IDOf returns a rule's.
func IDOf(r *segment.Rule) (id RuleID) {
	if r.Ingress != nil {
		id.Claim = segment.Claim{Circuit: *r.Ingress, Payload: r.Payload}
	} else if r.Arrival != nil {
		id.Arrival = *r.Arrival
	}
	return id
}
