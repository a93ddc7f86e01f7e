package reporter

import (
	"cmp"
	"math"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/fact"
)

// price is a link's cost, and when it was chosen. Either end may be told of one, so the two ends
// need an order: the later choice holds, and of two at once the dearer.
type price struct {
	cost uint32
	// set is in microseconds since 1970.
	set int64
}

func (p price) compare(o price) int {
	return cmp.Or(cmp.Compare(p.set, o.set), cmp.Compare(p.cost, o.cost))
}

// repriced reports whether the driver has given a cost that is yet to be offered.
func (p *port) repriced() bool { return p.own.compare(p.price) > 0 }

// takePrice makes the driver's cost the link's, if it is the later, as of the statement with counter n.
func (p *port) takePrice(n uint64) {
	if p.repriced() {
		p.price = p.own
	}
	for i := range p.waiting {
		if p.waiting[i].n == unnumbered {
			p.waiting[i].n = n
		}
	}
}

// pricedByAnother reports whether the link's cost came from another switch or boot than this end's. A
// driver lists its cost anew at each start, and may then have a lower one or none.
func (p *port) pricedByAnother(e fact.End) bool {
	e.N = 0
	return p.price.compare(p.own) > 0 && e != p.pricedBy
}

// adoptPrice takes the cost in a neighbour's offer.
func (p *port) adoptPrice(theirs price, from fact.End) {
	from.N = 0
	p.price, p.pricedBy = theirs, from
}

// forgetPrice drops a cost that came from the neighbour.
func (p *port) forgetPrice() {
	p.price = p.own
	p.takePrice(p.n + 1)
}

// tell takes a cost from the driver, and reports whether it calls for a new offer.
func (p *port) tell(now time.Time, state Port) bool {
	told := price{state.Cost, state.CostSet.UnixMicro()}
	if state.CostSet.IsZero() {
		// The newest choice must hold even if the other end's clock is ahead.
		told.set = max(now.UnixMicro(), min(p.price.set, math.MaxInt64-1)+1)
	}
	if told == p.told {
		return false
	}
	own := told
	if p.told.cost != 0 && told.set <= p.own.set {
		own.set = p.own.set + 1 // The driver's calls are in order, whatever their dates.
	}
	p.told, p.own = told, own
	return p.repriced()
}
