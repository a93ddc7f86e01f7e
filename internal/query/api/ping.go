package api

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/ping"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// pingCharge leaves a reader ten probes a second, which is half of what a switch allows a controller.
const pingCharge = requestRate / 10

func (s *service) Ping(ctx context.Context, req *pb.PingRequest) (_ *pb.PingResult, err error) {
	if s.Config.Ping == nil {
		return nil, connect.NewError(connect.CodeUnimplemented, errors.New("this server reaches no switch; send pings to the controllers"))
	}
	order := req.Order
	if err = readerOf(ctx).charge(ctx, pingCharge); err == nil && order == nil {
		order, err = s.orderFor(ctx, req)
	}
	if err != nil {
		return nil, err
	}
	if order.SizeVT() > ping.MaxOrder {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("an order has at most %d bytes", ping.MaxOrder))
	}
	sw, known := s.Ring.Plan().Named(order.From.GetSwitch())
	if !known {
		return nil, connect.NewError(connect.CodeInvalidArgument, lookup.UnknownSwitch(order.From.GetSwitch()))
	}
	ctx, cancel := context.WithTimeout(ctx, ping.Timeout)
	defer cancel()
	result, err := s.Config.Ping(ctx, sw, order)
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return result, nil
}

func (s *service) orderFor(ctx context.Context, req *pb.PingRequest) (*pb.PingOrder, error) {
	if req.Name == "" {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("name a service, or give an order"))
	}
	named, err := s.Services(ctx, &pb.ServicesRequest{Application: req.Application, Name: req.Name})
	if err != nil {
		return nil, err
	}
	service, v := named.Status.Listed[0], s.Ring.Latest()
	found := fact.Read(v.View.Tree(), lookup.Probe(lookup.PathToProbe(service))(v.Header.Time))
	if found.Err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, found.Err)
	}
	return found.Value.Order(service, rand.Uint64()), nil
}
