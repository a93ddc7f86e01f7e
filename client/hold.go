package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// A read that has taken keepAfter has its version held.
	keepAfter = 100 * time.Millisecond
	// renewEvery is how often all controllers are told that a version is in use. They wait longer than a minute by more than this.
	renewEvery = 5 * time.Second
	// holdAtMost is how long controllers keep a version for Hold, however much it is used. A read waits so long for room.
	holdAtMost = 10 * time.Minute
)

// Hold returns the version that a read would be of, and has the controllers keep it, so that several reads can
// name it. They keep it for a minute after its last use, and ten minutes at most. Hold fails if they have no room:
// they keep 4 versions for one reader's key, and 8 in all. A Hold that fails holds nothing. A single read needs no Hold, however long it is.
func (c *Client) Hold(ctx context.Context, options ...ReadOption) (AsOf, error) {
	var held uint64 // The caller learns only the version of a last try that succeeds, and so can release no other.
	asOf, err := c.read(ctx, gatherOptions(options), func(ctx context.Context, h head) (stamp, error) {
		c.Release(held)
		held = h.version
		answers := make(chan error, len(h.peers))
		c.holds.begin(h, func(p *peer, holder uint64) {
			answers <- c.tell(h, p, &pb.HeadRequest{Hold: h.version, Holder: holder})
		})
		if err := h.awaitHolds(ctx, answers); err != nil {
			return stamp{}, err
		}
		_, of, err := c.scan(ctx, h, nil)
		return of, err
	})
	if err != nil {
		c.Release(held)
	}
	return asOf, err
}

// Release undoes one call of Hold that gave a version. Callers that share the Client may hold the same one, so
// it goes with the last of their releases. That makes room for another at once.
func (c *Client) Release(version uint64) {
	held := c.holds.end(version)
	if held == nil {
		return
	}
	var telling sync.WaitGroup
	for p, asking := range held.asking {
		telling.Go(func() {
			asking.Wait() // The hold could otherwise come second.
			_ = c.tell(held.head, p, &pb.HeadRequest{Release: version, Holder: held.holder})
		})
	}
	waitBriefly(&telling, headLinger)
}

// awaitHolds takes each peer's answer to a request to hold h's version. It returns nil once as many hold it as must sign
// a route, or all in reach if those are fewer. It gives the rest a moment, so that the version outlasts faults.
func (h head) awaitHolds(ctx context.Context, answers <-chan error) error {
	need, taken := max(1, min(h.need, h.inReach())), 0
	var refusals []error
	var enough <-chan time.Time
	for taken+len(refusals) < len(h.peers) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-enough:
			return nil
		case err := <-answers:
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
// no room, the read may still end in time. If it does not, it starts again.
func (c *Client) keep(h head) (done func()) {
	_, done = c.keepFrom(h, keepAfter)
	return done
}

// keepFrom is keep with any delay. It also gives each peer's first answer.
func (c *Client) keepFrom(h head, delay time.Duration) (_ <-chan error, done func()) {
	answers := make(chan error, len(h.peers))
	reading, end := context.WithCancel(c.ctx)
	holder := rand.Uint64()
	var keeping sync.WaitGroup
	for _, p := range h.peers {
		keeping.Go(func() {
			if !elapsed.Pause(reading, delay) {
				return
			}
			request := &pb.HeadRequest{Hold: h.version, Holder: holder, Reading: true}
			err := c.tell(h, p, request)
			if answers <- err; errors.Is(err, errFull) {
				h.crowded.Add(1)
			}
			for elapsed.Pause(reading, renewEvery) {
				_ = c.tell(h, p, request)
			}
			_ = c.tell(h, p, &pb.HeadRequest{Release: h.version, Holder: holder})
		})
	}
	return answers, func() {
		end()
		waitBriefly(&keeping, 2*h.roundTrips()) // The program may be about to exit.
	}
}

// secure is keep for a read that cannot start again: it waits for the hold, and says why there is none. A stale version is not about to go.
func (c *Client) secure(ctx context.Context, h head) (done func(), _ error) {
	if h.stale || h.exact {
		return func() {}, nil
	}
	answers, done := c.keepFrom(h, 0)
	err := h.awaitHolds(ctx, answers)
	if errors.Is(err, errFull) {
		err = fmt.Errorf("%w: %w", errNoRoom, err)
	}
	return done, err
}

var errNoRoom = errors.New("the read could not have its version held")

// lackedRoom reports whether a read has failed only because other reads had taken the room for holds.
func (h head) lackedRoom(err error) bool {
	return errors.Is(err, errNoRoom) || errors.Is(err, errGone) && !h.exact && h.crowded.Load() >= int64(max(h.need, 1))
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
	elapsed.Pause(ctx, longest)
}

// holding is the client's hold of one version.
type holding struct {
	// head is that of the newest call of Hold.
	head
	// holder tells it from the holds of other programs with the same key, and from the client's earlier ones.
	holder uint64
	// calls counts the calls of Hold that have neither failed nor been released.
	calls int
	// asking has each controller that has been asked, with the requests that it has yet to answer.
	asking map[*peer]*sync.WaitGroup
}

// holds remembers the holdings, for as long as controllers may honour them.
type holds struct {
	mu sync.Mutex
	of map[uint64]*holding
}

// begin counts a call of Hold, and starts its request to each of h's peers.
func (hs *holds) begin(h head, ask func(p *peer, holder uint64)) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	maps.DeleteFunc(hs.of, func(_ uint64, old *holding) bool { return time.Since(old.began) > holdAtMost })
	held := hs.of[h.version]
	if held == nil {
		held = &holding{holder: rand.Uint64(), asking: map[*peer]*sync.WaitGroup{}}
		hs.of[h.version] = held
	}
	held.head, held.calls = h, held.calls+1
	for _, p := range h.peers {
		held.asking[p] = cmp.Or(held.asking[p], new(sync.WaitGroup))
		held.asking[p].Go(func() { ask(p, held.holder) })
	}
}

// end counts one call less, and returns the holding if that was its last.
func (hs *holds) end(version uint64) *holding {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	held := hs.of[version]
	if held == nil {
		return nil
	}
	if held.calls--; held.calls > 0 {
		return nil
	}
	delete(hs.of, version)
	return held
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
