package route

import "math/bits"

// doubts has a bit for each arc along an avoided link, whose bound is therefore not its weight. Arcs share bits, so that
// its size follows the number of those links. Its length is a power of two, or 0.
type doubts []uint64

// with returns d and the arcs along some more links.
func (d doubts) with(g *Graph, links []uint32) doubts {
	more := make(doubts, max(len(d), 1<<bits.Len(uint(len(links)))))
	for i := 0; len(d) > 0 && i < len(more); i += len(d) {
		copy(more[i:], d)
	}
	for _, link := range links {
		for _, arc := range g.arcsAlong[link] {
			more[int(arc/64)&(len(more)-1)] |= 1 << (arc % 64)
		}
	}
	return more
}

func (d doubts) has(arc uint32) bool {
	return len(d) > 0 && d[int(arc/64)&(len(d)-1)]>>(arc%64)&1 != 0
}
