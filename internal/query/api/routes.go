package api

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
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
	// A long answer, such as a table, counts as one more request for every so many bytes.
	tableBytesPerRequest = 8 << 10
	// tablePage is half of what gRPC's clients take by default.
	tablePage = 2 << 20
	// answersField is the number of the answers in a RouteAnswers.
	answersField = 4
)

// checkQuestions refuses what would otherwise get a good answer to another question.
func checkQuestions(questions []*pb.RouteQuestion) error {
	if len(questions) > maxQuestions {
		return fmt.Errorf("a request takes at most %d questions, not %d", maxQuestions, len(questions))
	}
	for _, q := range questions {
		switch avoided := len(q.Avoid.GetSwitches()) + len(q.Avoid.GetLinks()); {
		case avoided > lookup.MaxAvoided:
			return fmt.Errorf("a question avoids at most %d switches and links, not %d", lookup.MaxAvoided, avoided)
		case q.Table && len(questions) > 1:
			return errors.New("a question for a table must be alone in its request")
		case q.Table && (q.Dst != "" || q.At != "" || q.PastWaypoint || q.Segment != 0 || q.EqualCost):
			return errors.New("a question for a table names only src, and what to avoid")
		case q.EqualCost && q.At == "":
			return errors.New("a question for equal-cost hops must say which switch the packet is at")
		}
	}
	return nil
}

func (s *service) Ask(ctx context.Context, req *pb.AskRequest) (*pb.SignedAnswers, error) {
	if err := checkQuestions(req.Questions); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	v, err := s.version(ctx, req.Version, req.OrLater)
	if err != nil {
		return nil, err
	}
	// A controller that has shown a version early is not fresh again until a quorum has that on disk.
	fresh, _ := s.Ring.Fresh()
	// The answers come last, so each is encoded as it is found, and leaves no garbage.
	head := &pb.RouteAnswers{Version: v.View.Version(), Root: v.Header.Root[:], Time: v.Header.Time}
	if req.Version != head.Version {
		head.InsteadOf = req.Version
	}
	if head.ServicesQuestion = req.Services; req.Services != nil {
		if head.Services, err = s.servicesAt(ctx, v, req.Services); err != nil {
			return nil, err
		}
	}
	encoded := appendEncoded(make([]byte, 0, head.SizeVT()+usualAnswer*len(req.Questions)), head)
	err = s.answer(ctx, v, req.Questions, func(a *pb.RouteAnswer) {
		encoded = protowire.AppendVarint(protowire.AppendTag(encoded, answersField, protowire.BytesType), uint64(a.SizeVT()))
		encoded = appendEncoded(encoded, a)
	})
	if err != nil {
		return nil, err
	}
	if err := readerOf(ctx).charge(ctx, len(encoded)/tableBytesPerRequest); err != nil {
		return nil, err
	}
	signed := &pb.SignedAnswers{Answers: encoded, Stale: !fresh}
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
	answer, asOf, err := s.answerPlainly(ctx, req.Version, &pb.RouteQuestion{Src: req.Src, Dst: req.Dst, Avoid: req.Avoid})
	return &pb.RouteResponse{AsOf: asOf, Route: answer.GetRoute()}, err
}

func (s *service) NextHop(ctx context.Context, req *pb.NextHopRequest) (*pb.NextHopResponse, error) {
	q := &pb.RouteQuestion{Src: req.Src, Dst: req.Dst, At: cmp.Or(req.At, req.Src), PastWaypoint: req.PastWaypoint, Segment: req.Segment, Avoid: req.Avoid, EqualCost: req.EqualCost}
	answer, asOf, err := s.answerPlainly(ctx, req.Version, q)
	return &pb.NextHopResponse{AsOf: asOf, Hop: answer.GetHop()}, err
}

func (s *service) NextHopTable(ctx context.Context, req *pb.NextHopTableRequest) (*pb.NextHopTableResponse, error) {
	if req.Page > 0 && req.Version == 0 {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("a later page must name the version of the first"))
	}
	answer, asOf, err := s.answerPlainly(ctx, req.Version, &pb.RouteQuestion{Src: req.Switch, Table: true, Avoid: req.Avoid})
	if err != nil {
		return nil, err
	}
	table := &pb.NextHopTableResponse{AsOf: asOf, Entries: answer.Table}
	if req.Paged || req.Page > 0 {
		table.Entries, table.NextPage = pageOf(answer.Table, req.Page)
	}
	return table, readerOf(ctx).charge(ctx, table.SizeVT()/bytesPerRequest)
}

func pageOf(table []*pb.TableEntry, first uint32) (page []*pb.TableEntry, next uint32) {
	rest, size := table[min(first, uint32(len(table))):], 0
	for i, entry := range rest {
		if size >= tablePage {
			return rest[:i], first + uint32(i)
		}
		size += entry.SizeVT()
	}
	return rest, 0
}

func (s *service) answerPlainly(ctx context.Context, version uint64, q *pb.RouteQuestion) (*pb.RouteAnswer, *pb.AsOf, error) {
	if err := checkQuestions([]*pb.RouteQuestion{q}); err != nil {
		return nil, nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	v, asOf, err := s.tagged(ctx, version)
	if err != nil {
		return nil, nil, err
	}
	var answer *pb.RouteAnswer
	if err := s.answer(ctx, v, []*pb.RouteQuestion{q}, func(a *pb.RouteAnswer) { answer = a }); err != nil {
		return nil, nil, err
	}
	if err := lookup.UnknownIn(answer); err != nil {
		return nil, nil, NotFound(err, asOf)
	}
	return answer, asOf, nil
}

// answer gives take the answers in order. Each is overwritten by the next.
func (s *service) answer(ctx context.Context, v *versions.Version, questions []*pb.RouteQuestion, take func(*pb.RouteAnswer)) error {
	queue := s.turns.quick
	if len(questions) > quickQuestions || len(questions) == 1 && questions[0].Table {
		queue = s.turns.bulk
	}
	var a *routers.Answerer
	ctx = withTicket(ctx, lotOf(v, questions))
	for some := range slices.Chunk(questions, questionsPerTurn) {
		err := readerOf(ctx).run(ctx, queue, func() {
			if a == nil {
				a = s.Routers.Answerer(v.View)
			}
			for _, q := range some {
				take(a.Answer(q))
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// lotOf draws a lot that is the same at every controller.
func lotOf(v *versions.Version, questions []*pb.RouteQuestion) uint32 {
	seed := binary.BigEndian.AppendUint64(nil, v.View.Version())
	if len(questions) > 0 {
		seed = appendEncoded(seed, questions[0])
	}
	sum := ident.Sum(seed)
	return binary.BigEndian.Uint32(sum[:])
}
