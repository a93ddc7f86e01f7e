package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/internal/keys"
	"github.com/cairn-sdn/cairn/internal/lookup"
	"github.com/cairn-sdn/cairn/internal/plan"
	"github.com/cairn-sdn/cairn/internal/route"
	"github.com/cairn-sdn/cairn/internal/transport"
	"github.com/cairn-sdn/cairn/internal/versions"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	maxQuestions = 1024
	// questionsPerTurn keeps a turn well under a millisecond.
	questionsPerTurn = 16
	// More questions than this are bulk work.
	quickQuestions = 64
	// usualAnswer is about the size of an encoded answer.
	usualAnswer = 384
	// answersField is the number of the answers in a RouteAnswers.
	answersField = 4
)

func (s *service) Ask(ctx context.Context, req *pb.AskRequest) (*pb.SignedAnswers, error) {
	if len(req.Questions) > maxQuestions {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("a request takes at most %d questions, not %d", maxQuestions, len(req.Questions)))
	}
	v, err := s.version(ctx, req.Version)
	if err != nil {
		return nil, err
	}
	// The answers are the last field, so each is encoded as it is found, and leaves no garbage.
	head := &pb.RouteAnswers{Version: v.View.Version(), Root: v.Header.Root[:], Time: v.Header.Time}
	encoded := appendEncoded(make([]byte, 0, head.SizeVT()+usualAnswer*len(req.Questions)), head)
	err = s.answer(ctx, v, req.Questions, func(a *pb.RouteAnswer) {
		encoded = protowire.AppendVarint(protowire.AppendTag(encoded, answersField, protowire.BytesType), uint64(a.SizeVT()))
		encoded = appendEncoded(encoded, a)
	})
	if err != nil {
		return nil, err
	}
	signed := &pb.SignedAnswers{Answers: encoded}
	if s.Signer != nil {
		signed.Signature = s.Signer.Key.Sign(keys.Answer, s.Signer.Cluster, ident.Sum(encoded))
	}
	return signed, nil
}

func appendEncoded(b []byte, m transport.Message) []byte {
	size := m.SizeVT()
	b = slices.Grow(b, size)[:len(b)+size]
	_, _ = m.MarshalToSizedBufferVT(b) // It fills b from the end, and never fails.
	return b
}

func (s *service) Route(ctx context.Context, req *pb.RouteRequest) (*pb.RouteResponse, error) {
	answer, asOf, err := s.answerPlainly(ctx, req.Version, &pb.RouteQuestion{Src: req.Src, Dst: req.Dst})
	return &pb.RouteResponse{AsOf: asOf, Route: answer.GetRoute()}, err
}

func (s *service) NextHop(ctx context.Context, req *pb.NextHopRequest) (*pb.NextHopResponse, error) {
	q := &pb.RouteQuestion{Src: req.Src, Dst: req.Dst, At: cmp.Or(req.At, req.Src), PastWaypoint: req.PastWaypoint}
	answer, asOf, err := s.answerPlainly(ctx, req.Version, q)
	return &pb.NextHopResponse{AsOf: asOf, Hop: answer.GetHop()}, err
}

func (s *service) answerPlainly(ctx context.Context, version uint64, q *pb.RouteQuestion) (*pb.RouteAnswer, *pb.AsOf, error) {
	v, asOf, err := s.tagged(ctx, version)
	if err != nil {
		return nil, nil, err
	}
	var answer *pb.RouteAnswer
	if err := s.answer(ctx, v, []*pb.RouteQuestion{q}, func(a *pb.RouteAnswer) { answer = a }); err != nil {
		return nil, nil, err
	}
	if name := answer.Unknown; name != nil {
		return nil, nil, connect.NewError(connect.CodeNotFound, lookup.UnknownSwitch(*name))
	}
	return answer, asOf, nil
}

// answer gives take the answers in order. Each is overwritten by the next.
func (s *service) answer(ctx context.Context, v *versions.Version, questions []*pb.RouteQuestion, take func(*pb.RouteAnswer)) error {
	lane := s.turns.quick
	if len(questions) > quickQuestions {
		lane = s.turns.bulk
	}
	a := &answerer{plan: v.View.Plan()}
	for some := range slices.Chunk(questions, questionsPerTurn) {
		err := readerOf(ctx).run(ctx, lane, func() {
			if a.router == nil {
				a.router = s.Routers.At(v.View)
			}
			for _, q := range some {
				take(a.answer(q))
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// answerer puts names to one version's routes.
type answerer struct {
	plan   *plan.Plan
	router *route.Router

	last      pb.RouteAnswer
	lastRoute pb.RouteInfo
}

func (a *answerer) answer(q *pb.RouteQuestion) *pb.RouteAnswer {
	a.last = pb.RouteAnswer{Question: q}
	answer := &a.last
	var ids [3]uint32
	for i, name := range [...]string{q.Src, q.Dst, cmp.Or(q.At, q.Src)} {
		id, ok := a.plan.Named(name)
		if !ok {
			answer.Unknown = new(name)
			return answer
		}
		ids[i] = uint32(id)
	}
	src, dst, at := ids[0], ids[1], ids[2]
	if q.At != "" {
		if hop, ok := a.router.NextHop(src, dst, at, q.PastWaypoint); ok {
			answer.Hop = a.hop(at, hop)
		}
	} else if r, ok := a.router.Route(src, dst); ok {
		answer.Route = a.route(r)
	}
	return answer
}

func (a *answerer) name(sw uint32) string { return a.plan.Switch(ident.Switch(sw)).Name }

func (a *answerer) port(sw, link uint32) string { return a.plan.Link(link).From(ident.Switch(sw)).Port }

func (a *answerer) route(r route.Route) *pb.RouteInfo {
	info := &a.lastRoute
	*info = pb.RouteInfo{Cost: r.Cost, Unvouched: r.Unvouched, Path: slices.Grow(info.Path[:0], len(r.Switches)), Ports: slices.Grow(info.Ports[:0], len(r.Links))}
	for _, sw := range r.Switches {
		info.Path = append(info.Path, a.name(sw))
	}
	for i, link := range r.Links {
		info.Ports = append(info.Ports, a.port(r.Switches[i], link))
	}
	if r.Waypoint != route.NoWaypoint {
		info.Waypoint = new(uint32(r.Waypoint))
	}
	return info
}

func (a *answerer) hop(at uint32, hop route.Hop) *pb.HopInfo {
	info := &pb.HopInfo{Target: a.name(hop.Target), PastWaypoint: hop.PastWaypoint, Unvouched: hop.Unvouched}
	if !hop.Arrived {
		info.Port, info.Next = a.port(at, hop.Link), a.name(hop.Next)
	}
	return info
}
