// Package costs holds the cost of every planned link at one version.
//
// A Table is immutable and shares its unchanged pages with the tables before
// it, so a version costs only the pages that its block touched, and readers
// need no lock.
package costs

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/prefetch"
)

// Unusable is the cost of a link that may carry no route.
const Unusable uint32 = 0

// unvouched is the bit, above every cost, that marks a link whose two ends are absent.
const unvouched = 1 << 31

// Penalty is what an unvouched link weighs beyond its cost. It is more than any route costs, so the
// lightest route has the fewest unvouched links, and then the least cost.
const Penalty = 1 << 44

// A change copies a page, its book and, once for each version, the list of books.
const pageSize, bookPages = 64, 32

type (
	page [pageSize]uint32
	book [bookPages]*page
)

// Table maps each link id below Len to a cost. The zero Table has no links.
type Table struct {
	books []*book
	links int
}

// New returns a table of n links, all unusable.
func New(n int) Table {
	const bookSize = pageSize * bookPages
	empty := (*book)(slices.Repeat([]*page{new(page)}, bookPages))
	return Table{books: slices.Repeat([]*book{empty}, (n+bookSize-1)/bookSize), links: n}
}

// Len returns the number of links.
func (t Table) Len() int { return t.links }

func (t Table) page(link uint32) *page {
	return t.books[link/(pageSize*bookPages)][link/pageSize%bookPages]
}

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

func (t Table) entry(link uint32) uint32 { return t.page(link)[link%pageSize] }

// Edit starts a batch of changes. It leaves t as it is.
func (t Table) Edit() *Editor { return &Editor{base: t, next: t} }

// Editor gathers changes to a Table, copying each page at most once.
// It is not safe for concurrent use.
type Editor struct {
	base, next Table
	changed    bool
}

// At returns the cost of a link, with the changes so far.
func (e *Editor) At(link uint32) uint32 { return e.next.At(link) }

// Set changes the cost of a link.
func (e *Editor) Set(link, cost uint32) { e.put(link, e.next.entry(link)&unvouched|cost) }

// SetUnvouched says whether both ends of a link are absent. That outlasts changes of its cost.
func (e *Editor) SetUnvouched(link uint32, is bool) {
	entry := e.next.At(link)
	if is {
		entry |= unvouched
	}
	e.put(link, entry)
}

func (e *Editor) put(link, entry uint32) {
	if e.next.entry(link) == entry {
		return
	}
	if !e.changed {
		e.next.books, e.changed = slices.Clone(e.base.books), true
	}
	i := link / (pageSize * bookPages)
	if e.next.books[i] == e.base.books[i] {
		e.next.books[i] = new(*e.base.books[i])
	}
	p := &e.next.books[i][link/pageSize%bookPages]
	if *p == e.base.page(link) {
		*p = new(**p)
	}
	(*p)[link%pageSize] = entry
}

// Prefetch reads a link's cost ahead of setting it.
func (e *Editor) Prefetch(link uint32) { prefetch.Value(&e.next.page(link)[link%pageSize]) }

// Table returns the table with the changes so far. Later changes do not show in it.
func (e *Editor) Table() Table {
	e.base, e.changed = e.next, false
	return e.next
}
