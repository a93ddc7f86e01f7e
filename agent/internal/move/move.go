// Package move takes a switch from the pipeline that shared the operator's bridge to a bridge of Cairn's own. The old agent
// must have stopped, and the new one starts after. A move that has failed may be made again.
package move

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/shield"
	"github.com/cairn-sdn/cairn/internal/setup/movefile"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// Switch is what its file and the old agent's settings say of one.
type Switch struct {
	layout.Switch
	File movefile.File
	// Removed has the prefixes of services that the old agent carried, and that have since been removed or changed.
	Removed   []netip.Prefix
	Appliance Appliance
}

// Appliance is the old agent's settings for one. Both ports are empty if it has none.
type Appliance struct {
	ToAppliance, FromAppliance string
	// DropMisses has no effect: a filter drops the packets that none of its flows takes.
	DropMisses bool
}

// Uses returns the adoptions that do the same.
func (a Appliance) Uses() map[string]layout.Use {
	if a.ToAppliance+a.FromAppliance == "" {
		return nil
	}
	return map[string]layout.Use{a.ToAppliance: {Role: layout.ToAppliance}, a.FromAppliance: {Role: layout.FromAppliance, Filtered: true}}
}

// Move is what would be done to a switch.
type Move struct {
	// Operator is the name of the operator's bridge.
	Operator string
	// Ports has those to adopt. Each link gets a twin with its number, so the operator's flows go on using it. One that is adopted stays as it is.
	Ports map[string]layout.Use
	// Unplugged has the planned links whose ports the switch lacks.
	Unplugged []string
	// Screens says that the switch has an ingress filter, and Filters that it is a waypoint. Each filter drops all until it is written anew in its own bridge.
	Screens, Filters bool
	// Exposed counts the flows of the ingress filter that also guard what the operator's own flows forward. No packet of that comes to them after the move.
	Exposed int
	// Parted has the tenants' ports that the operator's flows may be using, as to answer ARP. They cannot after the move.
	Parted []string
	// OldFlows counts Cairn's flows in the operator's bridge, which are deleted.
	OldFlows int
	// Holds has the prefixes of the services that start here at no port. The operator's flows would forward their packets with
	// no policy, so each gets a flow that drops them, for the operator to turn into one that hands them over.
	Holds []netip.Prefix
	// Stranded has the services that will not return unaided.
	Stranded []Stranded
	// Done says that the switch has been moved. What it needed then is still listed.
	Done bool

	old *Leftovers
	// absent has the ports to adopt that lack their devices, and barred the entrances at links, which get a flow that drops.
	absent map[string]bool
	barred []entrance
}

// Stranded is a service, and what it waits for.
type Stranded struct {
	Service movefile.Service
	Needs   Need
}

// Need is something that only the switch's administrator can do.
type Need string

// The needs.
const (
	NeedsHandover  Need = "a flow in your bridge that sends its packets to " + layout.FarHandover
	NeedsDelivery  Need = "a flow in your bridge that takes its packets from " + layout.FarHandover
	NeedsPort      Need = "its port, which your bridge lacks"
	NeedsOtherPort Need = "another port, since its own is a link's, the appliance's or a bridge's"
	NeedsFilter    Need = "the ingress filter, in the bridge " + layout.IngressBridge
	NeedsWaypoint  Need = "the filter in the bridge " + layout.WaypointBridge + ", or another waypoint"
)

