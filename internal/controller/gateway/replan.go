package gateway

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// appendPlanNews proves to a switch what the plan has changed about its links and its neighbours. A switch
// that fences is sent both on a new connection too, since it may have missed a change.
func (s *session) appendPlanNews(b []byte, v *provedVersion) []byte {
	was, is := s.plan, v.View.Plan()
	if s.plan = is; was == is || was == nil && !s.fences {
		return b
	}
	rewired := was == nil || !sameWires(was, is, s.sw)
	if rewired {
		b = s.appendRecord(b, v, &pb.RecordScope{Floors: true})
	}
	if s.fences && (rewired || !sameRevocations(was, is, s.sw)) {
		b = s.appendNeighbours(b, v)
	}
	return b
}

func sameWires(was, is *plan.Plan, sw ident.Switch) bool {
	return was.SameWiring(is) || slices.EqualFunc(was.LinksOf(sw), is.LinksOf(sw), func(a, b uint32) bool { return was.Link(a) == is.Link(b) })
}

// sameRevocations is for a switch that has the same neighbours in both plans.
func sameRevocations(was, is *plan.Plan, sw ident.Switch) bool {
	return !slices.ContainsFunc(is.LinksOf(sw), func(id uint32) bool {
		peer := is.Link(id).From(sw).Peer
		return was.Switch(peer).Revoked != is.Switch(peer).Revoked
	})
}
