package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// A read that has taken keepAfter has its version held.
	keepAfter = 100 * time.Millisecond
	// renewEvery is how often all controllers are told that a version is in use. They wait longer than a minute by more than this.
	renewEvery = 5 * time.Second
	// holdAtMost is how long controllers keep a version, however much it is used.
	holdAtMost = 10 * time.Minute
)

// Hold returns the version that a read would be of, and has the controllers keep it, so that several reads can
// name it. They keep it for a minute after its last use, and ten minutes at most. Hold fails if they have no room:
// they keep 4 versions for one reader's key, and 8 in all. A Hold that fails holds nothing. A single read needs no Hold, however long it is.
func (c *Client) Hold(ctx context.Context, options ...ReadOption) (AsOf, error) {
	return c.read(ctx, gatherOptions(options), func(ctx context.Context, h head) (stamp, error) {
		held, again := c.holds.next(h)
		var of stamp
		err := c.hold(ctx, held)
		if err == nil {
			_, of, err = c.scan(ctx, h, nil)
		}
		if err == nil {
			c.holds.add(held)
		} else if !again { // Its caller never learns the version, and so cannot release it.
			c.release(held)
		}
		return of, err
	})
}

// Release ends this client's hold of a version, which makes room for another at once.
func (c *Client) Release(version uint64) {
	c.release(c.holds.remove(version)...)
}

// release tells each controller only once it has answered the hold, which could otherwise come second.
func (c *Client) release(all ...*holding) {
	var asking sync.WaitGroup
	for _, h := range all {
		for p, answered := range h.answered {
			asking.Go(func() {
				<-answered
				_ = c.tell(h.head, p, &pb.HeadRequest{Release: h.version, Holder: h.holder})
			})
		}
	}
	waitBriefly(&asking, headLinger)
}

// hold returns nil once as many hold h's version as must sign a route, or all in reach if those are fewer.
// It gives the rest a moment, so that the version outlasts faults.
func (c *Client) hold(ctx context.Context, h *holding) error {
	results := make(chan error, len(h.peers))
	for _, p := range h.peers {
		answered := make(chan struct{})
		h.answered[p] = answered
		go func() {
			defer close(answered)
			results <- c.tell(h.head, p, &pb.HeadRequest{Hold: h.version, Holder: h.holder})
		}()
	}
	need, taken := max(1, min(h.need, h.inReach())), 0
	var refusals []error
	var enough <-chan time.Time
	for taken+len(refusals) < len(h.peers) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-enough:
			return nil
		case err := <-results:
			if err != nil {
				refusals = append(refusals, err)
			} else if taken++; taken == need {
				enough = time.After(headGrace + h.roundTrips())
			}
		}
	}
	if taken < need {
		return fmt.Errorf("%w: too few controllers hold version %d:\n%w", ErrUnavailable, h.version, errors.Join(refusals...))
	}
	return nil
}

// keep holds h's version for a read of many requests, if that takes long, until done is called. Where there is
// no room, the read may still end in time.
func (c *Client) keep(h head) (done func()) {
	reading, end := context.WithCancel(c.ctx)
	holder := rand.Uint64()
	var keeping sync.WaitGroup
	for _, p := range h.peers {
		keeping.Go(func() {
			if !pause(reading, keepAfter) {
				return
			}
			for again := true; again; again = pause(reading, renewEvery) {
				_ = c.tell(h, p, &pb.HeadRequest{Hold: h.version, Holder: holder})
			}
			_ = c.tell(h, p, &pb.HeadRequest{Release: h.version, Holder: holder})
		})
	}
	return func() {
		end()
		waitBriefly(&keeping, 2*h.roundTrips()) // The program may be about to exit.
	}
}

// tell sends a request about a hold. Close does not cut it short, as a release may then be lost.
func (c *Client) tell(h head, p *peer, request *pb.HeadRequest) error {
	timeout := headTimeout
	if p == c.mirror {
		timeout = mirrorTimeout
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	request.Epoch = h.lineage.Roster().Epoch
	_, err := p.api.Head(ctx, request)
	return p.failed(err)
}

func waitBriefly(group *sync.WaitGroup, longest time.Duration) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		group.Wait()
		cancel()
	}()
	pause(ctx, longest)
}

// holding is one call of Hold.
type holding struct {
	head
	// holder tells it from the holds of other programs with the same key, and from those that fail.
	holder uint64
	at     time.Time
	// answered has, for each controller, a channel that is closed once that has answered.
	answered map[*peer]chan struct{}
}

// holds remembers the calls of Hold that have succeeded, for as long as controllers may honour them.
type holds struct {
	mu   sync.Mutex
	list []*holding
}

// next returns a holding for h, and whether it renews one that has succeeded.
func (hs *holds) next(h head) (_ *holding, again bool) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	next := &holding{h, rand.Uint64(), time.Now(), map[*peer]chan struct{}{}}
	i := slices.IndexFunc(hs.list, func(old *holding) bool { return old.version == h.version })
	if i >= 0 {
		next.holder = hs.list[i].holder
	}
	return next, i >= 0
}

func (hs *holds) add(h *holding) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	hs.list = append(slices.DeleteFunc(hs.list, func(old *holding) bool {
		if old.holder != h.holder {
			return time.Since(old.at) > holdAtMost
		}
		for p, answered := range old.answered {
			h.answered[p] = cmp.Or(h.answered[p], answered)
		}
		return true
	}), h)
}

func (hs *holds) remove(version uint64) (removed []*holding) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	hs.list = slices.DeleteFunc(hs.list, func(h *holding) bool {
		if h.version == version {
			removed = append(removed, h)
		}
		return h.version == version
	})
	return removed
}

// uses remembers which named versions all controllers have lately been told of. A read asks only some
// of them, and each times a hold by itself.
type uses struct {
	mu   sync.Mutex
	told map[uint64]time.Time
}

// due reports whether the caller must tell the controllers that a version is in use.
func (u *uses) due(version uint64) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if time.Since(u.told[version]) < renewEvery {
		return false
	}
	maps.DeleteFunc(u.told, func(_ uint64, at time.Time) bool { return time.Since(at) >= renewEvery })
	u.told[version] = time.Now()
	return true
}
