package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/vouch"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Linearizable makes a read see everything that was saved before it began, and so everything that an
// earlier read saw, by any client. The controllers first confirm their versions with a quorum, which takes
// about a tenth of a second. If they cannot, the read fails with ErrUnavailable; it is never stale.
func Linearizable() ReadOption { return func(o *readOptions) { o.linearizable = true } }

// barrier returns a version that holds everything saved before the call, as the head of a fresh poll.
func (c *Client) barrier(ctx context.Context, from string) (head, error) {
	if from != "" {
		return c.ownHead(ctx, from, c.pollBarrier)
	}
	return c.barriers.Do(ctx, func() (head, error) { return c.pollNewestMembers("", c.pollBarrier) })
}

// pollBarrier has all of m pass a barrier, of whom f may lie. It waits for 2f+1, since it has no view
// of its own, and liars could otherwise name a version that does not exist.
func (c *Client) pollBarrier(m *members, f, quorum int) (head, error) {
	ctx, cancel := c.forBarrier()
	defer func() { time.AfterFunc(headLinger, cancel) }()
	h := head{members: m, need: f + 1, began: time.Now()}
	incoming := make(chan headReply, len(m.peers))
	for _, p := range m.peers {
		go func() { incoming <- c.askHead(ctx, m, p, &pb.HeadRequest{Barrier: true}) }()
	}
	var passed []*pb.HeadResponse
	var versions []uint64
	var failures []error
	for len(passed) <= 2*f && len(m.peers)-len(failures) > 2*f && c.members.Load().lineage == m.lineage {
		if r := <-incoming; r.err != nil {
			failures = append(failures, r.err)
		} else {
			passed, versions = append(passed, r.HeadResponse), append(versions, r.Version)
		}
	}
	if len(passed) <= 2*f {
		return h, finalError{fmt.Errorf("%w: a linearizable read needs %d controllers that are in touch with a quorum:\n%w", ErrUnavailable, 2*f+1, errors.Join(failures...))}
	}
	h.version, _ = vouch.Linearizable(versions, f)
	h.backed, h.took = tallyOf(passed, h.began, f, quorum).Saved(), time.Since(h.began)
	return h, nil
}

// forBarrier returns a context that ends after headTimeout. If a poll meanwhile finds the cluster fresh for longer, as
// under a long promise, it lasts for that long.
func (c *Client) forBarrier() (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(c.ctx)
	end := time.AfterFunc(headTimeout, func() { cancel(context.DeadlineExceeded) })
	extend := time.AfterFunc(headTimeout/3, func() {
		if h, err := c.currentHead(ctx); err == nil && h.lease > headTimeout {
			end.Reset(min(h.lease, mirrorTimeout))
		}
	})
	return ctx, func() {
		end.Stop()
		extend.Stop()
		cancel(nil)
	}
}
