package viewtest

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Pardon returns the edit that gives a controller the next number, and a new key.
func Pardon(p *plan.Plan, m ident.Member) *pb.PlanEdit {
	roster := p.NextRoster()
	i := slices.IndexFunc(roster.Members, func(listed *pb.Member) bool { return ident.Member(listed.Id) == m })
	next := roster.Members[i]
	next.Id, next.Key = uint32(p.NextMember()), keys.FromSeed[keys.Controller](p.Hash()).Public().Bytes()
	roster.Members = append(slices.Delete(roster.Members, i, i+1), next)
	raw, _ := roster.MarshalVT() // It never fails.
	return &pb.PlanEdit{Roster: raw}
}

// Pardon commits a controller's pardon.
func (n *Net) Pardon(m ident.Member) {
	n.tb.Helper()
	n.Commit(n.Change(Pardon(n.View.Plan(), m)))
}
