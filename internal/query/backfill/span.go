// Package backfill fetches old blocks that an archive or a controller lacks, from whoever has them. Blocks prove
// themselves, so no source is trusted, and it does not matter how late one turns up.
package backfill

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

// Endless is the Last of a span that has no end.
const Endless = math.MaxUint64

// Span is the blocks of an epoch after one height and up to another.
type Span struct{ Epoch, After, Last uint64 }

// Only returns the span of one block.
func Only(p durable.Place) Span { return Span{p.Epoch, p.Height - 1, p.Height} }

// Start returns the place that the span follows.
func (s Span) Start() durable.Place { return durable.Place{Epoch: s.Epoch, Height: s.After} }

// End returns the place of its last block.
func (s Span) End() durable.Place { return durable.Place{Epoch: s.Epoch, Height: s.Last} }

// Spans is a set of blocks. Its spans are in order, and none is empty or touches another.
type Spans []Span

// Union returns the blocks that are in any of the spans.
func Union(spans ...Span) (all Spans) {
	spans = slices.Clone(spans)
	slices.SortFunc(spans, func(a, b Span) int { return a.Start().Compare(b.Start()) })
	for _, s := range spans {
		if n := len(all) - 1; n >= 0 && all[n].Epoch == s.Epoch && s.After <= all[n].Last {
			all[n].Last = max(all[n].Last, s.Last)
		} else if s.After < s.Last {
			all = append(all, s)
		}
	}
	return all
}

// From returns the spans from the first that has a block after a place.
func (s Spans) From(at durable.Place) Spans {
	return s[sort.Search(len(s), func(i int) bool { return s[i].End().Compare(at) > 0 }):]
}

// Overlaps reports whether the set has any block of a span.
func (s Spans) Overlaps(o Span) bool {
	rest := s.From(o.Start())
	return len(rest) > 0 && rest[0].Epoch == o.Epoch && rest[0].After < o.Last
}

// Minus returns the blocks that are not in the other set.
func (s Spans) Minus(other Spans) (rest Spans) {
	for _, span := range s {
		for _, o := range other.From(span.Start()) {
			if o.Epoch != span.Epoch || o.After >= span.Last {
				break
			}
			if o.After > span.After {
				rest = append(rest, Span{span.Epoch, span.After, o.After})
			}
			span.After = o.Last
		}
		if span.After < span.Last {
			rest = append(rest, span)
		}
	}
	return rest
}

// Between returns the blocks after one place and up to another.
func (s Spans) Between(after, last durable.Place) (part Spans) {
	for _, span := range s.From(after) {
		if span.Epoch == after.Epoch {
			span.After = max(span.After, after.Height)
		}
		if span.Epoch == last.Epoch {
			span.Last = min(span.Last, last.Height)
		}
		if span.Epoch <= last.Epoch && span.After < span.Last {
			part = append(part, span)
		}
	}
	return part
}

// Blocks counts the blocks. No span may be endless.
func (s Spans) Blocks() (n uint64) {
	for _, span := range s {
		n += span.Last - span.After
	}
	return n
}

// Places yields each block's place, in order. No span may be endless.
func (s Spans) Places() iter.Seq[durable.Place] {
	return func(yield func(durable.Place) bool) {
		for _, span := range s {
			for height := span.After; height < span.Last; height++ {
				if !yield(durable.Place{Epoch: span.Epoch, Height: height + 1}) {
					return
				}
			}
		}
	}
}

// History returns the Extents, and the blocks that recoveries folded in.
func History(l *cert.Lineage) Spans {
	spans := Extents(l)
	for _, r := range Recoveries(l) {
		spans = append(spans, r.Folded)
	}
	return Union(spans...)
}

// Extents returns the blocks that make up a cluster's history, and those that are yet to come. Only these can be
// a gap. What a recovery gave up is not among them, nor are the numbers that it passed over.
func Extents(l *cert.Lineage) Spans {
	epochs := epochsOf(l)
	spans := make([]Span, len(epochs))
	for i, epoch := range epochs {
		if spans[i] = (Span{Epoch: epoch, Last: l.LastKept(epoch)}); i > 0 {
			spans[i].After = l.AnchorOf(epoch).Height
			spans[i-1].Last = min(spans[i-1].Last, spans[i].After)
		}
	}
	return Union(spans...)
}

// Coarsen returns a set that has all of these blocks in at most n spans, and one more for each later epoch. It closes the
// shortest stretches between them.
func (s Spans) Coarsen(n int) Spans {
	var between []Span
	for i := 1; i < len(s); i++ {
		if s[i].Epoch == s[i-1].Epoch {
			between = append(between, Span{s[i].Epoch, s[i-1].Last, s[i].After})
		}
	}
	slices.SortStableFunc(between, func(a, b Span) int { return cmp.Compare(a.Last-a.After, b.Last-b.After) })
	return Union(slices.Concat(s, between[:max(0, len(between)+1-n)])...)
}
