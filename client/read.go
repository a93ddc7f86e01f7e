package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
)

const (
	readAttempts = 3
	retryPause   = 30 * time.Millisecond
	roomPause    = 500 * time.Millisecond
	// A controller that has started shows no version for a second, or until it has caught up. A read that needs it asks again for up to startWithin.
	startWithin, startPause = 10 * time.Second, 100 * time.Millisecond
	// savedWithin is how long an answer of a version past the poll's waits for that to be saved, before it is tagged stale.
	savedWithin = 250 * time.Millisecond
)

// AsOf says which version an answer is of.
type AsOf struct {
	Version uint64
	// Stale means that the version is not known to be current: no quorum
	// vouched for it, or it is not known to be saved, or it was named and a newer one exists, or the client has given a newer one.
	Stale bool
	// Age is 0 if the answer is fresh. Otherwise it is how old this version is.
	Age time.Duration
	// Time is when the version's block was proposed, by its proposer's clock.
	Time time.Time
	// Root is the Merkle root of the view. Versions with one root hold the same records. What follows
	// from those and from Time may still differ, as when a drain runs out or a switch falls silent.
	Root [32]byte
}

// stamp is what a verified answer says of its version.
type stamp struct {
	version uint64
	root    [32]byte
	time    int64 // in microseconds since 1970
}

// tag makes every AsOf. The age is by the version's own time, which no liar can move. A server's
// word for the least that it is covers a clock that is behind here.
func (s stamp) tag(stale bool, leastAge time.Duration) AsOf {
	a := AsOf{Version: s.version, Stale: stale, Time: time.UnixMicro(s.time), Root: s.root}
	if stale {
		a.Age = max(time.Since(a.Time), leastAge, 0)
	}
	return a
}

func (h head) asOf(of stamp) AsOf {
	a := of.tag(h.stale, h.leastAge(of.version))
	a.Age = min(a.Age, h.greatestAge(of.version))
	return a
}

// lacks adds the tag to an ErrNotFound.
func (a AsOf) lacks(err error) error { return lookup.Tagged(err, a.Version, a.Stale, a.Age) }

// finalError ends a read that must not start again: the caller has seen a part of it, or it would fail alike.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

// ReadOption changes one read. By default a read is of the newest version.
type ReadOption func(*readOptions)

type readOptions struct {
	at, atLeast  uint64
	from         string
	linearizable bool
}

// At reads the given version; 0 means the newest. Controllers keep a version
// for a few seconds, unless it is held: see Client.Hold.
func At(version uint64) ReadOption { return func(o *readOptions) { o.at = version } }

// AtLeast reads the newest version, waiting briefly if that is older than the given one. It fails if a recovery gave that one up.
func AtLeast(version uint64) ReadOption { return func(o *readOptions) { o.atLeast = version } }

// From asks only the named controller, in order to inspect it. Facts are still
// proved, but routes and freshness are then that controller's word alone.
func From(controller string) ReadOption { return func(o *readOptions) { o.from = controller } }

// special reports whether a read cannot share the version, or the controllers, of those beside it.
func (o readOptions) special() bool {
	return o.at != 0 || o.from != "" || o.linearizable
}

// barrier reports whether a read must pass one, and so be fresh or fail.
func (o readOptions) barrier() bool { return o.linearizable && o.at == 0 }

func gatherOptions(options []ReadOption) (o readOptions) {
	for _, option := range options {
		option(&o)
	}
	return o
}

// fetcher does a read at the version of a head.
type fetcher func(context.Context, head) (stamp, error)

// mayPass reports whether a read has failed in a way that another try may not.
func mayPass(err error) bool {
	_, final := errors.AsType[finalError](err)
	return !final && errors.Is(err, ErrUnavailable)
}

