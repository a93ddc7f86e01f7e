package lookup

import (
	"bytes"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Ductless is some planned links of an answer, whose ducts are in records of their own.
type Ductless []plannedLink

type plannedLink struct {
	plan.Link
	info *pb.LinkInfo
}

// WithDucts also reads the ducts of the links that a lookup finds. A server of the seventh release ends its proof before
// them, and the result then stays Ductless.
func WithDucts[T any](lookup Lookup[Result[T]]) Lookup[Result[T]] {
	return func(now int64) fact.Query[Result[T]] {
		return func(r *fact.Reader) Result[T] {
			found := lookup(now)(r)
			if r.Spent() {
				return found
			}
			for _, l := range found.Ductless {
				l.info.Ducts = r.Ducts(l.Link)
			}
			found.Ductless = nil
			return found
		}
	}
}

// Fill reads the ducts by a scan of the same version.
func (d Ductless) Fill(scan func([]merkle.Range) ([]merkle.Entry, error)) error {
	if len(d) == 0 {
		return nil
	}
	ranges, byKey := make([]merkle.Range, len(d)), map[string]*pb.LinkInfo{}
	for i, l := range d {
		key := fact.PlanKey(plan.DuctsKey(l.Link))
		ranges[i], byKey[string(key)] = merkle.Range{From: key, To: append(slices.Clip(key), 0)}, l.info
	}
	slices.SortFunc(ranges, func(a, b merkle.Range) int { return bytes.Compare(a.From, b.From) })
	entries, err := scan(ranges)
	for _, e := range entries {
		byKey[string(e.Key)].Ducts = string(e.Value)
	}
	return err
}
