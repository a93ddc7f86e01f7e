package view

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
)

// The hold-downs list each port that has one, in order of its end. A hold-down stays listed when it has ended, until
// the port's record changes, so the list depends on the tree alone and time costs no work.

func holdDownsFrom(time int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(time)) }

// holdDownKey returns nil if the port has no hold-down.
func holdDownKey(p *fact.Port) []byte {
	until := p.Flaps.Until()
	if until == 0 {
		return nil
	}
	return append(binary.BigEndian.AppendUint32(holdDownsFrom(until), uint32(p.Switch)), p.Name...)
}

// moveHoldDown follows a port's record from one statement to the next.
func (ed *Editor) moveHoldDown(old, next *fact.Port) {
	if key := holdDownKey(old); key != nil {
		ed.holdDowns.Delete(key)
	}
	if key := holdDownKey(next); key != nil {
		ed.holdDowns.Put(key, []byte{})
	}
}

func heldPort(key []byte) (ident.Switch, string) {
	return ident.Switch(binary.BigEndian.Uint32(key[8:])), string(key[12:])
}

func (v *View) heldLink(key []byte) (uint32, bool) { return v.plan.LinkAt(heldPort(key)) }

// heldDown yields the planned link at each port whose hold-down is in a range.
func (v *View) heldDown(r merkle.Range) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for key := range v.linked().holdDowns.Scan(r) {
			if link, planned := v.heldLink(key); planned && !yield(link) {
				return
			}
		}
	}
}

// IsUnsteady reports whether a planned link has flapped or lost packets so lately that paths should keep
// off it while there is another way. Costs and routes take no notice.
func (v *View) IsUnsteady(link uint32) bool {
	if v.linked().holdDowns.Len() == 0 {
		return false
	}
	l := v.Link(link)
	return l.UnsteadyUntil() > v.time
}

// Unsteady lists the unsteady links in order. Its cost follows their number.
func (v *View) Unsteady() []uint32 {
	return slices.Compact(slices.Sorted(v.heldDown(merkle.Range{From: holdDownsFrom(v.time + 1)})))
}

// UnsteadyChanges yields each link that may be unsteady in only one of v and another view of the same wiring,
// perhaps more than once. Its cost follows the changes.
func (v *View) UnsteadyChanges(other *View) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for c := range merkle.Diff(other.linked().holdDowns, v.linked().holdDowns, merkle.Range{}) {
			if link, planned := v.heldLink(c.Key); planned && !yield(link) {
				return
			}
		}
		v.heldDown(v.endingBy(other.time))(yield)
	}
}

func (v *View) endingBy(other int64) merkle.Range {
	return merkle.Range{From: holdDownsFrom(min(v.time, other) + 1), To: holdDownsFrom(max(v.time, other) + 1)}
}

// HoldDownsEnding yields the ports whose hold-downs end between the view's time and another.
func (v *View) HoldDownsEnding(other int64) iter.Seq[fact.Port] {
	return func(yield func(fact.Port) bool) {
		for key := range v.linked().holdDowns.Scan(v.endingBy(other)) {
			if !yield(v.Port(heldPort(key))) {
				return
			}
		}
	}
}
