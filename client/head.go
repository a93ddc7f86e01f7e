package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/net/remote"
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
	// Once one controller has replied, and again at f+1, the rest get a few times as long again and
	// this much more before the cluster is called stale; less if f+1 say that it is.
	headGrace, staleGrace = 150 * time.Millisecond, 20 * time.Millisecond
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
	// backed is the newest version that the replies show to be saved.
	backed uint64
	// from names the only controller that was asked, if any.
	from  string
	began time.Time
	// lease is for how long after began a read may start, and still take the version for fresh.
	lease time.Duration
	// took is how long the replies took.
	took time.Duration
	// brisk says that the read is one of a stream of small ones.
	brisk bool
	// hearsay says that only a lead has named the version, so others may be waiting for one that does not exist.
	hearsay bool

	// replies are those of a stale poll.
	replies []headReply
	// exact says that the version was named. Otherwise the read may be of any from oldest on.
	exact  bool
	oldest uint64
	// orLater lets a controller that has let the version go answer from a later one.
	orLater bool
	// proofTimeout, unless 0, cuts short the wait for each proof.
	proofTimeout time.Duration
	// crowded, in a read, counts the controllers that had no room to hold the version.
	crowded *atomic.Int64
}

// once returns h for a read of one request. Unless the version was named, any later one does as well, so that a request
// which has waited for longer than versions are kept is still answered. A read of several requests holds its version instead.
func (h head) once() head {
	h.orLater = !h.exact
	return h
}

// admits reports whether an answer may be of a version.
func (h head) admits(version uint64) bool {
	return version == h.version || h.orLater && version > h.version
}

// poller asks all of m, of whom f may lie.
type poller func(m *members, f, quorum int) (head, error)

// pollNewestMembers polls the named controller, or else whom the client reads from. It polls again
// whenever a poll brings a change of membership.
func (c *Client) pollNewestMembers(from string, poll poller) (head, error) {
	for {
		m := c.members.Load()
		roster := m.lineage.Roster()
		asked, f, quorum := m, roster.F(), roster.Quorum()
		if from != "" {
			p, err := m.named(from)
			if err != nil {
				return head{}, err
			}
			asked, f, quorum = m.only(p), 0, 1
		} else if c.mirror != nil {
			asked, f, quorum = m.only(c.mirror), 0, 1
		}
		h, err := poll(asked, f, quorum)
		if c.members.Load() != m {
			continue
		}
		if h.from = from; from == "" {
			c.backed.raise(h.backed)
		}
		return h, err
	}
}

// orWithNewerMembers runs try, and again if it has failed for want of a change of membership. A plain
// poll brings that from any member that is left, which a barrier or a question to one controller may not.
func orWithNewerMembers[T any](ctx context.Context, c *Client, try func() (T, error)) (T, error) {
	known := c.members.Load()
	result, err := try()
	if err != nil && ctx.Err() == nil {
		if _, _ = c.currentHead(ctx); c.members.Load() != known {
			return try()
		}
	}
	return result, err
}

type headReply struct {
	*pb.HeadResponse
	from *peer
	err  error
}

// poll asks for the versions, and says that one is in use unless that is 0.
func (c *Client) poll(using uint64) poller { return c.pollTelling(using, func(interim) {}) }

// pollTelling is poll, which also tells what it has while it waits only for controllers that are silent.
func (c *Client) pollTelling(using uint64, tell func(interim)) poller {
	return func(m *members, f, quorum int) (head, error) {
		ctx, cancel := context.WithTimeout(c.ctx, headTimeout)
		defer func() { time.AfterFunc(headLinger, cancel) }()
		h := head{members: m, need: f + 1, stale: true, began: time.Now()}
		incoming, owing := make(chan headReply, len(m.peers)), map[*peer]time.Time{}
		for _, p := range m.peers {
			since, probe := p.polled(h.began)
			owing[p] = since
			go func() {
				ctx, done := ctx, func() {}
				if probe {
					ctx, done = c.probe(p)
				}
				r := c.askHead(ctx, m, p, &pb.HeadRequest{Using: using})
				// After a partition it is often the old connection that has failed, and a new one works at once.
				if r.err != nil && connect.CodeOf(r.err) == connect.CodeUnavailable && !remote.Denied(r.err) {
					r = c.askHead(ctx, m, p, &pb.HeadRequest{Using: using})
				}
				done()
				incoming <- r
			}()
		}
		err := h.collect(incoming, owing, f, quorum, tell)
		for p := range owing {
			if h.stale {
				c.redial(p)
			}
		}
		return h, err
	}
}

