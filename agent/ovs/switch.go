package ovs

import (
	"cmp"
	"net"
	"path/filepath"
	"strings"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

// The names of the bridges that the agent makes, and of the port that it gives the operator's.
const (
	Bridge         = layout.Bridge
	IngressBridge  = layout.IngressBridge
	WaypointBridge = layout.WaypointBridge
	HandoverPort   = layout.FarHandover
)

// FilterCables names the ends of the two veth pairs that the filters need on the kernel's datapath.
var FilterCables = layout.FilterCables

type (
	// Switch is an Open vSwitch on this machine. Its methods Adopt, AdoptAll, Release, ForgoAppliance, FilterHandover and Layout need no running agent.
	Switch = layout.Switch
	// Use says what a port is adopted for: its Role, whether it is Filtered, whether a link has a Twin, and a tenant's Shared VLANs.
	Use = layout.Use
	// Role is one of the constants below.
	Role = layout.Role
	// Layout has the adopted Ports, by name.
	Layout = layout.Layout
)

// The roles of ports. An appliance has one port for both directions, or one for each.
const (
	Link          = layout.Link
	Tenant        = layout.Tenant
	Appliance     = layout.Appliance
	ToAppliance   = layout.ToAppliance
	FromAppliance = layout.FromAppliance
)

// TwinName returns the name of the port that stands in for a shared one in the operator's bridge.
func TwinName(port string) string { return layout.TwinName(port) }

// SourceAtFilter returns the Ethernet address from which a port's IP packets come in the ingress filter. The hand-over's name is empty.
func SourceAtFilter(port string) net.HardwareAddr {
	address := pipeline.SourceAtFilter(port)
	return address[:]
}

// Switch returns the switch that Socket and Database name.
func (c Config) Switch() Switch {
	sw := layout.At(filepath.Dir(c.Socket), strings.TrimSuffix(filepath.Base(c.Socket), ".mgmt"))
	sw.Database = cmp.Or(ovsdb.Database(c.Database), sw.Database)
	return sw
}