// Prepare is the dry run. It changes nothing.
func Prepare(ctx context.Context, sw Switch) (*Move, error) {
	found, err := sw.Layout(ctx)
	if err != nil {
		return nil, err
	}
	old, err := Find(ctx, sw.Switch, found)
	if err != nil {
		return nil, err
	}
	if err := refuseOutdated(sw, old); err != nil {
		return nil, err
	}
	m := &Move{
		Operator: found.Operator, Ports: map[string]layout.Use{}, Screens: old.hadIngress, Filters: len(sw.File.Inspected) > 0,
		OldFlows: len(old.flows), Done: !old.Carried() && len(found.Ports) > 0, old: old, absent: map[string]bool{},
	}
	for _, f := range old.operators {
		m.Screens, m.Filters = m.Screens || f.Table == filterTable, m.Filters || f.Goto == passTable && f.Table < filterTable
	}
	if m.Done {
		m.Screens = found.HandoverFiltered
	}
	devices, err := sw.Devices(ctx)
	if err != nil {
		return nil, err
	}
	if err := m.choose(sw, found, devices); err != nil {
		return nil, err
	}
	if old.Carried() && slices.ContainsFunc(old.operators, forwards) {
		m.weighOwnTraffic(found)
	}
	maps.DeleteFunc(m.Ports, func(name string, use layout.Use) bool { return found.Ports[name].Role == use.Role })
	if _, err := sw.Rehearse(ctx, m.Ports); err != nil {
		return nil, err
	}
	return m, nil
}

