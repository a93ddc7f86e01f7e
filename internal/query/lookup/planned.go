package lookup

import (
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Planned adds to a link's description what the plan keeps apart from the wiring: its ducts and its capacity.
func Planned(info *pb.LinkInfo, p *plan.Plan, id uint32) {
	info.Ducts, info.Capacity = string(p.Ducts(p.Link(id))), uint64(p.Capacity(id))
}

// plannedLink is one of an answer, whose ducts and capacity are yet to be read.
type plannedLink struct {
	plan.Link
	info *pb.LinkInfo
}

// Detail says how much of that a lookup reads. Both ends of a proof must choose the same.
type Detail uint8

const (
	// Bare reads neither.
	Bare Detail = iota
	// Ducts reads no capacities.
	Ducts
	// Provable reads the capacities too, once the version's rules say that every controller can prove them.
	Provable
	// Full is for an answer that needs no proof.
	Full
)

// DetailOf returns what a request asks to have proved.
func DetailOf(req *pb.ProveRequest) Detail {
	switch {
	case !req.Ducts:
		return Bare
	case !req.Capacities:
		return Ducts
	}
	return Provable
}

// Detailed completes the planned links that a lookup finds.
func Detailed[T any](lookup Lookup[Result[T]], detail Detail) Lookup[Result[T]] {
	return func(now int64) fact.Query[Result[T]] {
		return func(r *fact.Reader) Result[T] {
			found := lookup(now)(r)
			if detail == Bare || len(found.planned) == 0 {
				return found
			}
			if found.rules < evidence.Rules4 {
				r.MayEndHere()
			}
			for _, l := range found.planned {
				l.info.Ducts = r.Ducts(l.Link)
				if detail == Full || detail == Provable && found.rules >= evidence.Rules5 {
					l.info.Capacity = uint64(r.Capacity(l.Link))
				}
			}
			return found
		}
	}
}
