package fabric

import (
	"iter"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// node is a switch: its adjacencies, and all its entries but the rules, which are read from the view.
type node struct {
	// links has the links of one hop after another.
	links   []uint32
	members map[segment.Adjacency][]uint32
	backups map[BackupKey]segment.Hops
	// filterFaults has those of the faults that stop a filter.
	faults, filterFaults map[segment.Condition]bool
	// forwardsSince is the date of segment.Forwards, or 0.
	forwardsSince int64
	presence
}

// presence is how far a switch's word can be relied on.
type presence struct{ restored, absent, overdue bool }

// span is a switch's part of the hops, which has the adjacency a at a-1.
type span struct {
	first uint32
	count uint16
	read  bool
}

type hop struct {
	peer         ident.Switch
	first, count uint16
	state        LinkState
	narrowed     bool
}

// BackupKey says which packets a switch's backup takes.
type BackupKey struct {
	segment.Turn
	Class segment.Class
}

// Backup returns the backup with that key, and some hops.
func (k BackupKey) Backup(hops segment.Hops) segment.Backup {
	return segment.Backup{Failed: k.Hop, Next: k.Next, Class: k.Class, Hops: hops}
}

// KeyOf returns a backup's.
func KeyOf(b segment.Backup) BackupKey {
	return BackupKey{segment.Turn{Hop: b.Failed, Next: b.Next}, b.Class}
}

func (f *Fabric) node(sw ident.Switch) *node {
	if f.nodes[sw] == nil {
		var hops []hop
		f.nodes[sw], hops = f.number(sw)
		f.place(sw, hops)
		f.read(sw)
	}
	return f.nodes[sw]
}

func (f *Fabric) place(sw ident.Switch, hops []hop) {
	f.spans[sw], f.hops = span{uint32(len(f.hops)), uint16(len(hops)), true}, append(f.hops, hops...)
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

func (f *Fabric) read(sw ident.Switch) {
	f.Entries(sw, 0, func(e segment.Entry, date int64) bool {
		f.note(sw, e, date, true)
		return segment.KindOf(e.Key) < segment.KindIngress
	})
}

func (f *Fabric) presenceOf(sw ident.Switch) presence {
	restored := f.view.Restored(sw)
	return presence{restored, f.view.Absent(sw), restored && f.view.Overdue(sw)}
}

// number returns a switch that has its adjacencies, and no entry yet.
func (f *Fabric) number(sw ident.Switch) (*node, []hop) {
	table, ids := f.view.Adjacencies(sw), f.plan.LinksOf(sw)
	n, hops := &node{presence: f.presenceOf(sw)}, make([]hop, table.Last)
	each := func(visit func(h *hop, i int)) {
		for i, w := range table.Wires {
			for _, a := range [...]segment.Adjacency{w.Own, w.Bundle} {
				if a != 0 {
					visit(&hops[a-1], i)
				}
			}
		}
	}
	each(func(h *hop, i int) { h.peer, h.count = table.Wires[i].Peer, h.count+1 })
	var total uint16
	for i := range hops {
		h := &hops[i]
		h.first, h.count, total = total, 0, total+h.count
	}
	n.links = make([]uint32, total)
	each(func(h *hop, i int) { n.links[h.first+h.count], h.count = ids[i], h.count+1 })
	for i, w := range table.Wires {
		f.links[ids[i]].ends[side(sw, w.Peer)] = Numbers{w.Own, w.Bundle}
	}
	return n, hops
}

// note takes in an entry that a switch has, or that it no longer has. A malformed one counts for nothing.
func (f *Fabric) note(sw ident.Switch, e segment.Entry, date int64, has bool) {
	if kind := segment.KindOf(e.Key); kind == segment.KindNested || kind >= segment.KindIngress {
		return
	}
	n := f.nodes[sw]
	switch item, _ := e.Item(); item := item.(type) {
	case segment.Condition:
		if item != (segment.Condition{Kind: segment.Forwards}) {
			put(&n.faults, item, true, has)
			put(&n.filterFaults, item, true, has && (item.Kind == segment.ApplianceCutOff || item.Kind == segment.FilterLost))
		} else if n.forwardsSince = 0; has {
			n.forwardsSince = date
		}
	case segment.Backup:
		put(&n.backups, KeyOf(item), item.Hops, has)
	case segment.Members:
		if i := f.hopAt(sw, item.Adjacency); i >= 0 {
			members := slices.DeleteFunc(slices.Clone(f.Links(sw, item.Adjacency)), func(id uint32) bool {
				return !slices.Contains(item.Ports, f.plan.Link(id).From(sw).Port)
			})
			put(&n.members, item.Adjacency, members, has)
			f.hops[i].narrowed = has
		}
	}
}

func put[K comparable, V any](m *map[K]V, key K, value V, has bool) {
	switch {
	case !has:
		delete(*m, key)
	case *m == nil:
		*m = map[K]V{key: value}
	default:
		(*m)[key] = value
	}
}

// Restored reports whether a switch's entries are unknown, as after a recovery.
func (f *Fabric) Restored(sw ident.Switch) bool { return f.node(sw).restored }

// Absent reports whether a switch has fallen silent.
func (f *Fabric) Absent(sw ident.Switch) bool { return f.node(sw).absent }

// ForwardsSince returns when a switch last said that it follows headers, which it does at each boot. It is 0 if it does not.
func (f *Fabric) ForwardsSince(sw ident.Switch) int64 { return f.node(sw).forwardsSince }

// TakesRules reports whether a switch may be sent decisions.
func (f *Fabric) TakesRules(sw ident.Switch) bool {
	n := f.node(sw)
	return n.forwardsSince != 0 && !n.restored && !f.plan.Switch(sw).Revoked
}

// Has reports whether a switch has reported a fault.
func (f *Fabric) Has(sw ident.Switch, kind segment.ConditionKind, port string) bool {
	faults := f.node(sw).faults
	return len(faults) > 0 && faults[segment.Condition{Kind: kind, Port: port}]
}

// Faults yields those that a switch has reported, in no order.
func (f *Fabric) Faults(sw ident.Switch) iter.Seq[segment.Condition] {
	return maps.Keys(f.node(sw).faults)
}

// Unfiltering reports whether a switch loses all that it is to filter as a waypoint.
func (f *Fabric) Unfiltering(sw ident.Switch) bool { return len(f.node(sw).filterFaults) > 0 }

// Backups returns a switch's. The caller must not change them.
func (f *Fabric) Backups(sw ident.Switch) map[BackupKey]segment.Hops { return f.node(sw).backups }