// collect takes replies until h is fresh, or nobody else is likely to answer. Owing has since when each has been silent,
// and is left with those that still are.
func (h *head) collect(incoming <-chan headReply, owing map[*peer]time.Time, f, quorum int, tell func(interim)) error {
	var replies []*pb.HeadResponse
	var failures []error
	patience := 2 * headTimeout // from when the poll began
	wake := time.NewTimer(patience)
	defer wake.Stop()
	for h.stale && len(owing) > 0 {
		wait := patience - time.Since(h.began)
		if wait <= 0 {
			silent, reach := slices.MaxFunc(slices.Collect(maps.Values(owing)), time.Time.Compare), reachWithin
			if len(replies) <= f { // They may all be liars'.
				reach = headTimeout
			}
			if wait = reach - time.Since(silent); wait <= 0 {
				break
			}
			so := interim{*h, silent.Add(reachWithin)}
			so.replies = slices.Clone(h.replies)
			tell(so)
		}
		wake.Reset(wait)
		select {
		case <-wake.C:
		case r := <-incoming:
			if delete(owing, r.from); r.err != nil {
				failures = append(failures, r.err)
				break
			}
			replies, h.replies, h.took = append(replies, r.HeadResponse), append(h.replies, r), time.Since(h.began)
			h.judge(replies, f, quorum)
			if r.Stale && count(replies, (*pb.HeadResponse).GetStale) == f+1 {
				patience = staleGrace + 2*h.took
			} else if len(replies) == 1 || len(replies) == f+1 {
				patience = headGrace + 5*h.took
			}
		}
	}
	if !h.stale {
		h.replies = nil
	}
	if remote.DeniedByAll(count(failures, remote.Denied), f) {
		return fmt.Errorf("%w: %w: %w", ErrUnavailable, ErrDenied, failures[slices.IndexFunc(failures, remote.Denied)])
	}
	if len(replies) == 0 && len(failures) == 1 {
		err := fmt.Errorf("%w: %w", ErrUnavailable, failures[0])
		if connect.CodeOf(err) == connect.CodeInvalidArgument { // The only server's reply is malformed, and may be huge.
			err = finalError{err}
		}
		return err
	} else if len(replies) == 0 {
		return errors.Join(fmt.Errorf("%w: no controller answered", ErrUnavailable), errors.Join(failures...))
	}
	return nil
}

func (c *Client) askHead(ctx context.Context, m *members, p *peer, req *pb.HeadRequest) headReply {
	req.Epoch, req.Newest = m.lineage.Roster().Epoch, c.witness.ShowTo(&p.audience)
	began := time.Now()
	reply, err := p.api.Head(ctx, req)
	if err != nil {
		return headReply{from: p, err: p.failed(err)}
	}
	if len(reply.Changes) > 0 {
		c.follow(p, reply.Changes)
		reply.Changes = nil
	}
	// A server that has not caught up with a recovery may be at a version that it gave up.
	lineage := c.members.Load().lineage
	if kept := lineage.LastKept(cmp.Or(reply.Epoch, lineage.Roster().Epoch)); reply.Version > kept {
		reply = &pb.HeadResponse{Version: kept, Stale: true}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.heard, p.head, p.silence.since = time.Now(), reply, time.Time{}
	if !req.Barrier {
		p.roundTrip = remote.Estimate(p.roundTrip, time.Since(began))
	}
	return headReply{HeadResponse: reply, from: p}
}

// judge picks the version from the replies so far. An honest controller has reached the (f+1)-th highest, so liars cannot
// make one up. A fresh version is picked from the fresh replies alone, since a stale controller also shows what a quorum
// lacks on disk. f+1 of those must be of that version or an older one, so that one is honest.
func (h *head) judge(replies []*pb.HeadResponse, f, quorum int) {
	slices.SortFunc(replies, func(a, b *pb.HeadResponse) int { return cmp.Compare(b.Version, a.Version) })
	tally := tallyOf(replies, h.began, f, quorum)
	h.version, h.stale, h.backed = replies[min(f, len(replies)-1)].Version, true, tally.Saved()
	backed := tally.Backed()
	if until, fresh := tally.FreshUntil(backed, 0); fresh && len(replies) >= quorum {
		h.version, h.stale, h.lease = backed, false, until.Sub(h.began)
	}
}

func count[T any](list []T, counts func(T) bool) (n int) {
	for _, v := range list {
		if counts(v) {
			n++
		}
	}
	return n
}
