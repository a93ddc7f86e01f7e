// Package adjacency numbers a switch's links, for the hops in a header.
//
// Each link has a number, and so has each bundle: the parallel links of one planned cost to one neighbour. A link's number
// stands for its two ports, and a bundle's for the neighbour. Neither is ever given to anything else, so an old header goes
// where it was meant to or nowhere.
//
// The numbers follow from the wiring, until a change under rules 4 would give others. Only then does the view keep a record.
package adjacency

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// Wire is a link with its numbers.
type Wire struct {
	plan.Wire
	// Own is 0 if the switch had no number left, and Bundle if the link is in none.
	Own, Bundle segment.Adjacency
}

// Table is the numbers of one switch.
type Table struct {
	// Wires is in byte order of port.
	Wires []Wire
	// Last is the highest number that has ever been given.
	Last segment.Adjacency
	// Recovery is the epoch of the last recovery before that, or 0.
	Recovery uint64
}

// leap is how many numbers the versions that a recovery loses may have given at one switch.
const leap = 16

// WiresOf returns a switch's planned links.
func WiresOf(p *plan.Plan, sw ident.Switch) []plan.Wire {
	wires := make([]plan.Wire, len(p.LinksOf(sw)))
	for i, link := range p.LinksOf(sw) {
		wires[i] = p.Link(link).From(sw)
	}
	return wires
}

// Rewire returns the numbers after a change of the wiring. Those that most paths use are given first, and so are the shortest:
// in the order of ports, each bundle's and each lone link's, and then those of the bundles' links.
func (t Table) Rewire(wires []plan.Wire) Table {
	next, old := Table{make([]Wire, len(wires)), t.Last, t.Recovery}, t.Wires
	for i, w := range wires {
		for len(old) > 0 && old[0].Port < w.Port {
			old = old[1:]
		}
		if len(old) > 0 && old[0].Port == w.Port && old[0].Peer == w.Peer && old[0].PeerPort == w.PeerPort {
			next.Wires[i] = old[0]
		}
		next.Wires[i].Wire = w
	}
	var inherited []segment.Adjacency
	for _, group := range parallels(wires) {
		var bundle segment.Adjacency
		for _, i := range group {
			if had := next.Wires[i].Bundle; bundle == 0 && had != 0 && !slices.Contains(inherited, had) {
				bundle, inherited = had, append(inherited, had)
			}
		}
		if len(group) > 1 {
			next.give(&bundle)
		} else {
			next.give(&next.Wires[group[0]].Own)
		}
		for _, i := range group {
			next.Wires[i].Bundle = bundle
		}
	}
	for i := range next.Wires {
		next.give(&next.Wires[i].Own)
	}
	return next
}

// RewireAfter is Rewire in a cluster whose last recovery began that epoch. Old headers may still hold the numbers that the lost versions
// gave, so the first new one leaps past those. It leaps further for each epoch, since two recoveries may start from one backup.
func (t Table) RewireAfter(recovery uint64, wires []plan.Wire) Table {
	if next := t.Rewire(wires); next.Last == t.Last {
		return next
	}
	if t.Last > 0 {
		t.Last += segment.Adjacency(min(leap*(recovery-t.Recovery), uint64(segment.Nowhere-t.Last)/2))
	}
	t.Recovery = recovery
	return t.Rewire(wires)
}

func (t *Table) give(number *segment.Adjacency) {
	if *number == 0 && t.Last+1 < segment.Nowhere {
		t.Last++
		*number = t.Last
	}
}

// parallels groups the wires' indexes by neighbour and cost, in the order of each group's first.
func parallels(wires []plan.Wire) [][]int {
	groups, places := make([][]int, 0, len(wires)), map[[2]uint32]int{}
	for i, w := range wires {
		key := [2]uint32{uint32(w.Peer), w.Floor}
		at, known := places[key]
		if !known {
			at, places[key], groups = len(groups), len(groups), append(groups, nil)
		}
		groups[at] = append(groups[at], i)
	}
	return groups
}

// Ports returns those of a number, in order. There are none if it is not in use.
func (t Table) Ports(a segment.Adjacency) (ports []string) {
	for _, w := range t.Wires {
		if a != 0 && (w.Own == a || w.Bundle == a) {
			ports = append(ports, w.Port)
		}
	}
	return ports
}

// Record returns what the view keeps: Last, and each wire's two numbers, in two bytes each, and then any Recovery in eight.
// It is nil if all that follows from the wiring.
func (t Table) Record() []byte {
	record, wires := binary.BigEndian.AppendUint16(nil, uint16(t.Last)), make([]plan.Wire, len(t.Wires))
	for i, w := range t.Wires {
		record, wires[i] = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(record, uint16(w.Own)), uint16(w.Bundle)), w.Wire
	}
	if t.Recovery != 0 {
		return binary.BigEndian.AppendUint64(record, t.Recovery)
	}
	if first := (Table{}).Rewire(wires); first.Last == t.Last && slices.Equal(first.Wires, t.Wires) {
		return nil
	}
	return record
}

// Decode returns the numbers of a switch with some wiring, and a record that may be nil.
func Decode(wires []plan.Wire, record []byte) (Table, error) {
	if record == nil {
		return Table{}.Rewire(wires), nil
	}
	var recovery uint64
	if size := 2 + 4*len(wires); len(record) == size+8 {
		recovery = binary.BigEndian.Uint64(record[size:])
	} else if len(record) != size {
		return Table{}, errors.New("a switch's adjacency numbers do not fit its wiring")
	}
	at := func(i int) segment.Adjacency { return segment.Adjacency(binary.BigEndian.Uint16(record[2*i:])) }
	t := Table{make([]Wire, len(wires)), at(0), recovery}
	for i, w := range wires {
		t.Wires[i] = Wire{w, at(1 + 2*i), at(2 + 2*i)}
	}
	return t, nil
}
