// Package costs holds the cost of every planned link at one version.
//
// A Table is immutable and shares its memory with the tables before it, so a
// version costs only its changes, and readers need no lock.
package costs

import (
	"iter"

	"github.com/cairn-sdn/cairn/internal/column"
)

// Unusable is the cost of a link that may carry no route.
const Unusable uint32 = 0

// unvouched is the bit, above every cost, that marks a link whose two ends are absent.
const unvouched = 1 << 31

// Penalty is what an unvouched link weighs beyond its cost. It is more than any route costs, so the
// lightest route has the fewest unvouched links, and then the least cost.
const Penalty = 1 << 44

// spacing keeps all but a few links out of the log of changes, where a search needs a second read.
const spacing = 8

// Table maps each link id below Len to a cost. The zero Table has no links.
type Table struct{ entries column.Array[uint32] }

// New returns a table of n links, all unusable.
func New(n int) Table {
	e := Table{}.Edit()
	e.entries.Grow(n)
	return e.Table()
}

// Len returns the number of links.
func (t Table) Len() int { return t.entries.Len() }

// At returns the cost of a link, or Unusable.
func (t Table) At(link uint32) uint32 { return t.entries.At(link) &^ unvouched }

// Unvouched reports whether a link is usable, but neither end has been heard within the limit of silence.
func (t Table) Unvouched(link uint32) bool { return t.entries.At(link) > unvouched }

// Weight returns what routes count for a link: its cost and any Penalty, or 0 if it is unusable.
func (t Table) Weight(link uint32) uint64 {
	entry := t.entries.At(link)
	if entry > unvouched {
		return uint64(entry-unvouched) + Penalty
	}
	return uint64(entry &^ unvouched)
}

// Diff yields the links whose cost or vouching differs between two tables of one length, in no set order.
func Diff(a, b Table) iter.Seq[uint32] { return column.Diff(a.entries, b.entries) }

// Edit starts a batch of changes. It leaves t as it is.
func (t Table) Edit() *Editor { return &Editor{t.entries.Edit(spacing)} }

// Editor gathers changes to a Table. It is not safe for concurrent use.
type Editor struct{ entries column.Editor[uint32] }

// At returns the cost of a link, with the changes so far.
func (e *Editor) At(link uint32) uint32 { return e.entries.At(link) &^ unvouched }

// Set changes the cost of a link.
func (e *Editor) Set(link, cost uint32) { e.put(link, e.entries.At(link)&unvouched|cost) }

// SetUnvouched says whether both ends of a link are absent. That outlasts changes of its cost.
func (e *Editor) SetUnvouched(link uint32, is bool) {
	entry := e.At(link)
	if is {
		entry |= unvouched
	}
	e.put(link, entry)
}

func (e *Editor) put(link, entry uint32) {
	if e.entries.At(link) != entry {
		e.entries.Set(link, entry)
	}
}

// Prefetch asks for a link's cost ahead of setting it.
func (e *Editor) Prefetch(link uint32) { e.entries.Prefetch(link) }

// Table returns the table with the changes so far. Later changes do not show in it.
func (e *Editor) Table() Table { return Table{e.entries.Finish()} }
