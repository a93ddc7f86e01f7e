package keeper

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// line leads to a peer or an archive. Requests and replies pass as separate messages.
type line struct {
	name    string
	replies chan *pb.CatchupReply
	// queue has a peer's messages that wait to be served, or the request that waits for an archive's next call.
	queue chan *pb.KeptMessage
	// asking has a token while a request awaits its reply.
	asking chan struct{}

	// changesHash and offered are what a peer last said of its changes of the plan. Of this keeper's, it has been told so many.
	changesHash atomic.Pointer[ident.Hash]
	offered     chan backfill.Spans
	listed      int
}

func newLine(name string) *line {
	return &line{
		name: name, replies: make(chan *pb.CatchupReply, 1), queue: make(chan *pb.KeptMessage, 4),
		asking: make(chan struct{}, 1), offered: make(chan backfill.Spans, 1),
	}
}

// offer queues a value, in place of the oldest if there is no room.
func offer[T any](queue chan T, value T) {
	for {
		select {
		case queue <- value:
			return
		default:
		}
		select {
		case <-queue:
		default:
		}
	}
}

// source returns the line as a source of blocks, given how to send it a request.
func (l *line) source(send func(*pb.KeptMessage)) backfill.Source {
	return backfill.Source{Name: l.name, Ask: func(ctx context.Context, request *pb.CatchupRequest) (*pb.CatchupReply, error) {
		select {
		case l.asking <- struct{}{}:
			defer func() { <-l.asking }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		request.Id = rand.Uint64()
		send(&pb.KeptMessage{Request: request})
		for {
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case reply := <-l.replies:
				if reply.Id == request.Id {
					return reply, nil
				}
			}
		}
	}}
}
