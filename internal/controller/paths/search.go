package paths

import (
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// maxReached bounds the switches that one search for a backup comes to.
const maxReached = 8192

// flood is the memory of a search from both ends. That soon fails when either is in a small part of the network, as is usual.
type flood struct {
	marks     []mark
	serial    uint32
	frontiers [3][]ident.Switch
}

// mark says that a search reached a switch by a link, from the end that its serial's last bit names.
type mark struct{ serial, link uint32 }

var floods = sync.Pool{New: func() any { return new(flood) }}

// fewestHops returns the links of a way between two switches that takes only those allowed, or nil.
func (x *index) fewestHops(from, to ident.Switch, allowed func(link uint32) bool) []uint32 {
	f := floods.Get().(*flood)
	defer floods.Put(f)
	if f.serial += 2; len(f.marks) < len(x.stations) || f.serial == 0 {
		f.marks, f.serial = make([]mark, len(x.stations)), 2
	}
	ends := [2]ident.Switch{from, to}
	for side, sw := range ends {
		f.marks[sw], f.frontiers[side] = mark{serial: f.serial + uint32(side)}, append(f.frontiers[side][:0], sw)
	}
	back := func(sw, end ident.Switch) (links []uint32) {
		for ; sw != end; sw = x.across(f.marks[sw].link, sw) {
			links = append(links, f.marks[sw].link)
		}
		return links
	}
	for reached := 0; from != to && reached < maxReached && len(f.frontiers[0]) > 0 && len(f.frontiers[1]) > 0; {
		side := 0
		if len(f.frontiers[1]) < len(f.frontiers[0]) {
			side = 1
		}
		own, next := f.serial+uint32(side), f.frontiers[2][:0]
		for _, sw := range f.frontiers[side] {
			for _, link := range x.plan.LinksOf(sw) {
				peer := x.across(link, sw)
				if x.going[link] == never || f.marks[peer].serial == own || !allowed(link) {
					continue
				}
				if f.marks[peer].serial == own^1 {
					met := [2]ident.Switch{sw, peer}
					first := back(met[side], from)
					slices.Reverse(first)
					return slices.Concat(first, []uint32{link}, back(met[1-side], to))
				}
				f.marks[peer], next = mark{own, link}, append(next, peer)
			}
		}
		f.frontiers[side], f.frontiers[2], reached = next, f.frontiers[side], reached+len(next)
	}
	return nil
}
