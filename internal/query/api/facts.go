package api

import (
	"context"
	"errors"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A plain answer is encoded outside the reader's turns, perhaps as JSON, so it
// is charged as one more request for every so many bytes.
const bytesPerRequest = 512

// A proof is charged likewise, which holds a reader to 32 MiB a second. Without
// that, the garbage of one reader's scans would slow commits.
const proofBytesPerRequest = 8 << 10

// plain runs a lookup, which is given the version's time, and makes the response.
func plain[T any, R proto.Message](ctx context.Context, s *service, version uint64,
	query lookup.Lookup[lookup.Result[T]], respond func(*pb.AsOf, T) R,
) (none R, _ error) {
	v, asOf, err := s.tagged(ctx, version)
	if err != nil {
		return none, err
	}
	var result lookup.Result[T]
	if err := readerOf(ctx).run(ctx, s.turns.quick, func() { result = fact.Read(v.View.Tree(), query(v.Header.Time)) }); err != nil {
		return none, err
	}
	if result.Err != nil {
		return none, NotFound(result.Err, asOf)
	}
	response := respond(asOf, result.Value)
	return response, readerOf(ctx).charge(ctx, proto.Size(response)/bytesPerRequest)
}

func (s *service) Switch(ctx context.Context, req *pb.SwitchRequest) (*pb.SwitchResponse, error) {
	response := new(pb.SwitchResponse)
	withConditions := func(now int64) fact.Query[lookup.Result[*pb.SwitchInfo]] {
		return func(r *fact.Reader) lookup.Result[*pb.SwitchInfo] {
			found := lookup.Detailed(lookup.Switch(req.Name), lookup.Full)(now)(r)
			if found.Err == nil {
				response.Forwards, response.Faults = lookup.Conditions(fact.Scan([]merkle.Range{lookup.ConditionRange(ident.Switch(found.Value.Id))})(r).Entries)
			}
			return found
		}
	}
	return plain(ctx, s, req.Version, withConditions, func(asOf *pb.AsOf, sw *pb.SwitchInfo) *pb.SwitchResponse {
		response.AsOf, response.Switch = asOf, sw
		return response
	})
}

func (s *service) Link(ctx context.Context, req *pb.LinkRequest) (*pb.LinkResponse, error) {
	return plain(ctx, s, req.Version, lookup.Detailed(lookup.Link(req.Switch, req.Port), lookup.Full), func(asOf *pb.AsOf, link *pb.LinkInfo) *pb.LinkResponse {
		return &pb.LinkResponse{AsOf: asOf, Link: link}
	})
}

func (s *service) Flows(ctx context.Context, req *pb.FlowsRequest) (*pb.FlowsResponse, error) {
	if len(req.Page) > merkle.MaxKey {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("the page is not one that an answer named"))
	}
	var contested bool
	flows := func(now int64) fact.Query[lookup.Result[fact.Page[*pb.FlowInfo]]] {
		return func(r *fact.Reader) lookup.Result[fact.Page[*pb.FlowInfo]] {
			sw := lookup.Named(req.Switch)(now)(r)
			contested = sw.Err == nil && r.Stream(sw.Value).Contested
			return lookup.Flows(req.Switch, req.Page, int(req.Limit))(now)(r)
		}
	}
	return plain(ctx, s, req.Version, flows, func(asOf *pb.AsOf, page fact.Page[*pb.FlowInfo]) *pb.FlowsResponse {
		return &pb.FlowsResponse{AsOf: asOf, Flows: page.Items, NextPage: page.Next, Contested: contested}
	})
}

func (s *service) Accusations(ctx context.Context, req *pb.AccusationsRequest) (*pb.AccusationsResponse, error) {
	return plain(ctx, s, req.Version, lookup.Accusations(), func(asOf *pb.AsOf, all []*pb.AccusationInfo) *pb.AccusationsResponse {
		return &pb.AccusationsResponse{AsOf: asOf, Accusations: all}
	})
}

func (s *service) Policies(ctx context.Context, req *pb.PoliciesRequest) (*pb.PoliciesResponse, error) {
	v, asOf, err := s.tagged(ctx, req.Version)
	if err != nil {
		return nil, err
	}
	response := &pb.PoliciesResponse{AsOf: asOf, Policies: lookup.Policies(v.View.Plan())}
	return response, readerOf(ctx).charge(ctx, proto.Size(response)/bytesPerRequest)
}

func (s *service) Prove(ctx context.Context, req *pb.ProveRequest) (*pb.ProveResponse, error) {
	prove, err := proverOf(req)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	v, err := s.version(ctx, req.Version, req.OrLater)
	if err != nil {
		return nil, err
	}
	response := &pb.ProveResponse{Version: v.Proof}
	queue := s.turns.quick
	if len(req.GetScan().GetRanges()) > 1 {
		queue = s.turns.bulk
	}
	if err := readerOf(ctx).run(ctx, queue, func() { response.Proof = prove(v.View.Tree(), v.Header.Time) }); err != nil {
		return nil, err
	}
	return response, readerOf(ctx).charge(ctx, len(response.Proof)/proofBytesPerRequest)
}

type prover func(tree merkle.Tree, now int64) []byte

func proving[T any](query lookup.Lookup[T]) prover {
	return func(tree merkle.Tree, now int64) []byte {
		_, proof := fact.Prove(tree, query(now))
		return proof
	}
}

func proverOf(req *pb.ProveRequest) (prover, error) {
	switch l := req.Lookup.(type) {
	case *pb.ProveRequest_Switch:
		return proving(lookup.Detailed(lookup.Switch(l.Switch), lookup.DetailOf(req))), nil
	case *pb.ProveRequest_Link:
		return proving(lookup.Detailed(lookup.Link(l.Link.GetSwitch(), l.Link.GetPort()), lookup.DetailOf(req))), nil
	case *pb.ProveRequest_Named:
		return proving(lookup.Named(l.Named)), nil
	case *pb.ProveRequest_Stream:
		return proving(lookup.Timeless(fact.StreamOf(ident.Switch(l.Stream)))), nil
	case *pb.ProveRequest_Accusations:
		return proving(lookup.Accusations()), nil
	case *pb.ProveRequest_Application:
		return proving(lookup.Application(l.Application)), nil
	case *pb.ProveRequest_Probe:
		return proving(lookup.Probe(l.Probe.GetSwitches())), nil
	case *pb.ProveRequest_Scan:
		ranges, err := lookup.DecodeRanges(l.Scan)
		return proving(lookup.Timeless(fact.Scan(ranges))), err
	}
	return nil, errors.New("the request names no lookup that this release knows")
}
