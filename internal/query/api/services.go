package api

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// censusReach is how far back the newest version's index is moved for a reader. It has to undo all that happened since.
const censusReach = 5 * time.Second

// longList is about as many services as are listed in that time.
const longList = 5 * lookup.MaxServices

// inReach reports whether the index can be moved back to a version. Past an enrolment or a recovery it would be built afresh, while other readers wait.
func inReach(v, latest *view.View) bool {
	then, now := v.Plan(), latest.Plan()
	return latest.Time()-v.Time() <= censusReach.Microseconds() && then.NumSwitches() == now.NumSwitches() && then.Roster().LastRecovery == now.Roster().LastRecovery
}

func (s *service) Services(ctx context.Context, req *pb.ServicesRequest) (*pb.ServicesResponse, error) {
	v, asOf, err := s.tagged(ctx, req.Version)
	if err != nil {
		return nil, err
	}
	q := &pb.ServicesQuestion{Limit: req.Limit, Name: req.Name, Application: req.Application, Page: req.Page, All: req.All, Links: req.Links, Filter: req.Filter}
	if q.Application != "" && v.View.Plan().GrantNamed(q.Application) == nil {
		return nil, NotFound(lookup.UnknownApplication(q.Application), asOf)
	}
	if via := q.Filter.GetVia(); via != "" {
		if _, known := v.View.Plan().Named(via); !known {
			return nil, NotFound(lookup.UnknownSwitch(via), asOf)
		}
	}
	status, err := s.servicesAt(ctx, v, q)
	if err != nil {
		return nil, err
	}
	if err := lookup.UnknownService(q, status); err != nil {
		return nil, NotFound(err, asOf)
	}
	response := &pb.ServicesResponse{AsOf: asOf, Status: status}
	if err := readerOf(ctx).run(ctx, s.turns.quick, func() { response.UnfilteredWaypoints = lookup.Unfiltered(v.View) }); err != nil {
		return nil, err
	}
	return response, readerOf(ctx).charge(ctx, response.SizeVT()/bytesPerRequest)
}

func (s *service) servicesAt(ctx context.Context, v *versions.Version, q *pb.ServicesQuestion) (*pb.ServicesInfo, error) {
	if err := lookup.CheckServicesQuestion(q); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	taker := s.Census
	// A whole list outlasts the reach. To begin it on the newest version's index would build two.
	whole := q.All && q.Limit == lookup.MaxServices && v.View.NumServices() > longList
	if latest := s.Ring.Latest(); whole || latest != nil && !inReach(v.View, latest.View) {
		taker = s.past.Census()
	}
	status, err := taker.Take(ctx, v.View, q)
	if err != nil {
		return nil, err
	}
	return status, readerOf(ctx).charge(ctx, status.SizeVT()/proofBytesPerRequest)
}
