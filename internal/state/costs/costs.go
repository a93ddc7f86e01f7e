// Package costs holds the cost of every planned link at one version.
//
// A Table is immutable and shares its memory with the tables before it, so a
// version costs only its changes, and readers need no lock.
package costs

import (
	"iter"
	"maps"

	"github.com/cairn-sdn/cairn/internal/mem/column"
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
type Table struct {
	entries column.Array[uint32]
	// avoided holds the links that count as unusable, whatever their entries say.
	avoided map[uint32]bool
}

// New returns a table of n links, all unusable.
func New(n int) Table {
	e := Table{}.Edit()
	e.entries.Grow(n)
	return e.Table()
}

// Len returns the number of links.
func (t Table) Len() int { return t.entries.Len() }

// At returns the cost of a link, or Unusable.
func (t Table) At(link uint32) uint32 { return t.entry(link) &^ unvouched }

// Unvouched reports whether a link is usable, but neither end has been heard within the limit of silence.
func (t Table) Unvouched(link uint32) bool { return t.entry(link) > unvouched }

// Weight returns what routes count for a link: its cost and any Penalty, or 0 if it is unusable.
func (t Table) Weight(link uint32) uint64 {
	entry := t.entry(link)
	if entry > unvouched {
		return uint64(entry-unvouched) + Penalty
	}
	return uint64(entry &^ unvouched)
}

func (t *Table) entry(link uint32) uint32 {
	entry := t.entries.At(link)
	if t.avoided != nil && t.avoided[link] {
		return entry & unvouched
	}
	return entry
}

// Prefetch asks for a link's cost ahead of reading it.
func (t *Table) Prefetch(link uint32) { t.entries.Prefetch(link) }

// PrefetchChange asks for the rest of it, some time after Prefetch.
func (t *Table) PrefetchChange(link uint32) { t.entries.PrefetchChange(link) }

// Avoiding returns a table in which some more links are unusable. Its cost follows their number.
func (t Table) Avoiding(links []uint32) Table {
	avoided := make(map[uint32]bool, len(t.avoided)+len(links))
	maps.Copy(avoided, t.avoided)
	for _, link := range links {
		avoided[link] = true
	}
	return Table{t.entries, avoided}
}

// Diff yields the links whose cost or vouching differs between two tables of one length, in no set order.
func Diff(a, b Table) iter.Seq[uint32] { return column.Diff(a.plain(), b.plain()) }

func (t Table) plain() column.Array[uint32] {
	if t.avoided == nil {
		return t.entries
	}
	return t.Edit().Table().entries
}

// Edit starts the next version, and leaves t as it is. A table's second editor has to copy it, so a
// reader uses Avoiding.
func (t Table) Edit() *Editor {
	e := &Editor{t.entries.Edit(spacing)}
	for link := range t.avoided {
		e.Set(link, Unusable)
	}
	return e
}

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
func (e *Editor) Table() Table { return Table{entries: e.entries.Finish()} }
