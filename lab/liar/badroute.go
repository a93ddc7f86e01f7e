package liar

import (
	"net/http"
	"slices"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/query/api"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// badRoute signs wrong answers for the true version. Each is a function of the true answer alone,
// so fellows sign the same ones.
type badRoute struct {
	liar   *Liar
	config api.Config
}

func (b badRoute) handler(next http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	intercept[pb.AskRequest](mux, pbconnect.ViewServiceAskProcedure, next, nil, b.signed)
	intercept[pb.RouteRequest](mux, pbconnect.ViewServiceRouteProcedure, next, nil, func(r *pb.RouteResponse) { b.route(r.Route) })
	intercept[pb.NextHopRequest](mux, pbconnect.ViewServiceNextHopProcedure, next, nil, func(r *pb.NextHopResponse) { b.hop(r.Hop) })
	mux.Handle(pbconnect.ViewServiceWriteProcedure, connect.NewUnaryHandlerSimple(pbconnect.ViewServiceWriteProcedure, b.receipt))
	return mux
}

func (b badRoute) signed(s *pb.SignedAnswers) {
	var all pb.RouteAnswers
	if all.UnmarshalVT(s.Answers) != nil {
		return
	}
	for _, a := range all.Answers {
		b.route(a.Route)
		b.hop(a.Hop)
	}
	if count := all.Services.GetServices(); count > 0 {
		all.Services = &pb.ServicesInfo{Services: count, Carrying: count, Protected: count}
	}
	s.Answers, _ = all.MarshalVT() // It never fails.
	s.Signature = b.config.Signer.Key.Sign(keys.Answer, b.config.Signer.Cluster, ident.Sum(s.Answers))
}

// route leaves out the firewall, or else makes the first hop a loop.
func (b badRoute) route(r *pb.RouteInfo) {
	if len(r.GetPath()) < 2 {
		return
	}
	if w := int(r.GetWaypoint()); w > 0 && w < len(r.Path)-1 {
		r.Path, r.Ports, r.Waypoint = slices.Delete(r.Path, w, w+1), slices.Delete(r.Ports, w, w+1), nil
		r.Cost = uint64(len(r.Ports))
		b.liar.acted(workload.BadRoute, "bypass")
		return
	}
	r.Path, r.Ports = slices.Concat(r.Path[:2], r.Path), slices.Concat(r.Ports[:1], r.Ports[:1], r.Ports)
	b.liar.acted(workload.BadRoute, "loop")
}

// hop jumps to the segment's end, and claims that the firewall has been passed.
func (b badRoute) hop(h *pb.HopInfo) {
	if h.GetNext() != "" {
		h.Next, h.Port, h.PastWaypoint = h.Target, "short-cut", true
		b.liar.acted(workload.BadRoute, "hop")
	}
}
