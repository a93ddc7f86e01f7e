package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// Reads that begin within this time share one poll of the controllers.
	headReuse = 15 * time.Millisecond
	// While routes are being asked for, a poll is repeated after headRenewal. Until headKept, if its
	// lease lasts, it shows that its version and all later ones are fresh.
	headRenewal, headKept = 150 * time.Millisecond, 300 * time.Millisecond
	// headTimeout bounds a poll, first connections included.
	headTimeout = 3 * time.Second
	// Once f+1 controllers have replied, the rest get a few times as long again and
	// this much more before the cluster is called stale; less if f+1 say that it is.
	headGrace, staleGrace = 150 * time.Millisecond, 20 * time.Millisecond
	// While liars could have pulled the version back, a poll waits until it is this old.
	doubtGrace = time.Second
	// Replies that come this long after a poll is decided still show who is alive.
	headLinger = 250 * time.Millisecond
)

// head is the outcome of a poll: the version to read, and whom to ask.
type head struct {
	*members
	// need is how many controllers must agree on a route.
	need    int
	version uint64
	stale   bool
	age     time.Duration
	began   time.Time
	// lease is for how long after began a read may start, and still take the version for fresh.
	lease time.Duration
	// took is how long the replies took.
	took time.Duration
	// brisk says that the read is one of a stream of small ones.
	brisk bool
	// hearsay says that only a lead has named the version, so others may be waiting for one that does not exist.
	hearsay bool
}

// sharedHeads lets concurrent reads share polls.
type sharedHeads struct {
	mu     sync.Mutex
	newest *sharedHead
	// decided is the outcome of the newest poll that has ended.
	decided head
}

type sharedHead struct {
	began time.Time
	done  chan struct{}
	head  head
	err   error
}

// currentHead returns the outcome of a poll that began at most headReuse ago. If the controllers'
// word for its freshness had run out by the time of this call, it polls again.
func (c *Client) currentHead(ctx context.Context) (head, error) {
	asked := time.Now()
	h, err := c.headSince(ctx, asked.Add(-headReuse))
	if err == nil && !h.stale && elapsed.Between(h.began, asked) > h.lease {
		return c.headSince(ctx, asked)
	}
	return h, err
}

// headSince returns the outcome of a poll that began no earlier than since.
func (c *Client) headSince(ctx context.Context, since time.Time) (head, error) {
	shared := c.pollSince(since)
	select {
	case <-shared.done:
		return shared.head, shared.err
	case <-ctx.Done():
		return head{}, ctx.Err()
	}
}

// pollSince starts a poll, unless one began no earlier than since.
func (c *Client) pollSince(since time.Time) *sharedHead {
	c.heads.mu.Lock()
	defer c.heads.mu.Unlock()
	if shared := c.heads.newest; shared != nil && !shared.began.Before(since) {
		return shared
	}
	shared := &sharedHead{began: time.Now(), done: make(chan struct{})}
	c.heads.newest = shared
	go func() {
		defer close(shared.done)
		shared.head, shared.err = c.pollNewestMembers(c.poll)
		c.heads.mu.Lock()
		defer c.heads.mu.Unlock()
		if !shared.head.began.Before(c.heads.decided.began) {
			c.heads.decided = shared.head
		}
	}()
	return shared
}

// leasedHead returns, without waiting, a poll whose word for freshness still holds.
func (c *Client) leasedHead() (h head, ok bool) {
	c.heads.mu.Lock()
	h = c.heads.decided
	c.heads.mu.Unlock()
	if h.members != c.members.Load() || h.stale || elapsed.Between(h.began, time.Now()) > min(h.lease, headKept) {
		return head{}, false
	}
	c.pollSince(time.Now().Add(-min(headRenewal, h.lease/2)))
	return h, true
}

// pollNewestMembers polls again whenever a poll brings a change of membership.
func (c *Client) pollNewestMembers(poll func(m *members, f, quorum int) (head, error)) (head, error) {
	for {
		m := c.members.Load()
		asked, f, quorum := m, m.lineage.Roster().F(), m.lineage.Roster().Quorum()
		if c.mirror != nil {
			asked, f, quorum = m.only(c.mirror), 0, 1
		}
		h, err := poll(asked, f, quorum)
		if c.members.Load() == m {
			return h, err
		}
	}
}

type headReply struct {
	*pb.HeadResponse
	err error
}

