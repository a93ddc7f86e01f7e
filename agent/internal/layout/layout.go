// Package layout keeps Cairn's bridges and their ports in the database of Open vSwitch.
//
//	br0              the operator's. It has to-cairn, and a twin for each port that it shares.
//	cairn            the links, the tenants' ports and the appliance.
//	cairn-ingress    the operator's ingress filter, with one port.
//	cairn-waypoint   the operator's firewall, with one port.
//
// Which ports are adopted, and as what, is recorded in the database's root row. So it outlasts any bridge or port, and a
// filter or an appliance that is deleted drops packets and is not skipped. A port counts only while its own row bears the
// record's number. That is given once, so a port that is deleted and added again by hand is a stranger.
package layout

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

// The names of the bridges, and of the two ends of the patch between Cairn's and the operator's.
const (
	Bridge         = "cairn"
	IngressBridge  = "cairn-ingress"
	WaypointBridge = "cairn-waypoint"

	Handover    = "cairn-handover"
	FarHandover = "to-cairn"
)

// The numbers of the patch ports that Cairn's bridge always has. In a filter's bridge the far end has FilterPort.
const (
	HandoverNumber = pipeline.FirstPort + iota
	IngressNumber
	WaypointNumber
	lastFixed = pipeline.FirstPort + 15

	FilterPort = 1
)

// FilterCables names the two ends of the ways to the ingress filter and to the waypoint's. In user space each is a patch. On the kernel's
// datapath it is a veth pair, since only an output to a device splits again a datagram that a ct has put together. Making those takes a
// privilege that the agent lacks: they must be there, up, with an MTU for any tenant's frame. Without its pair a filter counts as lost.
var FilterCables = [2][2]string{{"cairn-screen", "cairn-screen-in"}, {"cairn-filter", "cairn-filter-in"}}

// Role is what a port is adopted for.
type Role string

// The roles. An appliance has one port for both directions, or one for each.
const (
	Link          Role = "link"
	Tenant        Role = "tenant"
	Appliance     Role = "appliance"
	ToAppliance   Role = "to-appliance"
	FromAppliance Role = "from-appliance"
)

// Sends reports whether packets go to the appliance by a port with the role.
func (r Role) Sends() bool { return r == Appliance || r == ToAppliance }

// Receives reports whether they come back by it.
func (r Role) Receives() bool { return r == Appliance || r == FromAppliance }

// Use is what a switch's administrator says of a port.
type Use struct {
	Role Role
	// Filtered sends a tenant's packets through the ingress filter, and those from an appliance through the waypoint's.
	Filtered bool `json:",omitempty"`
	// Twin lets the operator's own traffic share a link. Shared leaves some VLANs of a tenant's port to the operator.
	Twin   bool           `json:",omitempty"`
	Shared []segment.VLAN `json:",omitempty"`
}

func (u Use) hasTwin() bool { return u.Twin || len(u.Shared) > 0 }

func (u Use) check() error {
	switch {
	case u.Role != Link && u.Role != Tenant && !u.Role.Sends() && !u.Role.Receives():
		return fmt.Errorf("%q is not a port's role, which is %s, %s, %s, %s or %s", u.Role, Link, Tenant, Appliance, ToAppliance, FromAppliance)
	case u.Twin && u.Role != Link:
		return errors.New("only a link has --twin; a tenant's port has --shared")
	case len(u.Shared) > 0 && u.Role != Tenant:
		return errors.New("only a tenant's port shares VLANs")
	case u.Filtered && u.Role != Tenant && !u.Role.Receives():
		return errors.New("only what comes from a tenant or an appliance is filtered")
	case slices.ContainsFunc(u.Shared, func(v segment.VLAN) bool { return v >= segment.WholePort }):
		return fmt.Errorf("a shared VLAN is from 0, for no tag, to %d", segment.WholePort-1)
	}
	return nil
}

// TwinName returns the name of the port that stands in for one in the operator's bridge.
func TwinName(port string) string { return port + "-twin" }

// Layout is what a switch has, at one moment.
type Layout struct {
	// Userspace says that ovs-vswitchd forwards the packets itself, and not the kernel.
	Userspace bool
	// TwoTags says that it reads two VLAN tags of a frame, and not one as by default.
	TwoTags bool
	// Offloads says that in user space it takes TCP's large packets uncut.
	Offloads bool
	// Operator is the name of the operator's bridge, and OperatorsPorts has the names of its ports.
	Operator       string
	OperatorsPorts map[openflow.PortNumber]string
	// Bridges has the bridge of each interface, even of one with no device. A bridge's own port, and a patch port of Cairn's, gives its own name.
	Bridges map[string]string
	// Ports has all that are adopted, by name.
	Ports map[string]Port
	// These say that the patch ports with the fixed numbers lead where they should.
	Handover, Ingress, Waypoint bool
	// HandoverFiltered sends what the operator's bridge hands over through the ingress filter.
	HandoverFiltered bool
	// Appliance says that the waypoint has one, even if its ports have been released.
	Appliance bool
	// Zones is what [Switch.KeepZones] was last given.
	Zones Zones
}

// Zones says how far the waypoint's have been given out, and which were in use or resting by then.
type Zones struct {
	Last uint16
	Used pipeline.VLANs
}

// Port is an adopted one.
type Port struct {
	Use
	// Number is 0 while the bridge lacks the very port that was adopted, and TwinNumber while it lacks the twin.
	Number, TwinNumber openflow.PortNumber
	// Resets counts the changes of its carrier. Unsized says that it has no MTU, as a tunnel has none.
	MTU, Resets int
	// Roams says that Open vSwitch has made the device, and so forwards by it in any namespace.
	Roams   bool
	Unsized bool
}

// recordKey is that of the record, among the root's external_ids.
const recordKey = "cairn-layout"

type record struct {
	Operator         string
	HandoverFiltered bool   `json:",omitempty"`
	Appliance        bool   `json:",omitempty"`
	LastZone         uint16 `json:",omitempty"`
	UsedZones        []byte `json:",omitempty"`
	// Last is the highest number that has ever been given.
	Last  openflow.PortNumber
	Ports map[string]adoption
}

type adoption struct {
	Use
	Number     openflow.PortNumber
	TwinNumber openflow.PortNumber `json:",omitempty"`
	// Was is the number that the port had in the operator's bridge, which its twin takes. It is 0 once another port has had it.
	Was int `json:",omitempty"`
	// Protected is what the port was there, and its twin is.
	Protected bool `json:",omitempty"`
	// Leaving says that it is being released, and is to have no flows.
	Leaving bool `json:",omitempty"`
}

func (r *record) nextNumber() (openflow.PortNumber, error) {
	if r.Last = max(r.Last, lastFixed) + 1; r.Last > pipeline.LastPort {
		return 0, fmt.Errorf("the switch has used all its %d numbers for ports", pipeline.LastPort-lastFixed)
	}
	return r.Last, nil
}
