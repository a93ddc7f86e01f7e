package lookup

import (
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// plannedLink is one of an answer. Its ducts are in a record of their own.
type plannedLink struct {
	plan.Link
	info *pb.LinkInfo
}

// WithDucts also reads the ducts of the links that a lookup finds.
func WithDucts[T any](lookup Lookup[Result[T]]) Lookup[Result[T]] {
	return func(now int64) fact.Query[Result[T]] {
		return func(r *fact.Reader) Result[T] {
			found := lookup(now)(r)
			for _, l := range found.ductless {
				l.info.Ducts = r.Ducts(l.Link)
			}
			return found
		}
	}
}
