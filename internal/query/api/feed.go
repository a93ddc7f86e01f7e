package api

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// All mirrors together get feedRate bytes a second, and a reply counts for at least minReply.
	// A storm is about a megabyte a second for each.
	feedRate = 64 << 20
	minReply = 16 << 10
	// All mirrors together may poll 640 times a second, key by key in rotation. Each fetches only what a
	// poll has shown it, so more mirrors make fewer and larger requests each.
	pollCost, pollBurst = time.Second / 640, 64
	// A reader is charged one request for so many bytes, which holds it to half of feedRate.
	feedBytesPerRequest = feedRate / 2 / requestRate

	// A mirror takes a seat to get blocks, and another to get pieces. The second kind pins a
	// version, which may keep a whole copy of the view alive, so there are few.
	runSeats, pieceSeats = 256, 4
	seatIdle             = 2 * time.Second
)

var (
	errFeedBusy = errors.New("this controller is serving as many mirrors as it can")
	errNoFeed   = errors.New("this server feeds no mirror; follow the controllers")
)

// Feed keeps recent blocks and views for mirrors. It is apart from what the controller keeps for its
// peers, so that mirrors take nothing from them.
type Feed struct {
	pace  *rate.Limiter
	polls *turnQueue
	older Older

	// A commit waits only for arriving, which nobody holds for more than a moment.
	arriving sync.Mutex
	arrived  []arrival

	serving      sync.Mutex
	server       *catchup.Server
	runs, pieces seats
}

type arrival struct {
	at     time.Time
	blocks []catchup.Kept
	head   durable.Head
}

// Older answers a mirror that is further back than a feed's memory, with no run that goes past the feed's head.
// The reply is nil if it has nothing.
type Older func(_ *pb.CatchupRequest, head durable.Place) (*pb.CatchupReply, error)

// NewFeed returns an empty feed. Older may be nil.
func NewFeed(older Older) *Feed {
	return &Feed{
		older: older,
		pace:  rate.NewLimiter(feedRate, catchup.MaxReply), polls: newTurnQueue(1, 1, pollBurst*pollCost), server: catchup.NewServer(),
		runs: seats{first: pieceSeats, list: make([]seat, runSeats)}, pieces: seats{list: make([]seat, pieceSeats)},
	}
}

// Add records a new head and the blocks that end in it. It never waits for a mirror.
func (f *Feed) Add(now time.Time, blocks []catchup.Kept, head durable.Head) {
	f.arriving.Lock()
	f.arrived = append(f.arrived, arrival{now, blocks, head})
	f.arriving.Unlock()
	if f.serving.TryLock() {
		defer f.serving.Unlock()
		f.absorb()
	}
}

func (f *Feed) absorb() {
	f.arriving.Lock()
	arrived := f.arrived
	f.arrived = nil
	f.arriving.Unlock()
	for _, a := range arrived {
		f.server.Add(a.at, a.blocks, a.head)
	}
}

// serve returns what makes the reply, or nil if there is no room for the request.
func (f *Feed) serve(who caller, req *pb.CatchupRequest) func() *pb.CatchupReply {
	f.serving.Lock()
	defer f.serving.Unlock()
	f.absorb()
	now, kind := time.Now(), f.runs
	if req.GetPiece() != nil {
		kind = f.pieces
	}
	if id, ok := kind.take(now, who); ok {
		return f.server.Serve(now, id, req)
	}
	return nil
}

func (f *Feed) head() durable.Place {
	f.serving.Lock()
	defer f.serving.Unlock()
	return f.server.Head()
}

// answer returns the reply to a request.
func (f *Feed) answer(who caller, req *pb.CatchupRequest) (*pb.CatchupReply, error) {
	makeReply := f.serve(who, req)
	if makeReply == nil {
		return nil, connect.NewError(connect.CodeResourceExhausted, errFeedBusy)
	}
	reply := makeReply()
	gone := reply.GetLack() == pb.CatchupLack_CATCHUP_LACK_GONE
	if f.older == nil || !gone || req.GetPiece() != nil || req.GetRun().GetLimit() > 0 {
		return reply, nil
	}
	older, err := f.older(req, f.head())
	return cmp.Or(older, reply), err
}

// caller is one mirror. Several may share a key.
type caller struct{ identity, address string }

func callerOf(ctx context.Context) caller {
	call, _ := connect.CallInfoForHandlerContext(ctx) // A handler always has it.
	return caller{readerOf(ctx).identity, call.Peer().Addr}
}

// seats bounds how many mirrors the server keeps state for.
type seats struct {
	first ident.Member
	list  []seat
}

type seat struct {
	caller
	used time.Time
}

// take returns the caller's seat, or gives it a free one. One key gets at most half of them.
func (s seats) take(now time.Time, who caller) (id ident.Member, ok bool) {
	place, sameKey := -1, 0
	for i, seat := range s.list {
		if seat.caller == who {
			place, sameKey = i, 0
			break
		}
		if now.Sub(seat.used) > seatIdle {
			place = i
		} else if seat.identity == who.identity {
			sameKey++
		}
	}
	if place < 0 || sameKey >= len(s.list)/2 {
		return 0, false
	}
	s.list[place] = seat{who, now}
	return s.first + ident.Member(place), true
}

func (s *service) Catchup(ctx context.Context, req *pb.CatchupRequest) (reply *pb.CatchupReply, failure error) {
	if s.Feed == nil {
		return s.ownPiece(ctx, req)
	}
	err := readerOf(ctx).run(ctx, s.turns.bulk, func() { reply, failure = s.Feed.answer(callerOf(ctx), req) })
	if err := cmp.Or(err, failure); err != nil {
		return nil, err
	}
	return reply, s.Feed.pay(ctx, reply)
}

// ownPiece is all that a mirror gives: a piece of a recent version, for the draft of a recovery.
func (s *service) ownPiece(ctx context.Context, req *pb.CatchupRequest) (*pb.CatchupReply, error) {
	if req.GetPiece() == nil {
		return nil, connect.NewError(connect.CodeUnimplemented, errNoFeed)
	}
	v := s.Ring.At(req.Height)
	if v == nil {
		return nil, connect.NewError(connect.CodeOutOfRange, errors.New("the version is not among the newest"))
	}
	var piece []byte
	var failure error
	if err := readerOf(ctx).run(ctx, s.turns.bulk, func() { piece, failure = v.View.Tree().Piece(req.GetPiece().Part) }); err != nil {
		return nil, err
	} else if failure != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, failure)
	}
	return &pb.CatchupReply{Id: req.Id, Kind: &pb.CatchupReply_Piece{Piece: piece}}, readerOf(ctx).charge(ctx, len(piece)/feedBytesPerRequest)
}

// pay waits until the reader's token bucket, and that of all mirrors, cover a reply.
func (f *Feed) pay(ctx context.Context, reply *pb.CatchupReply) error {
	size := min(max(reply.SizeVT(), minReply), catchup.MaxReply)
	if err := readerOf(ctx).charge(ctx, size/feedBytesPerRequest); err != nil {
		return err
	}
	return f.pace.WaitN(ctx, size)
}