// poll asks all of m for their versions, of whom f may lie.
func (c *Client) poll(m *members, f, quorum int) (head, error) {
	ctx, cancel := context.WithTimeout(c.ctx, headTimeout)
	defer func() { time.AfterFunc(headLinger, cancel) }()
	h := head{members: m, need: f + 1, stale: true, began: time.Now()}
	incoming := make(chan headReply, len(m.peers))
	for _, p := range m.peers {
		go func() {
			r := c.askHead(ctx, m, p, new(pb.HeadRequest))
			// After a partition it is often the old connection that has failed, and a new one works at once.
			if r.err != nil && connect.CodeOf(r.err) == connect.CodeUnavailable {
				r = c.askHead(ctx, m, p, new(pb.HeadRequest))
			}
			incoming <- r
		}()
	}
	var replies []*pb.HeadResponse
	var failures []error
	patience := 2 * headTimeout // from when the poll began
	giveUp := time.NewTimer(patience)
	defer giveUp.Stop()
	for waiting := true; waiting && h.stale && len(replies)+len(failures) < len(m.peers); {
		select {
		case <-giveUp.C:
			waiting = false
		case r := <-incoming:
			if r.err != nil {
				failures = append(failures, r.err)
				continue
			}
			replies, h.took = append(replies, r.HeadResponse), time.Since(h.began)
			h.judge(replies, f, quorum)
			if r.Stale && count(replies, (*pb.HeadResponse).GetStale) == f+1 {
				patience = staleGrace + 2*h.took
			} else if len(replies) == f+1 {
				patience = headGrace + 5*h.took
			}
			if h.doubtful(replies, f) {
				giveUp.Reset(max(patience, doubtGrace) - h.took)
			} else {
				giveUp.Reset(patience - h.took)
			}
		}
	}
	if len(replies) == 0 && len(failures) == 1 {
		err := fmt.Errorf("%w: %w", ErrUnavailable, failures[0])
		if connect.CodeOf(err) == connect.CodeInvalidArgument { // The only server's reply is malformed, and may be huge.
			err = finalError{err}
		}
		return h, err
	} else if len(replies) == 0 {
		return h, fmt.Errorf("%w: no controller answered:\n%w", ErrUnavailable, errors.Join(failures...))
	}
	return h, nil
}

func (c *Client) askHead(ctx context.Context, m *members, p *peer, req *pb.HeadRequest) headReply {
	req.Epoch = m.lineage.Roster().Epoch
	began := time.Now()
	reply, err := p.api.Head(ctx, req)
	if err != nil {
		return headReply{err: p.failed(err)}
	}
	if len(reply.Changes) > 0 {
		c.follow(m, p, reply.Changes)
		reply.Changes = nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.heard, p.head = time.Now(), reply
	if !req.Barrier {
		p.roundTrip = remote.Estimate(p.roundTrip, time.Since(began))
	}
	return headReply{HeadResponse: reply}
}

// judge picks the version from the replies so far. An honest controller has
// reached the (f+1)-th highest, so liars cannot make one up. It is fresh if
// f+1 controllers call it, or an older one, fresh, since one of those is honest.
func (h *head) judge(replies []*pb.HeadResponse, f, quorum int) {
	trusted := min(f, len(replies)-1)
	slices.SortFunc(replies, func(a, b *pb.HeadResponse) int { return cmp.Compare(a.Age.AsDuration(), b.Age.AsDuration()) })
	age := max(replies[trusted].Age.AsDuration(), 0)
	slices.SortFunc(replies, func(a, b *pb.HeadResponse) int { return cmp.Compare(b.Version, a.Version) })
	h.version = replies[trusted].Version
	var leases []time.Duration
	for _, r := range replies {
		if !r.Stale && r.Version <= h.version {
			leases = append(leases, r.FreshFor.AsDuration())
		}
	}
	if h.stale, h.age = len(replies) < quorum || len(leases) <= f, 0; h.stale {
		h.age = age
		return
	}
	slices.Sort(leases)
	h.lease = leases[len(leases)-1-f]
}

// doubtful reports whether the version may be older than that of every honest controller that has replied.
func (h *head) doubtful(replies []*pb.HeadResponse, f int) bool {
	return len(replies) <= 2*f && slices.ContainsFunc(replies, func(r *pb.HeadResponse) bool { return r.Version > h.version })
}

func count[T any](list []T, counts func(T) bool) (n int) {
	for _, v := range list {
		if counts(v) {
			n++
		}
	}
	return n
}
