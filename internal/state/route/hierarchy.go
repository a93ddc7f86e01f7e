package route

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/internal/state/costs"
)

// weights are those of a contraction's shortcuts under one table of costs. They are exact, so unlike the bounds of a search
// they do not weaken in a storm. They never change, and share most of their memory with those that they were derived from.
type weights struct {
	*contraction
	// The table is whole, less the links avoided.
	whole   costs.Table
	avoided []uint32
	version uint64
	books   []*book
}

// A page has the spans of so many ranks, and a book so many pages. Each is copied when it is first written.
const ranksPerPage, pagesPerBook = 16, 16

type book [pagesPerBook][]span

// span describes the lightest paths between the ends of a shortcut that pass only lower ranks.
type span struct {
	weight int64
	// up is the lowest link by which one of them leaves the lower end, and down the same for the higher.
	up, down uint32
}

// join returns the way down one shortcut and up another from the same rank.
func (s span) join(o span) span { return span{s.weight + o.weight, s.down, o.down} }

// or returns what the paths of two spans give together.
func (s span) or(o span) span {
	switch {
	case s.weight < o.weight:
		return s
	case o.weight < s.weight:
		return o
	}
	return span{s.weight, min(s.up, o.up), min(s.down, o.down)}
}

// unlit returns the weights with no usable link.
func unlit(c *contraction) *weights {
	w := &weights{contraction: c, whole: costs.New(len(c.graph.arcsAlong))}
	var none []span
	for page := uint32(0); page*ranksPerPage < c.graph.size(); page++ {
		if page%pagesPerBook == 0 {
			w.books = append(w.books, new(book))
		}
		size := int(c.firstUp[min((page+1)*ranksPerPage, c.graph.size())] - c.firstUp[page*ranksPerPage])
		if size > len(none) {
			none = slices.Repeat([]span{{weight: unreached}}, 2*size)
		}
		*w.page(page) = none[:size]
	}
	return w
}

func (w *weights) page(page uint32) *[]span { return &w.books[page/pagesPerBook][page%pagesPerBook] }

// spans returns those of the shortcuts up from a rank, and perhaps more.
func (w *weights) spans(v uint32) []span {
	return (*w.page(v / ranksPerPage))[w.firstUp[v]-w.firstUp[v-v%ranksPerPage]:]
}

// derive returns a router's weights, at a price that follows what differs. Of the avoided links, only those that are listed may.
func (w *weights) derive(r *Router, listed []uint32) *weights {
	next := &weights{w.contraction, r.whole.costs, r.avoided, r.whole.version, slices.Clone(w.books)}
	d := w.take()
	defer w.put(d)
	for _, link := range slices.AppendSeq(slices.Clip(listed), costs.Diff(w.whole, next.whole)) {
		d.spoil(w.lowEnd[link])
	}
	copied := ^uint32(0)
	for word := range d.stale {
		for ; d.stale[word] != 0; d.stale[word] &= d.stale[word] - 1 {
			v := uint32(64*word + bits.TrailingZeros64(d.stale[word]))
			was, is := next.spans(v), next.weigh(v, r.costs, d)
			if slices.Equal(is, was[:len(is)]) {
				continue
			}
			for i, u := range w.heads(v) {
				if !d.spoiled(u) && w.sways(u, w.heads(v)[i+1:], was[i:], is[i:]) {
					d.spoil(u)
				}
			}
			if page := v / ranksPerPage; page != copied {
				if i := page / pagesPerBook; next.books[i] == w.books[i] {
					next.books[i] = new(*w.books[i])
				}
				*next.page(page), copied = slices.Clone(*w.page(page)), page
			}
			copy(next.spans(v), is)
		}
	}
	return next
}

// sways reports whether a change of the spans up from some rank may change those from u, one of its heads, to its higher heads.
// It does if the way round by that rank has become the best, or has been and is no longer. The spans begin with the one to u.
func (w *weights) sways(u uint32, higher []uint32, was, is []span) bool {
	heads, spans, at := w.heads(u), w.spans(u), 0
	for i, head := range higher {
		before, now := was[0].join(was[i+1]), is[0].join(is[i+1])
		if before == now {
			continue
		}
		for heads[at] != head {
			at++
		}
		if s := spans[at]; s.or(now) != s || before.weight == s.weight && (before.up == s.up || before.down == s.down) {
			return true
		}
	}
	return false
}

// weigh works out the shortcuts up from a rank, given those of the ranks below. The result is d's scratch.
func (w *weights) weigh(v uint32, table costs.Table, d *descent) []span {
	spans, place := d.spans[:0], d.place
	for i, u := range w.heads(v) {
		direct := span{weight: unreached}
		if arc := w.along[w.firstUp[v]+uint32(i)]; arc != noArc {
			weight, link := w.graph.lightest(arc, table)
			direct = span{weight, link, link}
		}
		spans, place[u] = append(spans, direct), uint32(i)
	}
	for _, b := range w.below[w.firstBelow[v]:w.firstBelow[v+1]] {
		heads := w.head[b.shortcut+1 : w.firstUp[b.from+1]]
		sides := w.spans(b.from)[b.shortcut-w.firstUp[b.from]:]
		near, others := sides[0], sides[1:][:len(heads)]
		for i, u := range heads {
			if s, round := &spans[place[u]], near.join(others[i]); round.weight <= s.weight {
				*s = s.or(round)
			}
		}
	}
	d.spans = spans
	return spans
}

// recentWeights are what the weights of a graph's versions are derived from: the newest's, and those of a reader far in the past.
type recentWeights struct{ newest, past atomic.Pointer[weights] }

// of returns the weights of a router that avoids nothing, or nil if its graph is not thin.
func (rw *recentWeights) of(r *Router) *weights {
	const nearby = 64
	c := r.graph.thin()
	if c == nil {
		return nil
	}
	apart := func(w *weights) uint64 { return max(w.version, r.version) - min(w.version, r.version) }
	from := rw.newest.Load()
	if from == nil {
		from = unlit(c)
	} else if past := rw.past.Load(); past != nil && apart(past) < apart(from) {
		from = past
	}
	w := from.derive(r, nil)
	if newest := rw.newest.Load(); newest == nil || r.version >= newest.version {
		rw.newest.Store(w)
	} else if apart(newest) > nearby {
		rw.past.Store(w)
	}
	return w
}

// Hierarchy speeds up the routes of a caller that asks about one version after another, and much about each. That makes weights
// worth their price on more graphs than the thin ones. Its zero value is ready for use.
type Hierarchy struct{ last atomic.Pointer[weights] }

// Follow returns a router that answers as r.Avoiding(nil, avoided) does.
func (h *Hierarchy) Follow(r *Router, avoided []uint32) *Router {
	f := r.without(avoided)
	f.followed, f.weights = true, sync.OnceValue(func() *weights {
		c, from := r.graph.contracted(), h.last.Load()
		if c == nil || len(avoided) == 0 && r.weights() != nil {
			h.last.Store(nil)
			return r.weights()
		}
		if from == nil || from.contraction != c {
			if from = r.weights(); from == nil {
				from = unlit(c)
			}
		}
		w := from.derive(f, eitherNotBoth(from.avoided, f.avoided))
		h.last.Store(w)
		return w
	})
	return f
}

// eitherNotBoth takes two sorted sets.
func eitherNotBoth(a, b []uint32) (odd []uint32) {
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0] < b[0]:
			odd, a = append(odd, a[0]), a[1:]
		case b[0] < a[0]:
			odd, b = append(odd, b[0]), b[1:]
		default:
			a, b = a[1:], b[1:]
		}
	}
	return slices.Concat(odd, a, b)
}
