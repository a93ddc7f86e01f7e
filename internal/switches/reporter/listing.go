package reporter

import (
	"iter"
	"slices"
	"strings"
	"time"
)

// Listing is a switch's whole flow table. Making one of a large table is slow, and needs no Machine.
type Listing struct{ flows []Flow }

// NewListing reads a table. The flows go in falling order of their keys, so that a walk meets them in rising order.
func NewListing(flows iter.Seq[Flow]) Listing {
	return Listing{slices.SortedFunc(flows, func(a, b Flow) int { return strings.Compare(b.key, a.key) })}
}

// listing is the machine's progress with the driver's listings. It asks for one, takes it in a part at a
// time, and then removes the flows that it lacked.
type listing struct {
	// number counts those that have been asked for, and taken those that are in whole.
	number, taken uint32
	// wanted says that another is to be asked for.
	wanted bool
	stage  listingStage
	// overtaken has the keys of the flows that the driver has told of since it was asked.
	overtaken map[string]bool
	// rest is the flows to take in, and unswept counts the entries that the listing may have lacked.
	rest    []Flow
	unswept int
}

type listingStage uint8

const (
	notListing listingStage = iota
	awaitingListing
	takingListing
	sweeping
)

func (l *listing) busy() bool { return l.wanted || l.stage != notListing }

// complete reports whether the machine knows the switch's whole table.
func (l *listing) complete() bool { return l.taken > 0 }

// lastWanted returns the number of the listing that will meet every wish so far.
func (l *listing) lastWanted() uint32 {
	if l.wanted {
		return l.number + 1
	}
	return l.number
}

func (l *listing) overtake(f Flow) {
	if l.overtaken != nil {
		l.overtaken[f.key] = true
	}
}

// ListFlows takes the flows that Effects.ListFlows asked for. Any change that was told since then counts as newer.
func (m *Machine) ListFlows(flows Listing) {
	m.flows.listing.stage, m.flows.listing.rest = takingListing, flows.flows
}

// tickListing does a bounded part of the work, and returns when to call it again.
func (t *flowTable) tickListing() time.Time {
	l := &t.listing
	if l.stage == takingListing {
		n := min(len(l.rest), flowsPerFlush)
		for _, f := range l.rest[:n] {
			// The view may have all of the first listing already, and the survey will tell.
			if !l.overtaken[f.key] && t.keep(f) && l.complete() {
				t.enqueue(f, false, 0)
			}
		}
		if l.rest = l.rest[n:]; len(l.rest) == 0 {
			l.stage, l.rest, l.overtaken, l.unswept = sweeping, nil, nil, t.entries.Len()
		}
	}
	if l.stage == sweeping && t.walk(&l.unswept, t.sweep) {
		l.stage, l.taken = notListing, l.number
	}
	if l.stage == notListing && l.wanted {
		l.number++
		l.stage, l.wanted, l.overtaken, t.out.ListFlows = awaitingListing, false, map[string]bool{}, true
	}
	if l.stage == takingListing || l.stage == sweeping {
		return t.now
	}
	return time.Time{}
}

func (t *flowTable) sweep(e flowEntry) {
	if e.listed != t.listing.number {
		t.remove(e.Flow, 0)
	}
}
