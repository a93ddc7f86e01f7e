package main

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/cairn-sdn/cairn/client"
)

// capacity is that of each link but the spare ones, in a run with bandwidths.
const capacity = 1000e6

// drawBandwidth is such that links fill up, and that some services fit nowhere.
func drawBandwidth(rng *rand.Rand) uint64 {
	return pick[uint64](rng, 0, 8e3, 100e6, 250e6, 400e6, 500e6, 500e6, 1000e6, 1001e6)
}

// bitsOf reads a rate such as 250M. It gives 0 for none.
func bitsOf(rate string) uint64 {
	bits, _ := strconv.ParseFloat(strings.NewReplacer("k", "e3", "M", "e6", "G", "e9").Replace(rate), 64)
	return uint64(bits)
}

// Load is what the controllers say is reserved on one direction of a link.
type Load struct {
	Link, From int
	Reserved   uint64
	Overbooked bool
}

func loadsOf(fullest []*client.LinkLoad) (loads []Load) {
	for _, l := range fullest {
		loads = append(loads, Load{number(l.FromPort), number(l.From), l.Reserved, l.Overbooked})
	}
	return loads
}

// booked sums, for each direction of a link, the policers of the services whose rules lead over it.
func booked(all []Carried, counts func(Carried) bool) map[way]uint64 {
	sums := map[way]uint64{}
	for _, c := range all {
		for hop, used := range c.Walk.Used {
			for _, link := range used {
				if counts(c) && c.Walk.Rate > 0 && !isSpare(link) {
					sums[way{link, c.Walk.Path[hop]}] += c.Walk.Rate
				}
			}
		}
	}
	return sums
}

// roomy returns the network without the links on which a service may lack room. Like the manual's search, it avoids a link both ways.
// A path may cross one link once for each waypoint, and once more.
func (r *Record) roomy(s State, c Carried, waypoints int) State {
	others := booked(r.Carried, func(o Carried) bool { return o.Name != c.Name })
	s.Links = maps.Clone(s.Links)
	for i, l := range r.Links {
		if c.Bandwidth > 0 && !isSpare(i) && max(others[way{i, l.Ends[0]}], others[way{i, l.Ends[1]}])+c.Bandwidth*uint64(waypoints+1) > capacity {
			delete(s.Links, i)
		}
	}
	return s
}

func (v *verdict) bandwidths() {
	sums := booked(v.Carried, func(c Carried) bool { return c.Walk.Delivered })
	for w, sum := range sums {
		v.expect("P233 in the end no link is overbooked", sum <= capacity, "link %d has %d from s%d", w.link, sum, w.from)
		i := slices.IndexFunc(v.Loads, func(l Load) bool { return (way{l.Link, l.From}) == w })
		v.expect("P234 the fullest links are as the rules have them", i >= 0 && v.Loads[i].Reserved == sum && v.Loads[i].Overbooked == (sum > capacity), "link %d has %d from s%d, against %+v", w.link, sum, w.from, v.Loads[max(i, 0):i+1])
	}
	for _, l := range v.Loads {
		v.expect("P234 the fullest links are as the rules have them", l.Reserved == sums[way{l.Link, l.From}], "%+v, against %d", l, sums[way{l.Link, l.From}])
	}
}