// refuseOutdated fails if the old agent's record has a service that the file lacks. Its packets would be left to the operator's flows.
func refuseOutdated(sw Switch, old *Leftovers) error {
	listed := map[entrance]bool{}
	for _, s := range sw.File.Ingress {
		listed[entrance{s.Prefix, s.Port}] = true
	}
	var lacking []string
	for e, admits := range old.entrances() {
		if admits && !listed[e] && !slices.Contains(sw.Removed, e.prefix) {
			lacking = append(lacking, e.prefix.String())
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	slices.Sort(lacking)
	return fmt.Errorf("the file, of version %d, is out of date: it lacks services that the old agent took in here. Write a new one with 'cairnctl upgrade switches'. "+
		"If they have been removed or changed since the controllers' upgrade, add --removed %s", sw.File.Version, strings.Join(slices.Compact(lacking), ","))
}

// choose finds the ports to adopt, and what the services then need.
func (m *Move) choose(sw Switch, found *layout.Layout, devices shield.Devices) (err error) {
	working := map[string]bool{}
	for _, name := range found.OperatorsPorts {
		working[name] = true
	}
	adopt := func(name string, use layout.Use) bool {
		_, adopted := found.Ports[name]
		present := adopted || found.Bridges[name] == found.Operator
		if was, twice := m.Ports[name]; twice && was.Role != use.Role {
			err = errors.Join(err, fmt.Errorf("the port %s cannot have both the roles %s and %s", name, was.Role, use.Role))
		} else if present {
			m.Ports[name], m.absent[name] = use, !working[name]
		}
		return present
	}
	for _, name := range sw.File.Links {
		if !adopt(name, layout.Use{Role: layout.Link, Twin: true}) {
			m.Unplugged = append(m.Unplugged, name)
		}
	}
	uses := sw.Appliance.Uses()
	for name, use := range uses {
		if !adopt(name, use) || len(uses) != 2 { // The waypoint would have its filter alone.
			return fmt.Errorf("to_appliance and from_appliance must name two ports of %s, and are %q and %q", m.Operator, sw.Appliance.ToAppliance, sw.Appliance.FromAppliance)
		}
	}
	// end returns what a service needs for its port. Guarded says that the old agent kept its packets there from the operator's flows.
	end := func(port string, withNone Need, guarded bool) Need {
		use := layout.Use{Role: layout.Tenant, Filtered: m.Screens}
		_, isAppliances := uses[port]
		_, hasDevice := devices.Named(port)
		switch {
		case port == "":
			return withNone
		case isAppliances || slices.Contains(sw.File.Links, port) || found.Bridges[port] == port:
			return NeedsOtherPort
		case adopt(port, use):
			return ""
		case guarded && !hasDevice && found.Bridges[port] == "": // It is adopted before it comes, as with its machine.
			m.Ports[port], m.absent[port] = use, true
		}
		return NeedsPort
	}
	strand := func(s movefile.Service, needs Need) {
		if needs != "" {
			m.Stranded = append(m.Stranded, Stranded{s, needs})
		}
	}
	entrances := m.old.entrances()
	for _, s := range sw.File.Ingress {
		at := entrance{s.Prefix, s.Port}
		needs := end(s.Port, NeedsHandover, entrances[at])
		if strand(s, needs); s.Port == "" && !m.Done {
			m.Holds = append(m.Holds, s.Prefix)
		} else if needs == NeedsOtherPort && entrances[at] {
			m.barred = append(m.barred, at)
		}
		if m.Screens {
			m.Stranded = append(m.Stranded, Stranded{s, NeedsFilter})
		}
	}
	for _, s := range sw.File.Egress {
		strand(s, end(s.Port, NeedsDelivery, false))
	}
	for _, s := range sw.File.Inspected {
		m.Stranded = append(m.Stranded, Stranded{s, NeedsWaypoint})
	}
	return err
}

// forwards reports whether one of the operator's flows does anything with a packet that no service took.
func forwards(f openflow.Flow) bool {
	return f.Table == 0 && (f.Goto != 0 || len(f.Actions)+len(f.Others) > 0)
}

// weighOwnTraffic finds what the operator's own traffic loses.
func (m *Move) weighOwnTraffic(found *layout.Layout) {
	for _, name := range slices.Sorted(maps.Keys(m.Ports)) {
		if m.Ports[name].Role == layout.Tenant {
			m.Parted = append(m.Parted, name)
		}
	}
	for _, f := range m.old.operators {
		n, bound := f.Match.Number(openflow.InPort)
		name, present := found.OperatorsPorts[openflow.PortNumber(n)]
		use, leaves := m.Ports[name]
		// The operator may take a VLAN of a tenant's port back, by a twin that has the port's number and no filter.
		stays := !bound || present && (!leaves || use.Twin || use.Role == layout.Tenant && m.forwardsFrom(n))
		if f.Table == filterTable && stays && (f.Goto != passTable || len(f.Actions)+len(f.Others) > 0) {
			m.Exposed++
		}
	}
}

// forwardsFrom reports whether one of the operator's flows may forward what comes in by a port.
func (m *Move) forwardsFrom(port uint64) bool {
	return slices.ContainsFunc(m.old.operators, func(f openflow.Flow) bool {
		n, bound := f.Match.Number(openflow.InPort)
		return forwards(f) && (!bound || n == port)
	})
}

// RefuseUnmoved fails until a move has begun. A port that is adopted sooner loses its services, and the move would leave it unfiltered.
func RefuseUnmoved(ctx context.Context, sw layout.Switch, found *layout.Layout) error {
	if len(found.Ports) > 0 {
		return nil
	}
	old, err := Find(ctx, sw, found)
	if err == nil && old.Carried() {
		return errors.New("the switch has the rules of an earlier release, so move it first: see 'cairn-agent move --help'")
	}
	return err
}

// HandOver returns the command that turns one of the holds into a flow that hands its packets over.
func (m *Move) HandOver(p netip.Prefix) string {
	match := "ip,nw_dst"
	if p.Addr().Is6() {
		match = "ipv6,ipv6_dst"
	}
	return fmt.Sprintf("ovs-ofctl add-flow %s 'priority=%d,%s=%s,actions=strip_vlan,output:%s'", m.Operator, drop(p).Priority, match, p, layout.FarHandover)
}

// Apply makes the move. The ports go first and at once, so the old flows guard them for as long as they are in the operator's bridge.
func (m *Move) Apply(ctx context.Context) error {
	sw := m.old.sw
	var drops []openflow.Flow
	for _, p := range m.Holds {
		drops = append(drops, drop(p))
	}
	for _, e := range m.barred {
		if f, bound := m.old.dropAt(e); bound {
			drops = append(drops, f)
		}
	}
	if m.Screens {
		if err := sw.FilterHandover(ctx, true); err != nil {
			return err
		}
	}
	if err := sw.AdoptAwaiting(ctx, m.Ports, m.absent); err != nil {
		return err
	}
	return m.old.Remove(ctx, drops)
}
