package mirror

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// networkPage keeps a page well below the 4 MiB that gRPC's clients take by default.
const networkPage = 2048

func (s *service) Network(ctx context.Context, req *pb.NetworkRequest, stream *connect.ServerStream[pb.NetworkResponse]) error {
	if err := s.listings.enter(ctx); err != nil {
		return err
	}
	defer s.listings.leave(ctx)
	v, asOf, err := s.tagged(ctx, req.Version)
	if err != nil {
		return err
	}
	network, err := lookup.NetworkOf(v.View)
	if err != nil {
		return err
	}
	send := func(page *pb.NetworkResponse) error {
		page.AsOf, page.Root = asOf, v.Header.Root[:]
		return stream.Send(page)
	}
	if err := send(&pb.NetworkResponse{Policies: lookup.Policies(v.View.Plan())}); err != nil {
		return err
	}
	for switches := range slices.Chunk(network.Switches(), networkPage) {
		if err := send(&pb.NetworkResponse{Switches: switches}); err != nil {
			return err
		}
	}
	for links := range slices.Chunk(network.Links(), networkPage) {
		if err := send(&pb.NetworkResponse{Links: links}); err != nil {
			return err
		}
	}
	return nil
}
