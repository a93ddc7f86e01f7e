// Package shield keeps the switch's own Linux off the devices of adopted ports.
//
// In user space Open vSwitch only taps a device, and Linux gets each frame too. On the kernel's datapath it gets them while the
// device is in no bridge, as at a boot. So Cairn has four tables of nftables, each named cairn:
//
//	inet, arp   drop what Linux would take from a port or send to it. They go by name, so they hold for a device that comes later,
//	            and they come after the kernel's datapath has taken its frames.
//	netdev      drops every frame of a tapped device once Open vSwitch has its copy. That covers other protocols, and a bridge or
//	            a macvlan on the device. It would starve the kernel's datapath, and older kernels drop a chain with its device.
//	            On a tenant's port of that datapath it only marks frames of 802.1ad, as [pipeline.Dot1ADMark] says. Before a filter it
//	            drops what that datapath would misread. On both it drops every frame of a device that is built on a port.
//	bridge      drops what a bridge of Linux would send by a tapped device.
package shield

import (
	"cmp"
	"maps"
	"slices"
)

// Ports says what is to be shielded.
type Ports struct {
	// Closed has the devices by name, and whether Open vSwitch only taps each. They need not exist.
	Closed map[string]bool
	// Marked has those of them that bring tenants' frames to the kernel's datapath, and Guarded those that bring them to a filter there.
	Marked, Guarded map[string]bool
	// Switched has the names of all Open vSwitch's interfaces.
	Switched map[string]bool
}

// Device is a network interface of Linux.
type Device struct {
	Index uint32
	Name  string
	// Aliases has its other names.
	Aliases []string
	// Lower is the index of the device that it is built on, as a VLAN is. Master is that of the bond or bridge that takes its frames.
	Lower, Master uint32
	// Bonded says that its master is a bond, and Bridged that it is a bridge of Linux.
	Bonded, Bridged bool
	// Only [Host.Inspect] sets these. Addressed says that it has an IP address which is not link-local, Shaped that a program has
	// given it a root qdisc, and Classified one for what comes in.
	Addressed, Shaped, Classified bool
}

// Devices has all of one namespace.
type Devices []Device

// Named returns the one that answers to a name.
func (ds Devices) Named(name string) (Device, bool) {
	if i := slices.IndexFunc(ds, func(d Device) bool { return d.Name == name || slices.Contains(d.Aliases, name) }); i >= 0 {
		return ds[i], true
	}
	return Device{}, false
}

// Above returns those that are built on one, at any height.
func (ds Devices) Above(lower Device) (all Devices) {
	for _, d := range ds {
		if d.Lower != 0 && d.Lower == lower.Index {
			all = append(append(all, d), ds.Above(d)...)
		}
	}
	return all
}

func (ds Devices) members(bond Device) (all Devices) {
	for _, d := range ds {
		if d.Bonded && d.Master == bond.Index {
			all = append(all, d)
		}
	}
	return all
}

// longestName is that of a device.
const longestName = 15

// drops is the content of the tables. Each list is in order.
type drops struct {
	// Linux takes no IP or ARP from these, and sends none to those.
	from, to                []string
	tapped, marked, guarded Devices
}

// feedsPort reports whether a device's frames go to Open vSwitch, by itself, a device on it, or a bond.
func (p Ports) feedsPort(all Devices, d Device) bool {
	_, adopted := p.Closed[d.Name]
	return adopted || p.Switched[d.Name] || slices.ContainsFunc(d.Aliases, func(name string) bool { return p.Switched[name] }) ||
		slices.ContainsFunc(all, func(next Device) bool {
			return (next.Lower == d.Index || d.Bonded && next.Index == d.Master) && p.feedsPort(all, next)
		})
}

func (p Ports) drops(devices Devices) (d drops) {
	for _, name := range slices.Sorted(maps.Keys(p.Closed)) {
		if len(name) <= longestName {
			d.to = append(d.to, name)
		}
		device, exists := devices.Named(name)
		if !exists {
			continue
		}
		d.to = append(d.to, device.Name)
		// A VLAN device takes its frames before the kernel's datapath does. If it is a port itself, it must go on getting them.
		feedsPort := false
		for _, upper := range devices.Above(device) {
			d.to, feedsPort = append(d.to, upper.Name), feedsPort || p.Switched[upper.Name]
			// A bridge or a bond would take its frames under another name.
			if !p.feedsPort(devices, upper) {
				d.tapped = append(d.tapped, upper)
			}
		}
		// A bond leaves link-local frames to an idle member. It may watch its members by ARP, so they may still send.
		for _, member := range devices.members(device) {
			d.from = append(d.from, member.Name)
		}
		switch {
		case p.Closed[name] && !feedsPort:
			d.tapped = append(d.tapped, device)
		case p.Marked[name]:
			d.marked = append(d.marked, device)
		case p.Guarded[name]:
			d.guarded = append(d.guarded, device)
		}
	}
	d.from = append(d.from, d.to...)
	slices.Sort(d.from)
	slices.Sort(d.to)
	slices.SortFunc(d.tapped, func(a, b Device) int { return cmp.Compare(a.Index, b.Index) })
	return drops{slices.Compact(d.from), slices.Compact(d.to), slices.CompactFunc(d.tapped, func(a, b Device) bool { return a.Index == b.Index }), d.marked, d.guarded}
}
