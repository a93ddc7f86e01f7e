package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
)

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

	// overdue is closed once there is an interim.
	overdue chan struct{}
	interim atomic.Pointer[interim]
	members *atomic.Pointer[members]
}

// interim is a stale poll so far. At settled each controller that has not replied has had the time for a first connection.
type interim struct {
	head
	settled time.Time
}

// haste is when a caller makes do with an interim.
type haste uint8

const (
	// patient is never.
	patient haste = iota
	// byDeadline is once half of its time has gone.
	byDeadline
	// onceSettled is also once the interim has settled.
	onceSettled
)

func (c *Client) newPoll() *sharedHead {
	return &sharedHead{began: time.Now(), done: make(chan struct{}), overdue: make(chan struct{}), members: &c.members}
}

func (s *sharedHead) tell(so interim) {
	if s.interim.Swap(&so) == nil {
		close(s.overdue)
	}
}

// currentHead returns the outcome of a poll that began at most headReuse ago. If the controllers'
// word for its freshness had run out by the time of this call, it polls again.
func (c *Client) currentHead(ctx context.Context) (head, error) { return c.headIn(ctx, patient) }

// headIn is currentHead for a caller in some haste.
func (c *Client) headIn(ctx context.Context, haste haste) (head, error) {
	asked := time.Now()
	h, err := c.pollSince(asked.Add(-headReuse)).await(ctx, haste)
	if err == nil && !h.stale && elapsed.Between(h.began, asked) > h.lease {
		return c.pollSince(asked).await(ctx, haste)
	}
	return h, err
}

// headSince returns the outcome of a poll that began no earlier than since.
func (c *Client) headSince(ctx context.Context, since time.Time) (head, error) {
	return c.pollSince(since).await(ctx, patient)
}

func (s *sharedHead) await(ctx context.Context, haste haste) (head, error) {
	var enough <-chan time.Time
	for overdue := s.overdue; ; {
		select {
		case <-s.done:
			return s.head, s.err
		case <-ctx.Done():
			return head{}, ctx.Err()
		case <-overdue:
			overdue, enough = nil, s.enoughFor(ctx, haste)
		case <-enough:
			if h := s.interim.Load().head; h.lineage == s.members.Load().lineage {
				return h, nil
			}
		}
	}
}

// enoughFor returns a channel that gives the time once a caller has waited enough, or nil.
func (s *sharedHead) enoughFor(ctx context.Context, haste haste) <-chan time.Time {
	wait, bounded := time.Until(s.interim.Load().settled), haste == onceSettled
	if deadline, ok := neededBy(ctx); ok && haste != patient {
		if half := time.Until(deadline) - deadline.Sub(s.began)/2; !bounded || half < wait {
			wait, bounded = half, true
		}
	}
	if !bounded {
		return nil
	}
	return time.After(wait)
}

// pollSince starts a poll, unless one began no earlier than since.
func (c *Client) pollSince(since time.Time) *sharedHead {
	c.heads.mu.Lock()
	defer c.heads.mu.Unlock()
	if shared := c.heads.newest; shared != nil && !shared.began.Before(since) {
		return shared
	}
	shared := c.newPoll()
	c.heads.newest = shared
	go func() {
		defer close(shared.done)
		shared.head, shared.err = c.pollNewestMembers("", c.pollTelling(0, shared.tell))
		if shared.err == nil && !shared.head.stale {
			c.own.last.Store(nil)
		}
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

// ownHead returns the outcome of a poll that no other read shares.
func (c *Client) ownHead(ctx context.Context, from string, poll poller) (head, error) {
	return c.ownPoll(from, func(*sharedHead) poller { return poll }).await(ctx, patient)
}

func (c *Client) ownPoll(from string, poll func(*sharedHead) poller) *sharedHead {
	own := c.newPoll()
	go func() {
		defer close(own.done)
		own.head, own.err = c.pollNewestMembers(from, poll(own))
	}()
	return own
}
