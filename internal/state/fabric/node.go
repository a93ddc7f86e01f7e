package fabric

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// node is a switch, less its adjacencies.
type node struct {
	// forwardsSince is the date of segment.Forwards, or 0.
	forwardsSince int64
	// It has so many backups and faults, and of those filterFaults stop a filter.
	backups, faults, filterFaults int32
	presence
}

// presence is how far a switch's word can be relied on.
type presence struct{ restored, absent, overdue, revoked, contested bool }

// span is a switch's part of the hops, which has the adjacency a at a-1.
type span struct {
	first uint32
	count uint16
	read  bool
}

type hop struct {
	peer ident.Switch
	// Its links are so many of the bundled.
	first    uint32
	count    uint16
	state    LinkState
	narrowed bool
}

func (f *Fabric) node(sw ident.Switch) *node {
	if !f.spans[sw].read {
		f.place(f.read(sw, sw+1, false))
	}
	return &f.nodes[sw]
}

// hopAt returns the index of a switch's adjacency among the hops, or -1 if it is not in use.
func (f *Fabric) hopAt(sw ident.Switch, a segment.Adjacency) int {
	if int(sw) >= len(f.spans) { // A rule may name any.
		return -1
	}
	if !f.spans[sw].read {
		f.node(sw)
	}
	s := f.spans[sw]
	if i := int(s.first) + int(a) - 1; a != 0 && uint16(a) <= s.count && f.hops[i].count > 0 {
		return i
	}
	return -1
}

func (f *Fabric) presenceOf(sw ident.Switch, revoked bool) presence {
	restored := f.view.Restored(sw)
	return presence{restored, f.view.Absent(sw), restored && f.view.Overdue(sw), revoked, f.view.IsContested(sw)}
}

// itemOf returns what an entry holds, unless that is malformed or no concern of a node's.
func itemOf(e segment.Entry) segment.Item {
	if kind := segment.KindOf(e.Key); kind == segment.KindNested || kind >= segment.KindIngress {
		return nil
	}
	item, _ := e.Item()
	return item
}

// note takes in an item that a switch has, or that it no longer has.
func (f *Fabric) note(sw ident.Switch, item segment.Item, date int64, has bool) {
	n := &f.nodes[sw]
	switch item := item.(type) {
	case segment.Condition:
		if item != (segment.Condition{Kind: segment.Forwards}) {
			f.noteFault(sw, item, has)
		} else if n.forwardsSince = 0; has {
			n.forwardsSince = date
		}
	case segment.Backup:
		at := Crossing{sw, KeyOf(item)}
		if f.backups.remove(at) {
			n.backups--
		}
		if has {
			f.backups.add(at, item.Hops)
			n.backups++
		}
	case segment.Members:
		if i := f.hopAt(sw, item.Adjacency); i >= 0 {
			if delete(f.members, i); has {
				f.members[i] = slices.DeleteFunc(slices.Clone(f.Links(sw, item.Adjacency)), func(id uint32) bool {
					return !slices.Contains(item.Ports, f.plan.Link(id).From(sw).Port)
				})
			}
			f.hops[i].narrowed = has
		}
	}
}

// stopsFilter reports whether a fault is the waypoint's.
func stopsFilter(c segment.Condition) bool {
	return c.Kind == segment.ApplianceCutOff || c == segment.Condition{Kind: segment.FilterLost}
}

func (f *Fabric) noteFault(sw ident.Switch, c segment.Condition, has bool) {
	n, faults, delta := &f.nodes[sw], f.faults[sw], int32(1)
	switch {
	case faults[c] == has:
		return
	case !has:
		if delete(faults, c); len(faults) == 0 {
			delete(f.faults, sw)
		}
		delta = -1
	case faults == nil:
		f.faults[sw] = map[segment.Condition]bool{c: true}
	default:
		faults[c] = true
	}
	if n.faults += delta; stopsFilter(c) {
		n.filterFaults += delta
	}
}

// Restored reports whether a switch's entries are unknown, as after a recovery.
func (f *Fabric) Restored(sw ident.Switch) bool { return f.node(sw).restored }

// Revoked reports whether the plan has revoked a switch.
func (f *Fabric) Revoked(sw ident.Switch) bool { return f.node(sw).revoked }

// Absent reports whether a switch has fallen silent.
func (f *Fabric) Absent(sw ident.Switch) bool { return f.node(sw).absent }

// ForwardsSince returns when a switch last said that it follows headers, which it does at each boot. It is 0 if it does not.
func (f *Fabric) ForwardsSince(sw ident.Switch) int64 { return f.node(sw).forwardsSince }

// TakesRules reports whether a switch may be sent decisions.
func (f *Fabric) TakesRules(sw ident.Switch) bool {
	n := f.node(sw)
	return n.forwardsSince != 0 && !n.restored && !n.revoked
}

// Has reports whether a switch has reported a fault.
func (f *Fabric) Has(sw ident.Switch, kind segment.ConditionKind, port string) bool {
	return f.node(sw).faults > 0 && f.faults[sw][segment.Condition{Kind: kind, Port: port}]
}

// Unfiltering reports whether a switch loses all that it is to filter as a waypoint.
func (f *Fabric) Unfiltering(sw ident.Switch) bool { return f.node(sw).filterFaults > 0 }

// darkAppliance returns the first of the ports by which an Unfiltering switch has lost its appliance.
func (f *Fabric) darkAppliance(sw ident.Switch) string {
	var ports []string
	for c := range f.faults[sw] {
		if stopsFilter(c) {
			ports = append(ports, c.Port)
		}
	}
	return slices.Min(ports)
}
