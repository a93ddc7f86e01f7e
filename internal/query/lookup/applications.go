package lookup

import (
	"fmt"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// UnknownApplication returns the error for a name or key that has no grant.
func UnknownApplication(nameOrKey string) error {
	return fmt.Errorf("%w: the plan has no grant for %.80q", ErrNotFound, nameOrKey)
}

// Application looks up an application by its name, or by the text of its newest public key.
func Application(nameOrKey string) Lookup[Result[*pb.ApplicationInfo]] {
	return Timeless(func(r *fact.Reader) Result[*pb.ApplicationInfo] {
		head, g := r.Head(), grantOf(r, nameOrKey)
		if head == nil || g == nil {
			return Result[*pb.ApplicationInfo]{Err: UnknownApplication(nameOrKey)}
		}
		cluster := head.Roster.Cluster
		return Result[*pb.ApplicationInfo]{Value: &pb.ApplicationInfo{
			Name: g.Name, Id: uint32(g.ID), Cluster: cluster[:], Generation: g.Generation, Revoked: g.Revoked,
			NextNumber: r.Writer(head, g.ID).Position + 1, Terms: plan.Terms(g.Wire()), Rate: uint32(g.Quota.Rate),
		}}
	})
}

func grantOf(r *fact.Reader, nameOrKey string) *plan.Grant {
	if netfile.CheckName(nameOrKey) == nil {
		return r.Grant(nameOrKey)
	}
	if key, err := keys.ParsePublic[keys.Application](nameOrKey); err == nil {
		for _, g := range r.Grants() {
			if g.Key(g.Generation).Public() == key {
				return g
			}
		}
	}
	return nil
}

// Written asks what came of the write with a number, whose entry has that hash. It gives nil if the view has no write with that number.
func Written(app ident.Application, number uint64, entry ident.Hash) fact.Query[*pb.WriteResponse] {
	return func(r *fact.Reader) *pb.WriteResponse { return outcomeOf(r, app, number, entry).WriteResponse }
}

// Outcome is what came of a write. It has no response if the view has no write with that number.
type Outcome struct {
	*pb.WriteResponse
	// Taker is the hash of the entry that has the number, or zero if that did nothing for being out of its order.
	Taker ident.Hash
}

func outcomeOf(r *fact.Reader, app ident.Application, number uint64, entry ident.Hash) Outcome {
	switch o, saved := r.Outcome(app, number); {
	case !saved:
		return Outcome{}
	case o.Entry != entry:
		return Outcome{&pb.WriteResponse{Superseded: true, NextNumber: r.Writer(r.Head(), app).Position + 1}, o.Entry}
	default:
		return Outcome{&pb.WriteResponse{NextNumber: number + 1, Result: o.Result, Operation: uint32(o.Operation), Reason: o.Reason}, o.Entry}
	}
}

// MaxWritesTogether bounds the writes in one call.
const MaxWritesTogether = 32

// WrittenFrom is Written for one key's writes with consecutive numbers. It gives nil unless the fate of all is known.
// If the key was withdrawn after some were saved, it has no response for each of the rest.
func WrittenFrom(signer *pb.ApplicationInfo, first uint64, entries []ident.Hash) fact.Query[[]Outcome] {
	return func(r *fact.Reader) (outcomes []Outcome) {
		app := ident.Application(signer.Id)
		barred := func(number uint64) bool {
			head, g := r.Head(), r.Grant(signer.Name)
			return head != nil && g != nil && (g.Revoked || g.Generation > signer.Generation) && r.Writer(head, app).Position < number
		}
		for i, entry := range entries {
			number := first + uint64(i)
			outcome := outcomeOf(r, app, number, entry)
			if outcome.WriteResponse == nil && (i == 0 || !barred(number)) {
				return nil
			}
			outcomes = append(outcomes, outcome)
		}
		return outcomes
	}
}