// read settles which version to read, and runs fetch for it, again after a
// failure that may pass.
func (c *Client) read(ctx context.Context, o readOptions, fetch fetcher) (AsOf, error) {
	ctx, cancel := c.untilClosed(ctx)
	defer cancel()
	for attempt, floor, began := 1, c.floor.Load(), time.Now(); ; {
		h, err := c.choose(ctx, o, attempt == 1)
		var of stamp
		if h.crowded = new(atomic.Int64); err == nil {
			of, err = c.fetchBest(ctx, h, fetch)
		}
		if err == nil || errors.Is(err, ErrNotFound) {
			h.stale = h.stale || of.version < floor || !c.savedSoon(ctx, h, of.version, savedWithin+h.roundTrips())
			// A controller may have answered from a later version than the head's, and so from beyond a recovery.
			if c.members.Load().lineage.Skips(o.atLeast) {
				return AsOf{}, givenUp(o.atLeast)
			}
			if asOf := h.asOf(of); !asOf.Stale || !o.barrier() {
				if o.from == "" {
					c.giving(asOf)
				}
				return asOf, asOf.lacks(err)
			}
			err = notCurrent(of.version)
		}
		if ctx.Err() != nil {
			return AsOf{}, ctx.Err()
		}
		switch {
		case mayPass(err) && h.lackedRoom(err) && time.Since(began) < holdAtMost:
			elapsed.Pause(ctx, roomPause)
		case mayPass(err) && h.hasStarter() && time.Since(began) < startWithin:
			attempt = max(attempt, 2)
			elapsed.Pause(ctx, startPause)
		case mayPass(err) && attempt < readAttempts:
			attempt++
			elapsed.Pause(ctx, retryPause)
		default:
			return AsOf{}, err
		}
	}
}

func notCurrent(version uint64) error {
	return fmt.Errorf("%w: no quorum has vouched for version %d", ErrUnavailable, version)
}

// choose returns the head with the lowest version that a read may be of. That is not below the floor, unless
// the poll is stale, and nobody in reach has the floor or the first attempt has failed.
func (c *Client) choose(ctx context.Context, o readOptions, first bool) (h head, err error) {
	haste := byDeadline
	if first { // If the few that have replied are liars, the next attempt waits longer for the rest.
		haste = onceSettled
	}
	switch {
	case o.barrier():
		h, err = orWithNewerMembers(ctx, c, func() (head, error) { return c.barrier(ctx, o.from) })
	case o.from != "":
		h, err = orWithNewerMembers(ctx, c, func() (head, error) { return c.ownHead(ctx, o.from, c.poll(o.at)) })
	case o.at != 0 && c.uses.due(o.at):
		h, err = c.ownPoll("", func(own *sharedHead) poller { return c.pollTelling(o.at, own.tell) }).await(ctx, haste)
	default:
		h, err = c.headIn(ctx, haste)
	}
	switch {
	case err != nil:
		return h, err
	case h.lineage.Skips(o.atLeast):
		return h, givenUp(o.atLeast)
	case o.at != 0 && o.at < o.atLeast:
		return h, fmt.Errorf("version %d is not at least %d", o.at, o.atLeast)
	case o.at != 0:
		h.version, h.stale, h.exact = o.at, h.stale || o.at < h.version, true
	case o.from != "":
		h.oldest = o.atLeast
	default:
		atFloor := h
		if h.oldest, atFloor.version = o.atLeast, c.floor.Load(); !h.stale || first && atFloor.inReach() > 0 {
			h.oldest = max(h.oldest, atFloor.version)
		}
	}
	if h.version = max(h.version, h.oldest); o.barrier() && !c.savedSoon(ctx, h, h.version, headTimeout) {
		return h, finalError{notCurrent(h.version)}
	}
	if h.version > 0 {
		return h, nil
	}
	// To a server, version 0 means its newest.
	claims, _ := h.claims()
	if len(claims) == 0 {
		return h, fmt.Errorf("%w: the controllers that answered hold no certified version yet", ErrUnavailable)
	}
	h.version = claims[len(claims)-1]
	return h, nil
}

func givenUp(version uint64) error {
	return fmt.Errorf("no version follows from version %d, as a recovery gave it up", version)
}
