package api

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
)

// barrierTimeout outlasts a follower's own wait, and ends before a client's poll does. Under a long promise
// a barrier has as long as the server stays fresh.
const barrierTimeout = 2500 * time.Millisecond

// barrier returns once the newest version holds everything that was saved before the call.
func (s *service) barrier(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, max(barrierTimeout, time.Until(s.Ring.FreshUntil())))
	defer cancel()
	pass := s.Barrier
	if pass == nil {
		pass = s.Ring.AwaitConfirmed
	}
	err := pass(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		err = errors.New("no quorum has confirmed that nothing newer is saved")
	}
	if err != nil {
		return connect.NewError(connect.CodeAborted, err)
	}
	return nil
}
