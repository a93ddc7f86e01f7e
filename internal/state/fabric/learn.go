package fabric

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// Learn takes in the entries of a switch, for a reader whose view has no flows. They have no dates, and the rules are left to the reader.
// Once it has learnt every switch's, any number of goroutines may read the fabric.
func (f *Fabric) Learn(sw ident.Switch, entries []segment.Entry) {
	const someDate = 1
	f.node(sw)
	for _, e := range entries {
		f.note(sw, itemOf(e), someDate, true)
	}
	f.rejudge(f.plan.LinksOf(sw))
}

// Cut supposes that a planned link is down, until either of its switches is learnt.
func (f *Fabric) Cut(id uint32) {
	l := f.plan.Link(id)
	for _, sw := range [...]ident.Switch{l.A, l.B} {
		numbers := f.Numbers(sw, id)
		for _, a := range [...]segment.Adjacency{numbers.Own, numbers.Bundle} {
			if i := f.hopAt(sw, a); i >= 0 {
				f.hops[i].state = unread
			}
		}
	}
	f.links[id].state = Down
}
