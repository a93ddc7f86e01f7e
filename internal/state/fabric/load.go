package fabric

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// Spread calls do for each number below n, on any goroutines, and waits.
type Spread func(n int, do func(i int))

// Load reads all switches and links of a new fabric. From then on any number of goroutines may read the fabric.
//
// Unless it is nil, found is given the entries that the fabric has no use for, some at a time: all but sound conditions and backups.
// It must not use the fabric.
func (f *Fabric) Load(spread Spread, found func([]EntryChange)) {
	const together, atOnce = 64, 128 // switches in a reading, and readings
	switches := len(f.nodes)
	names := make([]uint64, switches)
	spread(switches, func(sw int) { names[sw] = nameOf(f.plan.Switch(ident.Switch(sw))) })
	f.names, f.ports = names, newPorts(f.plan)
	f.hops, f.bundled = make([]hop, 0, 3*len(f.links)), make([]uint32, 0, 4*len(f.links))
	f.backups.at = make(map[Crossing]stretch, min(2*f.view.NumServices(), 4*len(f.links)))
	for first := 0; first < switches; first += together * atOnce {
		readings := make([]*reading, min(atOnce, (switches-first+together-1)/together))
		spread(len(readings), func(i int) {
			from := first + i*together
			readings[i] = f.read(ident.Switch(from), ident.Switch(min(from+together, switches)), found != nil)
		})
		var others [][]EntryChange
		for _, r := range readings {
			f.place(r)
			others = append(others, r.others)
		}
		if found != nil {
			found(slices.Concat(others...))
		}
	}
	spread(len(f.links), func(id int) { f.LinkState(uint32(id)) })
	spread(switches, func(sw int) {
		for i := range f.spans[sw].count {
			f.Hop(ident.Switch(sw), segment.Adjacency(i+1))
		}
	})
}

// reading is what some switches add to the arrays that they all share. Its spans and hops count from its own start.
type reading struct {
	first   ident.Switch
	spans   []span
	hops    []hop
	bundled []uint32
	items   []datedItem
	others  []EntryChange
	ports   portTally
}

type datedItem struct {
	sw   ident.Switch
	date int64
	segment.Item
}

// read changes only what belongs to some switches, so many can be read at once.
func (f *Fabric) read(from, to ident.Switch, others bool) *reading {
	r := &reading{first: from}
	for sw := from; sw < to; sw++ {
		f.nodes[sw].presence = f.presenceOf(sw, f.plan.Switch(sw).Revoked)
		if f.number(sw, r); f.ports != nil {
			f.readPorts(sw, &r.ports)
		}
		f.Entries(sw, 0, func(e segment.Entry, date int64) bool {
			item, kind := itemOf(e), segment.KindOf(e.Key)
			if item != nil {
				r.items = append(r.items, datedItem{sw, date, item})
			}
			if others && (item == nil || kind == segment.KindMembers) {
				r.others = append(r.others, EntryChange{Place: Place{sw, e.Key}, New: Record{e.Value, date, true}})
			}
			return others || kind < segment.KindIngress
		})
	}
	return r
}

// number adds a switch's adjacencies to a reading.
func (f *Fabric) number(sw ident.Switch, r *reading) {
	table, ids := f.view.Adjacencies(sw), f.plan.LinksOf(sw)
	r.spans = append(r.spans, span{uint32(len(r.hops)), uint16(table.Last), true})
	r.hops = append(r.hops, make([]hop, table.Last)...)
	hops := r.hops[len(r.hops)-int(table.Last):]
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
	for i := range hops {
		h := &hops[i]
		h.first, h.count, r.bundled = uint32(len(r.bundled)), 0, append(r.bundled, make([]uint32, h.count)...)
	}
	each(func(h *hop, i int) { r.bundled[h.first+uint32(h.count)], h.count = ids[i], h.count+1 })
	for i, w := range table.Wires {
		l := &f.links[ids[i]]
		if l.ends[side(sw, w.Peer)] = (Numbers{w.Own, w.Bundle}); sw > w.Peer {
			l.higher = sw
		}
	}
}

func (f *Fabric) place(r *reading) {
	for i, s := range r.spans {
		s.first += uint32(len(f.hops))
		f.spans[int(r.first)+i] = s
	}
	for _, h := range r.hops {
		h.first += uint32(len(f.bundled))
		f.hops = append(f.hops, h)
	}
	f.bundled = append(f.bundled, r.bundled...)
	for _, item := range r.items {
		f.note(item.sw, item.Item, item.date, true)
	}
	if f.ports != nil {
		f.ports.add(r.ports)
	}
}
