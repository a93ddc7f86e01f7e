package api

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// A stream ends within the time that any request has.
	streamLife = requestTimeout * 2 / 3
	// streamGap is the least time between two runs. Blocks that come sooner go together.
	streamGap = 5 * time.Millisecond
	// streamLag is how many bytes behind a stream may fall. A follower further back must catch up.
	streamLag = 4 << 20
)

func (s *service) Follow(ctx context.Context, req *pb.FollowRequest, stream *connect.ServerStream[pb.CertifiedRun]) error {
	at, who := cert.Header{Epoch: req.Epoch, Height: req.Height}, callerOf(ctx)
	return s.stream(ctx, func(v *versions.Version, _ bool) (bool, error) {
		if durable.Compare(&v.Header, &at) <= 0 {
			return false, nil
		}
		blocks, err := s.sendRun(ctx, who, &at, stream)
		at.Height += uint64(blocks)
		return true, err
	})
}

func (s *service) Backed(ctx context.Context, _ *pb.BackedRequest, stream *connect.ServerStream[pb.BackedResponse]) error {
	var said uint64
	return s.stream(ctx, func(v *versions.Version, fresh bool) (bool, error) {
		if !fresh || v.Header.Version() <= said {
			return false, nil
		}
		said = v.Header.Version()
		return true, stream.Send(&pb.BackedResponse{Version: said})
	})
}

// stream offers the newest version to send whenever that changes, or streamGap after it has sent something.
func (s *service) stream(ctx context.Context, send func(newest *versions.Version, fresh bool) (sent bool, _ error)) error {
	if s.Feed == nil {
		return connect.NewError(connect.CodeUnimplemented, errNoFeed)
	}
	for end := time.After(streamLife); ; {
		var rested <-chan time.Time
		changed := s.Ring.Changed()
		if v, fresh, _ := s.Ring.Current(); v != nil {
			if s.Admitted == nil && !v.View.Plan().MayRead(transport.Key([]byte(readerOf(ctx).identity))) {
				return connect.NewError(connect.CodePermissionDenied, errNotReader)
			}
			if sent, err := send(v, fresh); err != nil {
				return err
			} else if sent {
				changed, rested = nil, time.After(streamGap)
			}
		}
		select {
		case <-changed:
		case <-rested:
		case <-end:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// sendRun sends the next run. That is too little work to need a turn, so only its bytes are paid for.
func (s *service) sendRun(ctx context.Context, who caller, after *cert.Header, stream *connect.ServerStream[pb.CertifiedRun]) (blocks int, _ error) {
	reply, err := s.Feed.answer(who, &pb.CatchupRequest{Epoch: after.Epoch, Height: after.Height, Kind: &pb.CatchupRequest_Run{Run: &pb.RunRequest{Limit: streamLag}}})
	if err != nil {
		return 0, err
	}
	run := reply.GetRun()
	if run == nil {
		return 0, connect.NewError(connect.CodeOutOfRange, errors.New("the next block is not among the newest; catch up first"))
	}
	if err := stream.Send(run); err != nil {
		return 0, err
	}
	return len(run.Blocks), s.Feed.pay(ctx, reply)
}
